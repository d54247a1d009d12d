package dev.twinlane.sim;

import dev.twinlane.exchange.ExchangeConfig;
import dev.twinlane.exchange.ExchangeControl;
import dev.twinlane.fakes.FakeStreams;
import dev.twinlane.fakes.World;
import dev.twinlane.fakes.fix.FakeFixMessage;
import dev.twinlane.fakes.fix.FakeFixOrder;
import dev.twinlane.fakes.fix.FakeFixSession;
import dev.twinlane.fakes.fix.FakeFixVenue;
import dev.twinlane.gateway.FixSettings;
import dev.twinlane.gateway.GatewayControl;
import dev.twinlane.io.Agent;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.sim.check.Checks;
import dev.twinlane.wire.OrderIds;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A FIX venue, of which the first stands in the exchange's place. Its numbers, books and clock are
 * on a machine that no fault reaches, so a crash of its node ends its connections and loses
 * nothing.
 */
final class FixVenueNode {
  /** Far above any seed's book. Of a larger book, each status is held only against the oldest. */
  private static final int MOST_COMPARED = 5000;

  final FakeFixVenue venue;
  final FixSettings settings;
  private final World world;
  private final Environment store;
  private final Checks checks;

  /** The logins whose numbers are lost, with the one that each should expect. */
  private final Map<String, Long> lost = new HashMap<>();

  /** By login, the number of the last request that it has forgotten. */
  private final Map<String, Long> forgotten = new HashMap<>();

  private int checked;

  FixVenueNode(
      World world,
      ExchangeConfig market,
      FixPlan plan,
      FixSettings settings,
      Checks checks,
      Events events) {
    this.settings = settings;
    this.world = world;
    this.checks = checks;
    store = world.start("store" + settings.number(), Store::new).agent().environment;
    venue = new FakeFixVenue(store);
    venue.oneLineOnly = plan.oneLineOnly();
    venue.market.crossCancel = plan.failover().crossCancel();
    plan.failover()
        .dropCopyLogins()
        .forEach(login -> venue.market.dropCopy.logins.add(venue.session(login)));
    venue.market.dropCopy.faultRatio = 0.002;
    venue.evicts = plan.failover().evicts();
    venue.market.sessionRejectRatio = plan.sessionRejectRatio();
    venue.market.rejectRatio = market.rejectRatio();
    venue.market.longestDelayNs = Math.max(1, market.reportDelayNs());
    venue.market.quoteRatio = 0.1;
    venue.market.whenReported(report -> events.trace(settings.host(), "reports", report));
    venue.market.fillRatio = plan.fillRatio();
    venue.market.quirks.set(
        plan.quirks(),
        quirk ->
            events.log(
                settings.host(),
                "venue " + quirk.name().toLowerCase(Locale.ROOT).replace('_', ' ')));
  }

  /** Begins a life of the node. */
  Agent start(Environment environment) {
    venue.forgetConnections();
    FakeStreams.listen(environment, FakeFixVenue.PORT, venue);
    return nowNs -> {
      for (String login : lost.keySet()) {
        if (venue.session(login).expected > 1) {
          throw Events.violation("P2:", login, "goes on though the venue has lost its numbers");
        }
      }
      List<FakeFixMessage> consumed = venue.market.consumed;
      while (checked < consumed.size()) {
        FakeFixMessage request = consumed.get(checked++);
        checks.fix().onConsumed(request, venue.market.order(request.get(11)));
      }
      return nowNs + venue.poll(store.nowNs()) - store.nowNs();
    };
  }

  /** Shows the checks what rests here, beside what a gateway says of its logins. */
  void compare(GatewayControl.Status status) {
    for (GatewayControl.LoginStatus login : status.logins()) {
      if (settings.logins().contains(login.name())) {
        String name = settings.plain(login.name());
        comparedOrders()
            .filter(order -> order.first.get(49).equals(name))
            .forEach(order -> checks.fix().onResting(order, login, status));
      }
    }
  }

  /** Returns the resting orders that each status of a gateway is held against. */
  Stream<FakeFixOrder> comparedOrders() {
    return venue.market.resting().limit(MOST_COMPARED);
  }

  /** At the end: the log has each order's trades at the venue's prices. */
  void requireSameValues() {
    venue
        .market
        .filled
        .keySet()
        .forEach(id -> venue.market.order(id).ifPresent(checks.facts().trades::requireSameValue));
  }

  /** Has a login expect the number 1 again, if the gateway must know better by now. */
  boolean loseNumbers(String login) {
    FakeFixSession session = venue.session(login);
    if (session.heard("D").isEmpty() || lost.containsKey(login) || !venue.oneLineOnly) {
      return false;
    }
    boolean wentBack = forgotten.remove(login, session.expected);
    lost.put(login, session.expected + (wentBack ? 1 : 0));
    session.expected = 1;
    for (Site site : Site.values()) {
      world.network().reset(Names.logNode(site), settings.host());
    }
    return true;
  }

  /** Has a login expect its last message again, if that is the new order which this accepts. */
  boolean forgetRequestOf(String login, FakeFixMessage answer) {
    FakeFixSession session = venue.session(login);
    if (!answer.get(150).equals("0") || !answer.get(43).isEmpty() || lost.containsKey(login)) {
      return false;
    }
    FakeFixMessage last = session.heard.get(session.heard.size() - 1);
    boolean forgets = last.get(11).equals(answer.get(11)) && last.number() == session.expected - 1;
    if (forgets) {
      forgotten.put(login, --session.expected);
    }
    return forgets;
  }

  /** Puts a login's numbers right, and returns whether they were lost. */
  boolean findNumbers(String login) {
    Long expected = lost.remove(login);
    if (expected == null && forgotten.remove(login, venue.session(login).expected)) {
      expected = venue.session(login).expected + 1;
    }
    if (expected != null) {
      venue.session(login).expected = expected;
    }
    return expected != null;
  }

  /** Returns the net of the fills by the venue's own record. */
  List<ExchangeControl.Position> positions() {
    Map<List<Integer>, Long> net = new HashMap<>();
    for (FakeFixMessage order : venue.market.consumed) {
      Long filled = venue.market.filled.get(order.get(11));
      if (filled != null) {
        int strategy = OrderIds.parse(order.get(11)).strategy();
        net.merge(List.of(strategy, (int) order.whole(55)), filled, Long::sum);
      }
    }
    return net.entrySet().stream()
        .map(
            one ->
                new ExchangeControl.Position(
                    one.getKey().get(0), one.getKey().get(1), one.getValue()))
        .toList();
  }

  private record Store(Environment environment) implements Agent {
    @Override
    public long poll(long nowNs) {
      return Long.MAX_VALUE;
    }
  }
}
