package dev.twinlane.node.lane.grant;

import dev.twinlane.io.Site;
import dev.twinlane.node.link.Renewal;
import org.agrona.ExpandableArrayBuffer;

/** Renewals for tests. */
public final class Renewals {
  private Renewals() {}

  /** Returns that of a worker which is ready for strategy 0 alone. */
  public static Renewal of(Site site, int worker, long holder, long delayNs) {
    Renewal renewal = new Renewal();
    renewal.site = site;
    renewal.worker = worker;
    renewal.holder = holder;
    renewal.leased = true;
    renewal.addReady(0, delayNs);
    return renewal;
  }

  public static WorkerHealth.Vitals deliver(Renewal renewal, WorkerHealth health, long nowNs) {
    ExpandableArrayBuffer frame = new ExpandableArrayBuffer();
    WorkerHealth.Vitals vitals = health.at(renewal.site, renewal.worker);
    vitals.renew(frame, 0, renewal.write(frame), nowNs);
    return vitals;
  }
}
