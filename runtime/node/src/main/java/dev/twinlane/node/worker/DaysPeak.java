package dev.twinlane.node.worker;

import dev.twinlane.engine.Replica;
import dev.twinlane.engine.ReplicaFields;
import dev.twinlane.engine.Rule;
import dev.twinlane.wire.PeakLoad;

/** Follows one replica's load through a trading day, and proposes its peak at the close. */
final class DaysPeak {
  /** The load is averaged over about this many checkpoints, so that one hiccup sets no peak. */
  private static final int SMOOTHING = 8;

  private double recent;
  private double peak;

  /** Takes the load at a checkpoint. The twin proposes too, so a proposal is not repeated. */
  void look(Replica replica, double load, Proposer proposer) {
    ReplicaFields fields = replica.ledger().fields;
    if (fields.get(ReplicaFields.Field.MARKET_OPEN) != 0) {
      recent += (load - recent) / SMOOTHING;
      peak = Math.max(peak, recent);
      return;
    }
    if (peak > 0 && fields.follows(Rule.PEAK_LOADS_LOGGED)) {
      long day = fields.get(ReplicaFields.Field.DAY);
      proposer.propose(new PeakLoad(replica.strategy(), day, Math.round(peak * 1e9)));
    }
    recent = 0;
    peak = 0;
  }
}
