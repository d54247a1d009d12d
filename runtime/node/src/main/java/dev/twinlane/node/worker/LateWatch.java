package dev.twinlane.node.worker;

import dev.twinlane.node.worker.replay.ReplayTask;
import dev.twinlane.wire.FeedSilence;
import java.util.List;

/**
 * Looks after the strategies of a worker's lane that fall behind: it has their quotes pulled, their
 * ticks rationed if they accept that, and otherwise their turns put behind the others'.
 */
final class LateWatch {
  /** It does not follow the failure timeout, since a quote goes stale as fast under any. */
  private static final long LOOK_EVERY_NS = 50_000_000;

  /** A worker counts as short of time for this long after any of its replicas was late. */
  private static final long SHORT_FOR_NS = 500_000_000;

  private final Emitter.Means means;
  private final WorkerLoad load;
  private long lookAtNs;

  LateWatch(Emitter.Means means, WorkerLoad load) {
    this.means = means;
    this.load = load;
  }

  /** Returns when it next looks. */
  long poll(Replicas replicas, long nowNs) {
    List<ReplicaSlot> slots = replicas.slots();
    if (nowNs >= lookAtNs) {
      lookAtNs = nowNs + LOOK_EVERY_NS;
      long restingLagNs = means.venue().arrivalTimeNs(nowNs) - replicas.replay().restingTimeNs();
      for (int i = 0; i < slots.size(); i++) {
        ReplicaSlot slot = slots.get(i);
        if (slot.stirred || slot.watched || restingLagNs > FeedSilence.AFTER_NS) {
          look(slot, nowNs);
        }
      }
    }
    return slots.isEmpty() ? Long.MAX_VALUE : lookAtNs;
  }

  private void look(ReplicaSlot slot, long nowNs) {
    UnattendedOrders orders = slot.right.unattended;
    orders.look(nowNs);
    ReplayTask task = slot.task();
    long venueNs = means.venue().arrivalTimeNs(nowNs);
    slot.watched =
        slot.isTooLate(venueNs)
            || slot.standing.suspended()
            || (task != null && task.ticks().acceptsRation());
    if (task == null || !slot.ready() || task.timeNs() == 0) {
      return;
    }
    // An emitter keeps its place until it has hedged the last fills of its quotes.
    task.setYields(
        slot.right.named() ? orders.arePulledBefore(task.timeNs()) : slot.isTooLate(venueNs));
    slot.pace.measure(task, venueNs, nowNs);
    if (slot.pace.isLate()) {
      load.lateAtNs = nowNs;
    }
    // A worker without a lease may have been paused, and its measures are then of no use.
    if (task.ticks().acceptsRation() && means.lease().valid()) {
      boolean shortOfTime = load.lateAtNs != 0 && nowNs - load.lateAtNs < SHORT_FOR_NS;
      slot.rationer.look(slot, task, shortOfTime, means, nowNs);
    }
  }
}
