package dev.twinlane.node.lane;

import dev.twinlane.io.Site;
import dev.twinlane.node.lane.state.StrategyRecord;

/** Which replicas count when it is decided what log to keep. */
final class Presence {
  /** Beyond any stall that passes by itself, and soon enough for a small disk. */
  private static final long FAR_BEHIND_NS = 2_000_000_000L;

  private Presence() {}

  /** Returns whether a site runs a replica that could emit, and is not left far behind. */
  static boolean runs(WorkerHealth seats, StrategyRecord hosted, Site site, long nowNs) {
    return seats.at(site, hosted.worker()).able(hosted.strategy(), nowNs)
        && !leftBehind(seats, hosted, site, nowNs);
  }

  /**
   * Returns whether a replica runs so far behind its twin that waiting for its hashes would hold
   * the log as a dead one does. If both are behind, both count.
   */
  static boolean leftBehind(WorkerHealth seats, StrategyRecord hosted, Site site, long nowNs) {
    int strategy = hosted.strategy();
    WorkerHealth.Seat own = seats.at(site, hosted.worker());
    WorkerHealth.Seat twin = seats.at(site.other(), hosted.worker());
    if (!own.able(strategy, nowNs) || !twin.able(strategy, nowNs)) {
      return false;
    }
    // A replica whose site's log stands still will not catch up, however small its own lag.
    long waitingNs = own.latest().waitingNs;
    long twinWaitingNs = twin.latest().waitingNs;
    return farExceeds(waitingNs, twinWaitingNs)
        || (!farExceeds(twinWaitingNs, waitingNs)
            && farExceeds(own.lagNs(strategy), twin.lagNs(strategy)));
  }

  private static boolean farExceeds(long ownNs, long twinNs) {
    return ownNs > FAR_BEHIND_NS + 2 * twinNs;
  }
}
