package dev.twinlane.node.worker;

import dev.twinlane.node.link.Control;
import dev.twinlane.wire.CancelScope;

/**
 * Asks the venue directly to cancel the orders of a strategy that cannot manage them. A suspended
 * one has no emitter, and its books may be wrong. One that is far behind would read a logged
 * request to cancel too late.
 */
final class UnattendedOrders {
  /** No lease is this long, so by the second request the last emitter has stopped. */
  private static final long REPEAT_NS = 2_000_000_000L;

  /** A replica that has only been held up catches up within this. */
  private static final long GRACE_NS = 250_000_000L;

  private final ReplicaSlot slot;
  private final Emitter.Means means;

  /** What it has asked for, and on which connection. */
  private CancelScope asked = CancelScope.NONE;

  private long session;
  private long repeatAtNs;

  /** When, on the venue's clock, its quotes were last pulled. */
  private long pulledNs;

  /** For how long the replica has been too late, while no other looked after its quotes. */
  private long tooLateForNs;

  /** When the last look found it so, or 0 if that did not. */
  private long tooLateAtNs;

  UnattendedOrders(ReplicaSlot slot, Emitter.Means means) {
    this.slot = slot;
    this.means = means;
  }

  void look(long nowNs) {
    CancelScope scope = due(nowNs);
    if (scope == CancelScope.NONE) {
      asked = scope;
      return;
    }
    boolean first = scope != asked || session != means.venue().session();
    // Without a lease the standing may be old, and the twin may be trading again.
    if ((first || nowNs >= repeatAtNs) && means.lease().valid()) {
      if (scope == CancelScope.QUOTES && asked != scope) {
        pulledNs = means.venue().arrivalTimeNs(nowNs);
        means.environment().note(slot.deployment.name() + " is late, so its quotes are pulled");
      }
      asked = scope;
      session = means.venue().session();
      repeatAtNs = first ? nowNs + REPEAT_NS : Long.MAX_VALUE;
      means.venue().cancelAll(slot.strategy(), scope, means.venue().clock().reachedNs(nowNs));
    }
  }

  /** Returns whether its quotes are pulled, and their last fills are logged before a time. */
  boolean arePulledBefore(long logTimeNs) {
    return asked == CancelScope.QUOTES && logTimeNs > pulledNs + GRACE_NS;
  }

  /** In a suspension both workers ask, since either may be down. */
  private CancelScope due(long nowNs) {
    if (slot.role() == Control.Role.NONE) {
      return CancelScope.NONE;
    } else if (slot.standing.suspended()) {
      return CancelScope.ALL;
    }
    return staysTooLate(nowNs) ? CancelScope.QUOTES : CancelScope.NONE;
  }

  /** A long time between two looks hardly counts, since it was a pause of this worker. */
  private boolean staysTooLate(long nowNs) {
    long beforeNs = tooLateAtNs;
    tooLateAtNs = 0;
    if (!slot.isTooLate(means.venue().arrivalTimeNs(nowNs))
        || (!slot.serving() && !isReloadedUnattended())) {
      tooLateForNs = 0;
      return false;
    }
    boolean answerable = slot.right.named() || isReloadedUnattended();
    if (answerable && means.lease().valid()) {
      tooLateAtNs = nowNs;
      tooLateForNs += beforeNs == 0 ? 0 : Math.min(nowNs - beforeNs, GRACE_NS / 2);
    }
    return answerable && tooLateForNs >= GRACE_NS;
  }

  /** A replica that has never caught up gets no grant, so it acts if nobody else has one. */
  private boolean isReloadedUnattended() {
    return !slot.serving()
        && slot.standing.epoch() != 0
        && (slot.standing.holder() == 0 || slot.standing.mustRelease());
  }
}
