package dev.twinlane.node.lane;

import dev.twinlane.io.Site;
import dev.twinlane.node.lane.grant.WorkerHealth;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.node.lane.state.StrategyRecord;
import dev.twinlane.node.link.Renewal;

/**
 * Whether this site's workers keep up with their own log node well enough to trade. It is the part
 * of their delay that would remain if the tie-break chose this site. A worker is judged by its
 * quickest replica, since one slow strategy is no reason to move all the others. Nor are strategies
 * that would be overloaded at the other site too.
 *
 * <p>It can be measured only while the log moves. A site that is not chosen may get none, so a bad
 * verdict is remembered. It is forgotten in the end, to try the site again if the chosen one is no
 * better, and each time that it comes back it is remembered for twice as long.
 */
public final class SitePace {
  private static final long FIRST_MEMORY_NS = 30_000_000_000L;
  private static final long LONGEST_MEMORY_NS = 16 * FIRST_MEMORY_NS;

  /** A worker that answers later than this can hardly keep a lease, whatever age limits allow. */
  private static final long LONGEST_LAG_NS = 1_000_000_000L;

  /** By then a worker has measured whether a replica that falls behind is overloaded. */
  private static final long MEASURING_NS = 1_600_000_000L;

  private final Site here;
  private final WorkerHealth health;
  private long logTimeNs;
  private boolean late;
  private long inTimeNs;
  private long lateUntilNs;
  private long memoryNs = FIRST_MEMORY_NS;

  public SitePace(Site here, WorkerHealth health) {
    this.here = here;
    this.health = health;
  }

  boolean keepsUp() {
    return !late;
  }

  public void judge(LaneState state, long nowNs) {
    if (state.timeNs != logTimeNs) {
      // The log's first step after a standstill is as long as that was, and no worker's fault.
      boolean steady = state.timeNs - logTimeNs < health.settings().readyLagNs();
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
    boolean measuring = false;
    int suspects = anyWorkerLags(nowNs) ? state.strategies().size() : 0;
    for (int i = 0; i < suspects; i++) {
      StrategyRecord strategy = state.strategies().get(i);
      WorkerHealth.Vitals vitals = health.at(here, strategy.worker());
      long allowedNs = Math.min(strategy.current().limits().maxAgeNs(), LONGEST_LAG_NS);
      if (vitals.able(strategy.number(), nowNs)
          && lagNs(vitals, nowNs) > Math.max(allowedNs, health.settings().readyLagNs())
          && !twinIsNoBetter(vitals, health.at(here.other(), strategy.worker()))) {
        if (nowNs - inTimeNs >= MEASURING_NS || !mayBeOneSlowStrategy(vitals.latest())) {
          return true;
        }
        measuring = true;
      }
    }
    inTimeNs = measuring ? inTimeNs : nowNs;
    return false;
  }

  private boolean anyWorkerLags(long nowNs) {
    for (int worker = 1; worker <= health.workers(); worker++) {
      WorkerHealth.Vitals vitals = health.at(here, worker);
      if (vitals.fresh(nowNs)
          && vitals.latest().readyForAny()
          && lagNs(vitals, nowNs) > health.settings().readyLagNs()) {
        return true;
      }
    }
    return false;
  }

  private long lagNs(WorkerHealth.Vitals vitals, long nowNs) {
    return logTimeNs - vitals.latest().reachedNs - (nowNs - vitals.heardNs());
  }

  private boolean mayBeOneSlowStrategy(Renewal renewal) {
    return renewal.readyCount() == 1 && renewal.waitingNs <= health.settings().readyLagNs();
  }

  /**
   * A twin that was heard during an overload has said how it copes with the same ticks. Without its
   * word, a worker that copes with some other strategy is taken to be sound.
   */
  private static boolean twinIsNoBetter(WorkerHealth.Vitals vitals, WorkerHealth.Vitals twin) {
    if (vitals.latest().overload == Renewal.Overload.NONE) {
      return false;
    }
    boolean twinHasSaid = twin.heardNs() > vitals.copedNs() && twin.latest().readyForAny();
    return twinHasSaid
        ? twin.latest().overload != Renewal.Overload.NONE
        : vitals.latest().overload == Renewal.Overload.LANE;
  }
}
