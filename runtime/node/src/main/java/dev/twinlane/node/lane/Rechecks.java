package dev.twinlane.node.lane;

import dev.twinlane.io.Site;
import dev.twinlane.node.lane.peer.PeerLog;
import dev.twinlane.node.lane.state.Agreement;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.node.lane.state.StrategyRecord;
import dev.twinlane.wire.Entry;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Replicas that differ even when rebuilt wait for an operator, and only the log can tell which is
 * right. When this site cannot keep that log, it has them rebuilt once more while there is a copy.
 * If they then agree, their snapshots take its place.
 */
final class Rechecks {
  private static final long LOOK_EVERY_NS = 250_000_000L;

  private final LogRetention retention;
  private final PeerLog peerLog;

  /** By strategy, how the replicas stood when this site last began to ask. */
  private final Int2ObjectHashMap<Agreement> asked = new Int2ObjectHashMap<>();

  private long lookAtNs;

  Rechecks(LogRetention retention, PeerLog peerLog) {
    this.retention = retention;
    this.peerLog = peerLog;
  }

  /** Looks at a state that is up to date. */
  void poll(LaneState state, LogRetention.Output output, long nowNs) {
    if (nowNs < lookAtNs || state.gone != null) {
      return;
    }
    lookAtNs = nowNs + LOOK_EVERY_NS;
    List<StrategyRecord> strategies = state.strategies();
    for (int i = 0; i < strategies.size(); i++) {
      StrategyRecord hosted = strategies.get(i);
      if (isDue(hosted) && isUntried(hosted)) {
        output.propose(new Entry.Recheck(hosted.strategy(), hosted.agreement.rebuild()));
      }
    }
  }

  private boolean isDue(StrategyRecord hosted) {
    if (!hosted.agreement.differedWhenRebuilt() || !hosted.needsLog()) {
      return false;
    }
    long start = Math.max(hosted.restorableFrom(Site.NORTH), hosted.restorableFrom(Site.SOUTH));
    return start < retention.safeFrom()
        && start >= peerLog.oldestPosition()
        && !retention.absent(hosted, Site.NORTH)
        && !retention.absent(hosted, Site.SOUTH);
  }

  /** A proposal may be lost, so it counts as tried once a rebuild has followed it. */
  private boolean isUntried(StrategyRecord hosted) {
    Agreement before = asked.get(hosted.strategy());
    if (before == null || before.agreed() != hosted.agreement.agreed()) {
      asked.put(hosted.strategy(), hosted.agreement);
      return true;
    }
    return before.rebuild() == hosted.agreement.rebuild();
  }
}
