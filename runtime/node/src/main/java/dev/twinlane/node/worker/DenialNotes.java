package dev.twinlane.node.worker;

import dev.twinlane.api.Denial;
import dev.twinlane.engine.Replica;
import dev.twinlane.engine.orders.Denials;
import dev.twinlane.io.About;
import dev.twinlane.io.Environment;
import dev.twinlane.node.ReplayedAlarms;

/** Tells the operator of a replica's denials: of a runaway at once, of others once a minute. */
final class DenialNotes {
  private static final long EVERY_NS = 60_000_000_000L;

  /** A replica may have caught up before it is first looked at. */
  private static final long NEW_FOR_NS = 2_000_000_000L;

  private Denials told = Denials.NONE;
  private long nextNs;

  void look(Replica replica, Environment environment, boolean reliving) {
    if (replica.denialCount() == told.count()) {
      return;
    }
    Denials now = replica.denials();
    String name = replica.deployment().name();
    if (now.runaway() && (!told.runaway() || told.lastNs() != now.lastNs())) {
      ReplayedAlarms.tell(
          environment,
          reliving || replica.timeNs() - now.lastNs() > NEW_FOR_NS,
          About.named(name),
          name + " is a runaway (" + now.last() + "), latched off until it is resumed");
    } else if (now.last() == Denial.HALTED || now.last() == Denial.PAUSED) {
      told = now; // the operator knows
      return;
    } else if (environment.nowNs() >= nextNs) {
      environment.note(name + ": " + now.count() + " denied so far, the last for " + now.last());
    } else {
      return;
    }
    told = now;
    nextNs = environment.nowNs() + EVERY_NS;
  }
}
