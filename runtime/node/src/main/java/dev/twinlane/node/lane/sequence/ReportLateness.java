package dev.twinlane.node.lane.sequence;

import dev.twinlane.wire.ReportsLate;
import org.jspecify.annotations.Nullable;

/** Logs {@link ReportsLate}, for one term. While reports are prompt it logs nothing. */
final class ReportLateness {
  private final Appender appender;

  /** What all replicas were last told, or null if this term cannot be sure. */
  private @Nullable ReportsLate told;

  private long latestNs;

  ReportLateness(Appender appender, boolean hasReplicas) {
    this.appender = appender;
    told = hasReplicas ? null : ReportsLate.OVER;
  }

  /**
   * Must come before any entry that moves a replica's time to {@code timeNs}.
   *
   * @param completeNs the log holds all reports before this time, or 0 if that is unknown
   */
  void tell(long timeNs, long completeNs) {
    latestNs = Math.max(latestNs, timeNs);
    boolean wasLate = told != null && !told.isOver();
    // The lower bound for ending it keeps a steady delay from flapping.
    if (latestNs - completeNs <= ReportsLate.AFTER_NS / (wasLate ? 2 : 1)) {
      if (told == null || wasLate) {
        log(ReportsLate.OVER);
      }
    } else if (told == null || !wasLate || completeNs - told.sinceNs() >= ReportsLate.AFTER_NS) {
      log(new ReportsLate(Math.max(1, completeNs)));
    }
  }

  /** Repeats what stands, for replicas that were deployed since. */
  void repeat() {
    if (told != null && !told.isOver()) {
      log(told);
    }
  }

  private void log(ReportsLate news) {
    told = news;
    appender.addLeavingOpen(news);
  }
}
