package dev.twinlane.node.worker;

import dev.twinlane.io.About;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Event;

/** Tells the operator when a worker that holds rights cannot use them, and why. */
final class PauseReporter {
  private final Environment environment;
  private final Emitter.Means means;
  private final LogLinks control;
  private boolean heldRights;

  /** When the lease ran out, or 0 unless orders are being held back. */
  private long sinceNs;

  PauseReporter(Emitter.Means means, LogLinks control) {
    this.environment = means.environment();
    this.means = means;
    this.control = control;
  }

  /** Looks once for each renewal, so a shorter lapse may pass unseen. */
  void look(boolean holdsRights, long nowNs) {
    if (!holdsRights) {
      if (heldRights && means.venue().session() == 0) {
        environment.event(
            Event.Kind.PAUSE,
            About.ALL,
            "gave up its rights: it has lost its connection to the exchange");
      }
      sinceNs = 0;
    } else if (sinceNs == 0 && !means.lease().valid()) {
      sinceNs = heldRights ? Math.min(nowNs, means.lease().expiresNs()) : nowNs;
      environment.event(
          Event.Kind.PAUSE,
          About.ALL,
          sinceNs,
          control.link() == null
              ? "holds back its orders: its lease ran out, and its log node is unreachable"
              : "holds back its orders: its lease ran out before the log confirmed a renewal");
    } else if (sinceNs != 0 && means.lease().valid()) {
      long pauseMs = (nowNs - sinceNs) / 1_000_000;
      environment.event(
          Event.Kind.RESUME,
          About.ALL,
          "sends orders again after " + pauseMs + " ms: its lease is renewed");
      sinceNs = 0;
    }
    heldRights = holdsRights;
  }
}
