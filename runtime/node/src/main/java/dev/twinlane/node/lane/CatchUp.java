package dev.twinlane.node.lane;

import dev.twinlane.io.Site;
import dev.twinlane.node.lane.grant.WorkerHealth;
import dev.twinlane.node.lane.state.LaneState;

/**
 * Whether this site is working off the ticks that gathered while the log stood still. It is late
 * meanwhile, as the other site would be in its place. Unlike lasting lateness, this shrinks.
 *
 * <p>So a standstill allows as much delay as it has caused. The allowance falls by half a second
 * each second, and never stays far above the slowest worker's delay. A site that gains more slowly,
 * or stops gaining, is soon beyond it.
 */
public final class CatchUp {
  /**
   * In ready lags. A shorter one is an election or a slow write, which must not renew the excuse.
   */
  private static final int LEAST_STANDSTILL = 5;

  private final Site here;
  private final WorkerHealth health;

  /** One ready lag. A backlog comes in bursts, so the gain may be behind by this much. */
  private final long slackNs;

  private long position;
  private long movedNs;
  private long logTimeNs;
  private long fedNs;
  private long judgedNs;
  private long allowedNs;
  private boolean underWay;
  private boolean unbroken;

  public CatchUp(Site here, WorkerHealth health) {
    this.here = here;
    this.health = health;
    slackNs = health.settings().readyLagNs();
  }

  boolean underWay() {
    return underWay;
  }

  /**
   * Returns whether it has been under way, and the ticks have kept coming, ever since the
   * standstill. A link that is full delivers without a break, while one that is late begins with
   * one.
   */
  boolean unbroken() {
    return unbroken;
  }

  public void judge(LaneState state, long nowNs) {
    allowedNs = Math.max(0, allowedNs - (nowNs - judgedNs) / 2);
    judgedNs = nowNs;
    if (state.position != position) {
      if (position != 0 && nowNs - movedNs >= LEAST_STANDSTILL * slackNs) {
        allowedNs = Long.MAX_VALUE;
        unbroken = true;
        fedNs = nowNs;
      }
      position = state.position;
      movedNs = nowNs;
    }
    fedNs = state.timeNs == logTimeNs ? fedNs : nowNs;
    logTimeNs = state.timeNs;
    long delayNs = allowedNs == 0 ? 0 : longestDelayNs(state, nowNs);
    allowedNs = Math.min(allowedNs, delayNs + slackNs);
    underWay = delayNs < allowedNs;
    unbroken &= underWay && nowNs - fedNs < slackNs;
  }

  /** Like {@link SitePace}, it judges a worker by its quickest replica. */
  private long longestDelayNs(LaneState state, long nowNs) {
    long longestNs = 0;
    for (int i = 0; i < state.strategies().size(); i++) {
      WorkerHealth.Vitals vitals = health.at(here, state.strategies().get(i).worker());
      longestNs = Math.max(longestNs, vitals.latest().delayNs + nowNs - vitals.heardNs());
    }
    return longestNs;
  }
}
