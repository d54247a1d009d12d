package dev.twinlane.node.worker;

import dev.twinlane.node.link.Renewal;

/**
 * Measures how long after their time on the venue's clock a replica applies the log's clock
 * entries. They stand among the ticks, so a tick takes as long. Both twins time the same entries.
 */
final class DelayMeter {
  private long timeNs;

  /** The greatest of this machine's time less log time, since the last reading or else in it. */
  private long peakNs;

  private boolean read = true;

  /** The replica has applied the log up to a time. */
  void reached(long logTimeNs, long nowNs) {
    if (logTimeNs > timeNs) {
      timeNs = logTimeNs;
      peakNs = read ? nowNs - logTimeNs : Math.max(peakNs, nowNs - logTimeNs);
      read = false;
    }
  }

  /**
   * Returns the longest delay since the last reading, or that of a clock entry that is overdue.
   *
   * @param arrivalNs when an order sent at {@code nowNs} arrives, on the venue's clock
   * @param gapNs the longest time between two clock entries
   */
  long read(long arrivalNs, long gapNs, long nowNs) {
    read = true;
    long overdueNs = Math.max(0, arrivalNs - timeNs - gapNs);
    return timeNs == 0 ? Renewal.UNMEASURED_NS : Math.max(overdueNs, peakNs + arrivalNs - nowNs);
  }
}
