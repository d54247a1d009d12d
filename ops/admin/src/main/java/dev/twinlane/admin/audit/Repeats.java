package dev.twinlane.admin.audit;

import dev.twinlane.trail.StrategyHistory;
import dev.twinlane.wire.AuditEntry;
import dev.twinlane.wire.Report;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/** Tells the cancellations and rebookings that count from those that are void or repeats. */
final class Repeats {
  private final Map<Integer, NavigableSet<Long>> seen = new HashMap<>();
  private final Map<Integer, AuditEntry.Rebooked> rebooked = new HashMap<>();

  /** Takes them in log order. */
  boolean admits(AuditEntry.Rebooked entry) {
    boolean isNew = entry.isAfter(rebooked.get(entry.strategy()));
    if (isNew) {
      rebooked.put(entry.strategy(), entry);
    }
    return isNew;
  }

  /**
   * Returns whether a report counts. A cancellation is proposed again only while its intent is in
   * the outbox, so no more than an outbox's worth of later ones can come before its repeat. Twice
   * that is remembered.
   */
  boolean admits(long position, Report report, StrategyHistory history) {
    if (report.type != Report.Type.CANCELLED_UNSENT) {
      return true;
    } else if (history.isVoid(position, report)) {
      return false;
    }
    NavigableSet<Long> recent =
        seen.computeIfAbsent(report.order.strategy, first -> new TreeSet<>());
    StrategyHistory.Version version = history.versionAt(Long.MAX_VALUE);
    boolean isNew = recent.add(report.order.id);
    if (version != null && recent.size() > 2L * version.outboxIntents()) {
      recent.pollFirst();
    }
    return isNew;
  }
}
