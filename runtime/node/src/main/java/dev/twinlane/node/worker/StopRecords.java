package dev.twinlane.node.worker;

import dev.twinlane.engine.Replica;
import dev.twinlane.engine.Rule;
import dev.twinlane.wire.AuditEntry;
import java.util.function.Consumer;

/** Has it logged when a strategy stops by itself, and when that ends. */
final class StopRecords {
  private static final long FIRST_PAUSE_NS = 2_000_000_000L;

  private boolean stopped;
  private long nextNs = Long.MAX_VALUE;
  private long pauseNs;

  /** A proposal may be lost, so it is made again, ever more seldom. */
  void look(Replica replica, Consumer<AuditEntry> log, long nowNs) {
    if (stopped != (replica.denials().runaway() || !WorkerReport.problem(replica).isEmpty())) {
      stopped = !stopped;
      nextNs = nowNs;
      pauseNs = FIRST_PAUSE_NS;
    }
    if (nowNs >= nextNs && replica.ledger().fields.follows(Rule.STOPS_LOGGED)) {
      log.accept(new AuditEntry.Stopped(replica.strategy(), replica.position(), stopped));
      nextNs = nowNs + pauseNs;
      pauseNs *= 4;
    }
  }
}
