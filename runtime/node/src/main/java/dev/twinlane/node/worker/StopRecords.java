package dev.twinlane.node.worker;

import dev.twinlane.engine.Replica;
import dev.twinlane.engine.Rule;
import dev.twinlane.wire.AuditEntry;
import java.util.List;
import java.util.function.Consumer;

/**
 * Has it logged when a strategy stops by itself, when that ends, and what it drops as it is wound
 * up.
 */
final class StopRecords {
  private static final long FIRST_PAUSE_NS = 2_000_000_000L;

  private final Repeats ofStop = new Repeats();
  private final Repeats ofDrops = new Repeats();
  private boolean stopped;
  private List<AuditEntry.Dropped> dropped = List.of();

  void look(Replica replica, Consumer<AuditEntry> log, long nowNs) {
    if (stopped != (replica.denials().runaway() || !WorkerReport.problem(replica).isEmpty())) {
      stopped = !stopped;
      ofStop.start(nowNs);
    }
    if (!replica.ledger().dropped.isEmpty() && !dropped.equals(replica.ledger().dropped)) {
      dropped = List.copyOf(replica.ledger().dropped);
      ofDrops.start(nowNs);
    }
    if (ofStop.isDue(replica, nowNs)) {
      log.accept(new AuditEntry.Stopped(replica.strategy(), replica.position(), stopped));
    }
    if (ofDrops.isDue(replica, nowNs)) {
      dropped.forEach(log);
    }
  }

  /** A proposal may be lost, so it is made again, ever more seldom. */
  private static final class Repeats {
    private long nextNs = Long.MAX_VALUE;
    private long pauseNs;

    void start(long nowNs) {
      nextNs = nowNs;
      pauseNs = FIRST_PAUSE_NS;
    }

    boolean isDue(Replica replica, long nowNs) {
      if (nowNs < nextNs || !replica.ledger().fields.follows(Rule.STOPS_LOGGED)) {
        return false;
      }
      nextNs = nowNs + pauseNs;
      pauseNs *= 4;
      return true;
    }
  }
}
