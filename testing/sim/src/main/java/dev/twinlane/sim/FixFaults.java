package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;

import dev.twinlane.fakes.FakeNode;
import dev.twinlane.fakes.fix.FakeFixSession;
import dev.twinlane.fakes.fix.FakeFixVenue;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import java.util.List;
import java.util.stream.Stream;

/** Faults that aim at a FIX login and its takeover. */
final class FixFaults {
  private final Stage stage;
  private final Dice dice;
  private final FakeFixVenue venue;
  private final List<String> logins;

  FixFaults(Stage stage, FixPlan plan, FakeFixVenue venue) {
    this.stage = stage;
    this.venue = venue;
    dice = stage.dice;
    logins = Stream.concat(plan.logins().stream(), plan.dataLogins().stream()).toList();
  }

  List<Fault> all() {
    return List.of(
        new Fault("orders that outlive their holder", this::lateOrders),
        new Fault("broken takeovers", this::breakTakeovers),
        new Fault("garbled messages", this::garble));
  }

  /** What a holder wrote before it froze arrives while its successor logs on. */
  private boolean lateOrders(FakeNode node, long durationNs) {
    FakeNode holder = stage.world.node(Names.logNode(stage.siteNear(node)));
    long replacedNs = Math.max(500 * MILLISECOND_NS, 3 * stage.plan.timeoutNs());
    long writingNs = dice.anyScale(10 * MILLISECOND_NS, 100 * MILLISECOND_NS);
    long heldNs = writingNs + replacedNs + dice.random().nextLong(3 * stage.plan.timeoutNs());
    stage.world.network().hiccup(holder.name(), Names.EXCHANGE, heldNs);
    stage.world.after(writingNs, () -> holder.pauseFor(heldNs + durationNs));
    return stage.mendAfter(writingNs + heldNs + durationNs, "the holder's pause", () -> {});
  }

  /** Breaks a connection with orders on their way, and the next ones at any step. */
  private boolean breakTakeovers(FakeNode node, long durationNs) {
    long stormNs = 700 * MILLISECOND_NS;
    for (Site site : Site.values()) {
      for (long atNs = 0; atNs < stormNs; atNs += dice.between(10, 90) * MILLISECOND_NS) {
        stage.world.after(
            atNs, () -> stage.world.network().reset(Names.logNode(site), Names.EXCHANGE));
      }
    }
    return stage.mendAfter(stormNs, "the resets", () -> {});
  }

  /** A reader skips a garbled message, and finds a gap at the next. */
  private boolean garble(FakeNode node, long durationNs) {
    FakeFixSession session = venue.session(dice.pick(logins));
    int oneIn = dice.between(1, 5);
    session.losing = message -> dice.oneIn(oneIn);
    return stage.mendAfter(durationNs, "the garbling", () -> session.losing = message -> false);
  }
}
