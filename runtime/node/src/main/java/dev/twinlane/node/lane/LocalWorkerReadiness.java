package dev.twinlane.node.lane;

import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.node.lane.state.StrategyRecord;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.Topology;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2LongHashMap;

/**
 * Whether this site's workers could emit for every strategy of a lane. It goes by the leases that
 * they ask for, not by those committed, because a site that has lost a split commits none.
 */
final class LocalWorkerReadiness {

  private final Settings settings;
  private final Int2ObjectHashMap<Entry.Lease> asked = new Int2ObjectHashMap<>();
  private final Long2LongHashMap askedNs = new Long2LongHashMap(0);
  private long judgeAtNs;
  private boolean able;

  LocalWorkerReadiness(Topology topology) {
    settings = topology.settings();
  }

  void onAsked(Entry.Lease lease, long nowNs) {
    asked.put(lease.worker(), lease);
    askedNs.put(lease.worker(), nowNs);
  }

  /** Returns the renewals that workers have asked for lately. */
  List<Entry.Lease> lately(long nowNs) {
    return asked.values().stream()
        .filter(lease -> nowNs - askedNs.get(lease.worker()) <= 2 * settings.renewalNs())
        .toList();
  }

  boolean able(LaneState state, long nowNs) {
    if (nowNs >= judgeAtNs) {
      judgeAtNs = nowNs + settings.renewalNs();
      able = true;
      for (StrategyRecord hosted : state.strategies()) {
        Entry.Lease lease = asked.get(hosted.worker());
        able &=
            lease != null
                && lease.holder() != 0
                && nowNs - askedNs.get(lease.worker()) <= settings.leaseNs()
                && Arrays.binarySearch(lease.ready(), hosted.strategy()) >= 0;
      }
    }
    return able;
  }
}
