package dev.twinlane.node.worker;

import dev.twinlane.node.worker.replay.ReplayTask;
import dev.twinlane.node.worker.replay.TickCounts;

/**
 * Measures, from one look to the next, whether a replica keeps up and how many ticks it manages.
 */
final class ReplayPace {
  private static final long LATE_NS = 75_000_000;

  /** One that will be level within this at its present pace is only working off a hiccup. */
  private static final long SOON_NS = 500_000_000;

  private long lookedNs;
  private long reachedNs;
  private long lagNs;
  private long offered;
  private long delivered;
  private boolean behind;
  private boolean late;

  // Sums over the last few looks, of which each counts half as much as the next.
  private double recentNs;
  private double recentLogNs;
  private double recentOffered;
  private double recentDelivered;

  void measure(ReplayTask task, long venueNs, long nowNs) {
    long tookNs = nowNs - lookedNs;
    long gainedNs = lagNs - (venueNs - task.timeNs());
    lagNs -= gainedNs;
    // One that has run out of entries is late because the log is, and fewer ticks would not help.
    behind = lagNs > LATE_NS && task.busySince(lookedNs);
    late = behind && (double) gainedNs / tookNs < (double) lagNs / SOON_NS;
    TickCounts ticks = task.ticks();
    if (ticks.acceptsRation()) {
      // Counts start anew with a new replica.
      boolean continues =
          reachedNs != 0 && task.timeNs() >= reachedNs && ticks.offered() >= offered;
      if (continues) {
        recentNs = recentNs / 2 + (double) tookNs;
        recentLogNs = recentLogNs / 2 + (double) (task.timeNs() - reachedNs);
        recentOffered = recentOffered / 2 + (double) (ticks.offered() - offered);
        recentDelivered = recentDelivered / 2 + (double) (ticks.delivered() - delivered);
      }
      offered = ticks.offered();
      delivered = ticks.delivered();
    }
    lookedNs = nowNs;
    reachedNs = task.timeNs();
  }

  /** Returns whether it is behind for want of time to replay, and will not be level soon. */
  boolean isLate() {
    return late;
  }

  /** Returns whether it is behind for want of time to replay at all. */
  boolean isBehind() {
    return behind;
  }

  /** Returns how many ticks a second of log time has for it. */
  double offeredPerSecond() {
    return 1e9 * recentOffered / Math.max(1e6, recentLogNs);
  }

  /** Returns how many ticks its code takes in a second by the clock. */
  double deliveredPerSecond() {
    return 1e9 * recentDelivered / Math.max(1e6, recentNs);
  }
}
