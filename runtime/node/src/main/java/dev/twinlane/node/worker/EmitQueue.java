package dev.twinlane.node.worker;

import java.util.ArrayDeque;

/** The slots whose standing or outbox has changed, and which may have something to send. */
final class EmitQueue {
  private final Emitter.Means means;
  private final ArrayDeque<ReplicaSlot> due = new ArrayDeque<>();

  /** Whether slots wait for a renewal. No record brings one, so they are asked once a poll. */
  private boolean leaseAwaited;

  EmitQueue(Emitter.Means means) {
    this.means = means;
  }

  void add(ReplicaSlot slot) {
    if (!slot.due) {
      slot.due = true;
      due.add(slot);
    }
  }

  /** Sends what replay has just produced, unless all must wait for the lease. */
  void afterReplay() {
    if (!leaseAwaited) {
      emit();
    }
  }

  /** Gives each slot its chance. Those held back go round again, to be tried at the next. */
  void emit() {
    if (!due.isEmpty()) {
      for (int i = due.size(); i > 0; i--) {
        ReplicaSlot slot = due.remove();
        slot.due = false;
        if (!slot.emit()) {
          add(slot);
        }
      }
      means.venue().flush();
      leaseAwaited = !due.isEmpty() && !means.lease().valid();
    }
  }
}
