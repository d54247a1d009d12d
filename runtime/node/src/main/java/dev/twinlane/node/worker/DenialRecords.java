package dev.twinlane.node.worker;

import dev.twinlane.engine.Replica;
import dev.twinlane.engine.orders.DenialTally;
import dev.twinlane.io.Site;
import dev.twinlane.wire.AuditEntry;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Has a replica's counts of denials logged: the first at once, and later ones now and then. Its
 * stops are logged too.
 */
final class DenialRecords {
  private static final long EVERY_NS = 10_000_000_000L;

  /** A proposal may be lost, and no later denial may come to make up for it. */
  private static final int PROPOSALS = 2;

  private final StopRecords stops = new StopRecords();
  private @Nullable DenialTally tally;
  private long total;
  private int proposalsLeft;
  private long nextNs;

  void look(Replica replica, Site site, Consumer<AuditEntry> log, long nowNs) {
    stops.look(replica, log, nowNs);
    DenialTally present = replica.denialTally();
    if (tally != null && !tally.equals(present)) {
      // A change makes a new replica, which counts anew.
      propose(
          replica,
          site,
          tally,
          replica.denialCount() - sum(present.byCause(replica.denialCount())),
          log);
    }
    tally = present;
    if (replica.denialCount() != total) {
      total = replica.denialCount();
      proposalsLeft = PROPOSALS;
    }
    if (proposalsLeft > 0 && nowNs >= nextNs) {
      proposalsLeft--;
      nextNs = nowNs + EVERY_NS;
      propose(replica, site, present, total, log);
    }
  }

  /** Its counts by cause are lost with a replica, so the last ones cannot wait. */
  void onLettingGo(Replica replica, Site site, Consumer<AuditEntry> log, long nowNs) {
    nextNs = nowNs;
    look(replica, site, log, nowNs);
  }

  /**
   * Before version 5, a replica that starts from a snapshot counts only the later denials again.
   */
  void beforeSnapshot(Replica replica, Site site, Consumer<AuditEntry> log) {
    if (proposalsLeft > 0 || replica.denialCount() != total) {
      propose(replica, site, replica.denialTally(), replica.denialCount(), log);
    }
  }

  private static void propose(
      Replica replica, Site site, DenialTally counted, long total, Consumer<AuditEntry> log) {
    Map<String, Long> kept = replica.ledger().denialCauses.byCause();
    long earlier = total - sum(kept);
    propose(replica, site, counted.before(), counted.byCause(earlier), log);
    propose(replica, site, replica.denialCount() - sum(kept), kept, log);
  }

  private static void propose(
      Replica replica, Site site, long before, Map<String, Long> counts, Consumer<AuditEntry> log) {
    if (!counts.isEmpty()) {
      log.accept(new AuditEntry.Denied(replica.strategy(), site, before, counts, replica.timeNs()));
    }
  }

  private static long sum(Map<String, Long> counts) {
    return counts.values().stream().mapToLong(Long::longValue).sum();
  }
}
