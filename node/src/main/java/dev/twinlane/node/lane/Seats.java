package dev.twinlane.node.lane;

import dev.twinlane.io.Site;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.Topology;
import java.util.Arrays;

/**
 * How each worker is doing, judged from its committed leases and this node's clock. It guides who
 * is chosen to emit. No safety rests on it.
 */
final class Seats {
  private final Seat[][] seats;

  Seats(Topology topology) {
    seats = new Seat[Site.values().length][topology.workersPerSite() + 1];
    for (Seat[] site : seats) {
      Arrays.setAll(site, worker -> new Seat(topology.settings()));
    }
  }

  Seat at(Site site, int worker) {
    return seats[site.ordinal()][worker];
  }

  /** One worker. */
  static final class Seat {
    private final Settings settings;
    private final long readyLagNs;
    private int[] ready = {};
    private long holder;
    private long lagNs;
    private long renewedNs;
    private long steadySinceNs;
    private long lastBehindNs;
    private long lastCloseNs;

    private Seat(Settings settings) {
      this.settings = settings;
      this.readyLagNs = settings.readyLagNs();
    }

    void renew(Entry.Lease lease, long logTimeNs, long nowNs) {
      if (!fresh(nowNs) || lease.holder() != holder) {
        steadySinceNs = nowNs;
        lastBehindNs = nowNs;
        lastCloseNs = nowNs;
      }
      holder = lease.holder();
      ready = lease.ready();
      renewedNs = nowNs;
      // A slow way to the exchange makes orders as late as slow replay does.
      lagNs = Math.max(0, logTimeNs - lease.appliedTimeNs()) + lease.echoNs() / 2;
      if (lagNs > readyLagNs) {
        lastBehindNs = nowNs;
      }
      if (lagNs <= 2 * readyLagNs) {
        lastCloseNs = nowNs;
      }
    }

    long holder() {
      return holder;
    }

    long lagNs() {
      return lagNs;
    }

    /** Returns whether it is renewing, and has a working exchange connection. */
    boolean fresh(long nowNs) {
      return holder != 0 && nowNs - renewedNs <= settings.leaseNs();
    }

    /** Returns whether it could be granted a strategy, however far behind it is. */
    boolean able(int strategy, long nowNs) {
      return fresh(nowNs) && Arrays.binarySearch(ready, strategy) >= 0;
    }

    boolean ready(int strategy, long nowNs) {
      return able(strategy, nowNs) && lagNs <= readyLagNs;
    }

    /** Returns for how long it has been renewing without a break. */
    long steadyNs() {
      return renewedNs - steadySinceNs;
    }

    /** Returns for how long it has been caught up without a break. */
    long caughtUpNs() {
      return renewedNs - lastBehindNs;
    }

    /** Returns for how long it has been far behind without a break. */
    long farBehindNs() {
      return renewedNs - lastCloseNs;
    }
  }
}
