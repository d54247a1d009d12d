package dev.twinlane.node.worker;

import dev.twinlane.node.link.Control;

/**
 * Has the venue cancel a suspended strategy's orders. It has no emitter to do so, and its books may
 * be wrong. Both workers ask, since either may be down.
 */
final class SuspensionCancels {
  /** No lease is this long, so by the second request the last emitter has stopped. */
  private static final long REPEAT_NS = 2_000_000_000L;

  private final Emitter.Means means;

  /** The connection on which it has asked in this suspension, or 0. */
  private long session;

  private long repeatAtNs;

  SuspensionCancels(Emitter.Means means) {
    this.means = means;
  }

  void look(Control.Standing standing) {
    if (!standing.suspended() || standing.part().role() == Control.Role.NONE) {
      session = 0;
      return;
    }
    boolean first = session != means.venue().session();
    long nowNs = means.environment().nowNs();
    // Without a lease the standing may be old, and the twin may be trading again.
    if ((first || nowNs >= repeatAtNs) && means.lease().valid()) {
      session = means.venue().session();
      repeatAtNs = first ? nowNs + REPEAT_NS : Long.MAX_VALUE;
      means.venue().cancelAll(standing.strategy());
    }
  }
}
