package dev.twinlane.node.lane;

import dev.twinlane.io.Site;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.node.lane.state.StrategyRecord;

/**
 * Whether this site's workers keep up with their own log node well enough to trade. It is the part
 * of their delay that would remain if the tie-break chose this site. A worker is judged by its
 * quickest replica, since one slow strategy is no reason to move all the others.
 *
 * <p>It can be measured only while the log moves. A site that is not chosen gets no log, so a bad
 * verdict is remembered. It is forgotten in the end, to try the site again if the chosen one is no
 * better, and each time that it comes back it is remembered for twice as long.
 */
final class SitePace {
  private static final long FIRST_MEMORY_NS = 30_000_000_000L;
  private static final long LONGEST_MEMORY_NS = 16 * FIRST_MEMORY_NS;

  /** A worker that answers later than this can hardly keep a lease, whatever age limits allow. */
  private static final long LONGEST_LAG_NS = 1_000_000_000L;

  private final Site here;
  private final WorkerHealth seats;
  private long logTimeNs;
  private boolean late;
  private long lateUntilNs;
  private long memoryNs = FIRST_MEMORY_NS;

  SitePace(Site here, WorkerHealth seats) {
    this.here = here;
    this.seats = seats;
  }

  boolean keepsUp() {
    return !late;
  }

  void judge(LaneState state, long nowNs) {
    if (state.timeNs != logTimeNs) {
      // The log's first step after a standstill is as long as that was, and no worker's fault.
      boolean steady = state.timeNs - logTimeNs < seats.settings().readyLagNs();
      logTimeNs = state.timeNs;
      if (steady) {
        late = anyIsLate(state, nowNs);
        memoryNs = !late && nowNs - lateUntilNs > LONGEST_MEMORY_NS ? FIRST_MEMORY_NS : memoryNs;
        lateUntilNs = late ? nowNs + memoryNs : lateUntilNs;
      }
    } else if (late && nowNs >= lateUntilNs) {
      late = false;
      memoryNs = Math.min(2 * memoryNs, LONGEST_MEMORY_NS);
    }
  }

  private boolean anyIsLate(LaneState state, long nowNs) {
    for (int i = 0; i < state.strategies().size(); i++) {
      StrategyRecord hosted = state.strategies().get(i);
      WorkerHealth.Seat seat = seats.at(here, hosted.worker());
      long lagNs = logTimeNs - seat.latest().reachedNs - (nowNs - seat.heardNs());
      long allowedNs = Math.min(hosted.current().limits().maxAgeNs(), LONGEST_LAG_NS);
      if (seat.able(hosted.strategy(), nowNs)
          && lagNs > Math.max(allowedNs, seats.settings().readyLagNs())) {
        return true;
      }
    }
    return false;
  }
}
