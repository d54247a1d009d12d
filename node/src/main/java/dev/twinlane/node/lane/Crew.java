package dev.twinlane.node.lane;

import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.Topology;
import java.util.Arrays;

/**
 * Whether this site's workers could emit for every strategy of a lane. It goes by the leases that
 * they ask for, not by those committed, because a site that has lost a split commits none.
 */
final class Crew {
  private final Settings settings;
  private final int[][] ready;
  private final long[] askedNs;
  private long judgeAtNs;
  private boolean able;

  Crew(Topology topology) {
    settings = topology.settings();
    ready = new int[topology.workersPerSite() + 1][0];
    askedNs = new long[ready.length];
  }

  void onAsked(Entry.Lease lease, long nowNs) {
    ready[lease.worker()] = lease.holder() == 0 ? new int[0] : lease.ready();
    askedNs[lease.worker()] = nowNs;
  }

  boolean able(LaneState state, long nowNs) {
    if (nowNs >= judgeAtNs) {
      judgeAtNs = nowNs + settings.renewalNs();
      able = true;
      for (Hosted hosted : state.strategies()) {
        int worker = hosted.deployment.worker();
        able &=
            nowNs - askedNs[worker] <= settings.leaseNs()
                && Arrays.binarySearch(ready[worker], hosted.strategy()) >= 0;
      }
    }
    return able;
  }
}
