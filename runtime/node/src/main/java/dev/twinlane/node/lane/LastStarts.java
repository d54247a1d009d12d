package dev.twinlane.node.lane;

import dev.twinlane.io.Site;
import dev.twinlane.log.ReplicatedLog;
import dev.twinlane.node.lane.peer.PeerLog;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.node.lane.state.StrategyRecord;
import java.util.List;

/**
 * Knows from where on this site's log is the only way to rebuild a strategy. No lack of room makes
 * the site give that up. Only newer snapshots do, or an operator who retires the strategy.
 */
final class LastStarts {
  private static final long NONE = Long.MAX_VALUE;

  private final Site here;
  private final ReplicatedLog log;
  private final PeerLog peerLog;
  private final WorkerHealth seats;

  LastStarts(Site here, ReplicatedLog log, PeerLog peerLog, WorkerHealth seats) {
    this.here = here;
    this.log = log;
    this.peerLog = peerLog;
    this.seats = seats;
  }

  /** Returns the lowest position that must stay. Entries yet to be applied may need any. */
  long lowest(LaneState state, long nowNs) {
    long lowest = state.position + 1;
    List<StrategyRecord> strategies = state.strategies();
    for (int i = 0; i < strategies.size(); i++) {
      lowest = Math.min(lowest, of(state, strategies.get(i), nowNs));
    }
    return lowest;
  }

  /**
   * Returns the lowest position that must stay for one strategy. While it trades, the start of the
   * nearest replica that runs is enough. Otherwise nobody knows which worker will bring it back.
   */
  long of(LaneState state, StrategyRecord hosted, long nowNs) {
    Site near = state.gone != here && runs(hosted, here, nowNs) ? here : here.other();
    boolean sound = runs(hosted, near, nowNs) && hosted.agreement.suspended().isEmpty();
    if (!hosted.needsLog() || (hosted.current().retired() && !sound)) {
      return NONE;
    }
    boolean compared = sound && runs(hosted, near.other(), nowNs);
    long nearStart = start(state, hosted, near, compared);
    return sound && nearStart != NONE
        ? nearStart
        : Math.min(nearStart, start(state, hosted, near.other(), compared));
  }

  /**
   * A worker with no trusted snapshot that the log reaches falls back on an untrusted one. Twins
   * that are being compared soon have a newer start. Others may not for days, so their log is left
   * to the other site if that has room.
   */
  private long start(LaneState state, StrategyRecord hosted, Site site, boolean compared) {
    long trusted = hosted.restorableFrom(site);
    long start = trusted >= log.oldestPosition() ? trusted : hosted.held(site).newer() + 1;
    boolean keptThere = !compared && peerLog.takesOver(start);
    return site == state.gone || start < log.oldestPosition() || keptThere ? NONE : start;
  }

  private boolean runs(StrategyRecord hosted, Site site, long nowNs) {
    return seats.at(site, hosted.worker()).able(hosted.strategy(), nowNs);
  }
}
