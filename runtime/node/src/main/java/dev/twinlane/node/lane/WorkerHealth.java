package dev.twinlane.node.lane;

import dev.twinlane.io.Site;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.Topology;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * How each worker is doing, judged from its committed leases and this node's clock. It guides who
 * is chosen to emit. No safety rests on it.
 */
final class WorkerHealth {
  private final Settings settings;

  /** By worker, then by site. It grows when a worker joins. */
  private final List<Seat> seats = new ArrayList<>();

  WorkerHealth(Topology topology) {
    settings = topology.settings();
    growTo(topology.workersPerSite());
  }

  Seat at(Site site, int worker) {
    growTo(worker);
    return seats.get(2 * worker + site.ordinal());
  }

  /** Returns the highest number of a worker that is configured or has been heard of. */
  int workers() {
    return seats.size() / 2 - 1;
  }

  private void growTo(int worker) {
    while (workers() < worker) {
      seats.add(new Seat(settings));
    }
  }

  /** How far some replicas are behind, and since when. */
  private static final class Lag {
    long lagNs;
    long lastBehindNs;
    long lastCloseNs;

    void restart(long nowNs) {
      lastBehindNs = nowNs;
      lastCloseNs = nowNs;
    }

    void note(long newLagNs, long readyLagNs, long nowNs) {
      lagNs = newLagNs;
      if (lagNs > readyLagNs) {
        lastBehindNs = nowNs;
      }
      if (lagNs <= 2 * readyLagNs) {
        lastCloseNs = nowNs;
      }
    }
  }

  /** One worker. */
  static final class Seat {
    private final Settings settings;
    private final long readyLagNs;
    private final Lag together = new Lag();
    private Map<Integer, Lag> apart = Map.of();
    private int[] ready = {};
    private long holder;
    private long renewedNs;
    private long steadySinceNs;

    private Seat(Settings settings) {
      this.settings = settings;
      this.readyLagNs = settings.readyLagNs();
    }

    void renew(Entry.Lease lease, long logTimeNs, long nowNs) {
      if (!fresh(nowNs) || lease.holder() != holder) {
        steadySinceNs = nowNs;
        together.restart(nowNs);
        apart = Map.of();
      }
      holder = lease.holder();
      ready = lease.ready();
      renewedNs = nowNs;
      together.note(lagNs(lease, lease.appliedTimeNs(), logTimeNs), readyLagNs, nowNs);
      Map<Integer, Lag> earlier = apart;
      apart = lease.apart().isEmpty() ? Map.of() : new HashMap<>();
      for (Entry.Apart one : lease.apart()) {
        Lag lag = earlier.get(one.strategy());
        if (lag == null) {
          lag = new Lag();
          lag.restart(nowNs);
        }
        lag.note(lagNs(lease, one.appliedTimeNs(), logTimeNs), readyLagNs, nowNs);
        apart.put(one.strategy(), lag);
      }
    }

    /** A slow way to the exchange makes orders as late as slow replay does. */
    private static long lagNs(Entry.Lease lease, long appliedTimeNs, long logTimeNs) {
      return Math.max(0, logTimeNs - appliedTimeNs) + lease.echoNs() / 2;
    }

    long lagNs(int strategy) {
      return lag(strategy).lagNs;
    }

    private Lag lag(int strategy) {
      return apart.isEmpty() ? together : apart.getOrDefault(strategy, together);
    }

    long holder() {
      return holder;
    }

    long renewedNs() {
      return renewedNs;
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
      return able(strategy, nowNs) && lagNs(strategy) <= readyLagNs;
    }

    /** Returns for how long it has been renewing without a break. */
    long steadyNs() {
      return renewedNs - steadySinceNs;
    }

    /** Returns for how long it has been caught up without a break. */
    long caughtUpNs(int strategy) {
      return renewedNs - lag(strategy).lastBehindNs;
    }

    /** Returns for how long it has been far behind without a break. */
    long farBehindNs(int strategy) {
      return renewedNs - lag(strategy).lastCloseNs;
    }
  }
}
