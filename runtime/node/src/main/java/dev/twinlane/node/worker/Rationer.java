package dev.twinlane.node.worker;

import dev.twinlane.node.worker.replay.ReplayTask;
import dev.twinlane.wire.RationEntry;
import dev.twinlane.wire.RationEntry.Ration;

/**
 * Chooses the {@link Ration} of one strategy that accepts one. The emitter's worker cuts it while
 * the replica is late, raises it ever faster while it is not, and ends it once no tick is held back
 * any more. A proposal that is lost is made good by the next.
 *
 * <p>Standbys get only the time that emitters leave, so they are the first to fall behind, and say
 * so in the log. That counts only if the emitter's worker is short of time too: one sick worker
 * must cost no ticks.
 */
final class Rationer {
  private static final long STEP_NS = 200_000_000;

  /** It ends after so much log time in which no tick had to wait. */
  private static final long CALM_NS = 500_000_000;

  private static final double FEWEST_A_SECOND = 10;

  /** Of what a late emitter manages, a third is left for a standby, and a third for catching up. */
  private static final double SHARE_OF_PACE = 1.0 / 3;

  /** A replica that had no turn for a moment says little of its pace. */
  private static final double DEEPEST_CUT = 1.0 / 4;

  /**
   * A standby may be late because of other strategies, so its word cuts only down to this share.
   */
  private static final double LEAST_SHARE_FOR_STANDBY = 1.0 / 16;

  /** Rises in a row grow with their square, so three seconds undo any cut. */
  private static final double FIRST_RISE = 0.02;

  /** The grant under which {@link #ration} was last proposed. */
  private long epoch;

  private long ration;
  private int rises;
  private long steppedNs;

  void look(
      ReplicaSlot slot, ReplayTask task, boolean shortOfTime, Emitter.Means means, long nowNs) {
    ReplayPace pace = slot.pace;
    if (nowNs - steppedNs < STEP_NS && !(pace.isLate() && slot.right.named())) {
      return;
    }
    boolean standbyLate = task.ticks().takeStandbyLate() && shortOfTime;
    if (!slot.right.named()) {
      if (pace.isLate()) {
        steppedNs = nowNs;
        means.proposer().propose(new RationEntry.StandbyLate(slot.strategy()));
      }
      return;
    }
    if (epoch != slot.standing.epoch()) {
      epoch = slot.standing.epoch();
      ration = Ration.EVERY_TICK;
    }
    // An earlier emitter's ration may be in force, or the end of its own may have been lost.
    long before = ration == Ration.EVERY_TICK ? task.ticks().ration() : ration;
    if (pace.isLate() || standbyLate) {
      rises = 0;
      ration = bounded(cut(before, pace));
    } else if (before == Ration.EVERY_TICK || pace.isBehind()) {
      return;
    } else if (rises > 0 && task.timeNs() - task.ticks().lastHeldNs() > CALM_NS) {
      ration = Ration.EVERY_TICK;
    } else {
      rises++;
      ration = bounded(Math.ceil((double) before * (1 + FIRST_RISE * rises * rises)));
    }
    steppedNs = nowNs;
    means.proposer().propose(new Ration(slot.strategy(), epoch, ration));
    if (before == Ration.EVERY_TICK) {
      means.environment().note(slot.deployment.name() + " is late, so its ticks are rationed");
    } else if (ration == Ration.EVERY_TICK) {
      means.environment().note(slot.deployment.name() + " gets every tick again");
    }
  }

  private static double cut(long before, ReplayPace pace) {
    double offered = pace.offeredPerSecond();
    double present = before == Ration.EVERY_TICK ? offered : Math.min((double) before, offered);
    double wanted =
        pace.isLate()
            ? Math.max(present * DEEPEST_CUT, pace.deliveredPerSecond() * SHARE_OF_PACE)
            : Math.max(present / 2, offered * LEAST_SHARE_FOR_STANDBY);
    return Math.min(present, wanted);
  }

  private static long bounded(double ticksPerSecond) {
    return (long)
        Math.max(FEWEST_A_SECOND, Math.min(ticksPerSecond, (double) Ration.MOST_A_SECOND));
  }
}
