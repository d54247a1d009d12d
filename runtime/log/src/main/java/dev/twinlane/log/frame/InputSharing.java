package dev.twinlane.log.frame;

import dev.twinlane.log.Limits;

/**
 * At a site that follows, judges whether the leader may name its input instead of sending it.
 *
 * <p>A batch that cannot be rebuilt here costs a round trip. So the input must have come in time
 * for a while, and that while doubles with each miss that follows soon after another.
 */
public final class InputSharing {
  /** Whatever the pattern of lateness, this allows about one miss a second. */
  private static final long LONGEST_WAIT_NS = 500_000_000L;

  private final Packing packing;
  private final long shortestWaitNs;
  private long waitNs;
  private long lateNs;
  private long missedNs = Long.MIN_VALUE / 2;
  private boolean offered;

  public InputSharing(Packing packing, Limits limits) {
    this.packing = packing;
    this.shortestWaitNs = limits.timeoutNs / 2;
    this.waitNs = shortestWaitNs;
  }

  /** Returns whether to tell the leader that it may. Called at every poll. */
  public boolean offer(long nowNs) {
    if (!packing.inputInTime()) {
      lateNs = nowNs;
    }
    offered = nowNs - lateNs > waitNs;
    return offered;
  }

  public void onMiss(long nowNs) {
    if (offered) {
      boolean soon = nowNs - missedNs < 10 * waitNs;
      waitNs = soon ? Math.min(2 * waitNs, LONGEST_WAIT_NS) : shortestWaitNs;
      missedNs = nowNs;
    }
    offered = false;
    lateNs = nowNs;
  }
}
