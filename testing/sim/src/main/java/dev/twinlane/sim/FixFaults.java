package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;

import dev.twinlane.fakes.FakeNetwork;
import dev.twinlane.fakes.FakeNode;
import dev.twinlane.fakes.fix.FakeFixMessage;
import dev.twinlane.fakes.fix.FakeFixSession;
import dev.twinlane.fakes.fix.FakeFixVenue;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Deployment;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Faults that aim at a FIX login and its takeover. */
final class FixFaults {
  /** By then a takeover that got no echo has been given up, and another has ended. */
  private static final long RETRIED_NS = 4000 * MILLISECOND_NS;

  private final Stage stage;
  private final Dice dice;
  private final FakeFixVenue venue;
  private final FixVenueNode node;
  private final List<FixVenueNode> venues;
  private final long usualDelayNs;
  private final List<String> orderLogins;
  private final List<String> logins;

  FixFaults(Stage stage, FixPlan plan, FixVenueNode node, List<FixVenueNode> venues) {
    this.stage = stage;
    this.node = node;
    this.venues = venues;
    venue = node.venue;
    usualDelayNs = venue.market.longestDelayNs;
    orderLogins = plan.logins();
    dice = stage.dice;
    logins = Stream.concat(plan.logins().stream(), plan.dataLogins().stream()).toList();
  }

  List<Fault> all() {
    return List.of(
        new Fault("orders that outlive their holder", this::lateOrders),
        new Fault("orders that overtake a gap fill", this::overtakeGapFill),
        new Fault("broken takeovers", this::breakTakeovers),
        new Fault("stalled venue", this::stall),
        new Fault("takeover amid expiries", this::takeOverAmidExpiries),
        new Fault("lost numbers", this::loseNumbers),
        new Fault("a forgotten request", this::forgetRequest),
        new Fault("garbled messages", this::garble));
  }

  private boolean stall(FakeNode target, long durationNs) {
    long stalledNs = dice.anyScale(50 * MILLISECOND_NS, 5000 * MILLISECOND_NS);
    for (Site site : Site.values()) {
      stage.world.network().hiccup(Names.logNode(site), node.settings.host(), stalledNs);
      stage.world.network().hiccup(node.settings.host(), Names.logNode(site), stalledNs);
    }
    return stage.mendAfter(stalledNs, "the venue's stall", () -> {});
  }

  /**
   * The gateway gives up a waiting intent a little before its limit. If that cancellation is void,
   * the next emitter finds the intent fresh, though later ones may have gone to another venue.
   */
  private boolean takeOverAmidExpiries(FakeNode target, long durationNs) {
    Deployment strategy = dice.pick(stage.plan.deployments());
    long maxAgeNs = strategy.limits().maxAgeNs();
    long muteNs = 4 * stage.plan.timeoutNs();
    FakeNetwork network = stage.world.network();
    List<FakeFixSession> sessions = orderLogins.stream().map(venue::session).toList();
    for (FakeFixSession session : sessions) {
      session.refusal = "not now";
      session.disconnect();
    }
    String worker = Names.worker(strategy.home(), strategy.worker());
    stage.world.after(
        dice.random().nextLong(maxAgeNs * 3 / 4, maxAgeNs),
        () -> network.hiccup(worker, Names.logNode(strategy.home()), muteNs));
    if (dice.oneIn(2)) {
      venues.forEach(one -> holdAnswers(one.venue, maxAgeNs + muteNs));
    }
    return stage.mendAfter(
        maxAgeNs + muteNs, "refused Logons", () -> sessions.forEach(one -> one.refusal = ""));
  }

  private void holdAnswers(FakeFixVenue at, long durationNs) {
    at.market.holds++;
    stage.mendAfter(durationNs, "held answers", () -> at.market.holds--);
  }

  /** What a holder wrote before it froze arrives while its successor logs on. */
  private boolean lateOrders(FakeNode target, long durationNs) {
    FakeNode holder = stage.world.node(Names.logNode(stage.siteNear(target)));
    long writingNs = dice.anyScale(10 * MILLISECOND_NS, 100 * MILLISECOND_NS);
    long heldNs = writingNs + replacedNs() + dice.random().nextLong(3 * stage.plan.timeoutNs());
    answerLate(heldNs);
    stage.world.network().hiccup(holder.name(), node.settings.host(), heldNs);
    stage.world.after(writingNs, () -> holder.pauseFor(heldNs + durationNs));
    return stage.mendAfter(writingNs + heldNs + durationNs, "the holder's pause", () -> {});
  }

  /** They arrive just after the venue has told the successor that it lacks them. */
  private boolean overtakeGapFill(FakeNode target, long durationNs) {
    FakeNode holder = stage.world.node(Names.logNode(stage.siteNear(target)));
    FakeNetwork network = stage.world.network();
    Runnable release = () -> network.healOneWay(holder.name(), node.settings.host());
    long frozenNs = 2 * replacedNs();
    answerLate(frozenNs);
    if (dice.oneIn(2)) {
      // The takeover fails, and the next one must go by the numbers alone.
      holdAnswers(venue, frozenNs + RETRIED_NS);
    }
    network.cutOneWay(holder.name(), node.settings.host());
    stage.world.after(dice.between(50, 200) * MILLISECOND_NS, () -> holder.pauseFor(frozenNs));
    stage.mendAfter(frozenNs, "the hold on its orders", release);
    return lose(
        orderLogins,
        message -> {
          if (message.type().equals("2")) {
            release.run();
          }
          return false;
        },
        frozenNs);
  }

  private long replacedNs() {
    return Math.max(500 * MILLISECOND_NS, 3 * stage.plan.timeoutNs());
  }

  /** Breaks a connection with orders on their way, and the next ones at any step. */
  private boolean breakTakeovers(FakeNode target, long durationNs) {
    long firstNs = dice.between(10, 90) * MILLISECOND_NS;
    long stormNs = dice.between(100, 1500) * MILLISECOND_NS;
    answerLate(stormNs);
    for (Site site : Site.values()) {
      String holder = Names.logNode(site);
      if (dice.oneIn(2)) {
        stage.world.network().hiccup(holder, node.settings.host(), firstNs);
      }
      for (long atNs = firstNs; atNs < stormNs; atNs += dice.between(10, 200) * MILLISECOND_NS) {
        stage.world.after(atNs, () -> stage.world.network().reset(holder, node.settings.host()));
      }
    }
    // With no echo, each takeover gets as far as its cut and no further.
    boolean noEchoes = dice.oneIn(2);
    return lose(orderLogins, message -> noEchoes && message.type().equals("0"), stormNs);
  }

  /** In half of the cases, answers are still owed when the next holder has logged on. */
  private void answerLate(long durationNs) {
    if (dice.oneIn(2)) {
      venue.market.longestDelayNs = 2 * durationNs;
      stage.mendAfter(durationNs, "late answers", () -> venue.market.longestDelayNs = usualDelayNs);
    }
  }

  /**
   * The venue forgets what it has consumed. Its login must stop, until its staff have mended that.
   */
  private boolean loseNumbers(FakeNode target, long durationNs) {
    return node.loseNumbers(dice.pick(orderLogins));
  }

  /**
   * The venue answers a request and then expects its number again, as after a crash between the
   * two. For a while that answer is garbled each time.
   */
  private boolean forgetRequest(FakeNode target, long durationNs) {
    String login = dice.pick(orderLogins);
    boolean hangsUp = dice.oneIn(2);
    AtomicLong answer = new AtomicLong();
    return lose(
        List.of(login),
        message -> {
          if (answer.get() == 0 && node.forgetRequestOf(login, message)) {
            answer.set(message.number());
            if (hangsUp) {
              venue.session(login).disconnect();
            }
          }
          return message.number() == answer.get();
        },
        durationNs + 2 * replacedNs());
  }

  /** A reader skips a garbled message, and finds a gap at the next. */
  private boolean garble(FakeNode target, long durationNs) {
    int oneIn = dice.between(1, 5);
    return lose(List.of(dice.pick(logins)), message -> dice.oneIn(oneIn), durationNs);
  }

  private boolean lose(List<String> names, Predicate<FakeFixMessage> lost, long durationNs) {
    List<FakeFixSession> sessions = names.stream().map(venue::session).toList();
    sessions.forEach(session -> session.losing = lost);
    return stage.mendAfter(
        durationNs, "lost messages", () -> sessions.forEach(one -> one.losing = message -> false));
  }
}
