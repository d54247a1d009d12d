package dev.twinlane.node.lane.retention;

import dev.twinlane.io.Site;
import dev.twinlane.node.lane.grant.WorkerHealth;
import dev.twinlane.node.lane.state.StrategyRecord;

/** Which replicas count when it is decided what log to keep. */
final class CountedReplicas {
  /** Beyond any stall that passes by itself, and soon enough for a small disk. */
  private static final long FAR_BEHIND_NS = 2_000_000_000L;

  private CountedReplicas() {}

  /** Returns whether a site runs a replica that could emit, and is not left far behind. */
  static boolean runs(WorkerHealth health, StrategyRecord strategy, Site site, long nowNs) {
    return health.at(site, strategy.worker()).able(strategy.number(), nowNs)
        && !leftBehind(health, strategy, site, nowNs);
  }

  /**
   * Returns whether a replica runs so far behind its twin that waiting for its hashes would hold
   * the log as a dead one does. If both are behind, both count.
   */
  static boolean leftBehind(WorkerHealth health, StrategyRecord strategy, Site site, long nowNs) {
    int number = strategy.number();
    WorkerHealth.Vitals own = health.at(site, strategy.worker());
    WorkerHealth.Vitals twin = health.at(site.other(), strategy.worker());
    if (!own.able(number, nowNs) || !twin.able(number, nowNs)) {
      return false;
    }
    // A replica whose site's log stands still will not catch up, however small its own lag.
    long waitingNs = own.latest().waitingNs;
    long twinWaitingNs = twin.latest().waitingNs;
    return farExceeds(waitingNs, twinWaitingNs)
        || (!farExceeds(twinWaitingNs, waitingNs)
            && farExceeds(own.lagNs(number), twin.lagNs(number)));
  }

  private static boolean farExceeds(long ownNs, long twinNs) {
    return ownNs > FAR_BEHIND_NS + 2 * twinNs;
  }
}
