package dev.twinlane.node.lane;

import dev.twinlane.io.Site;
import dev.twinlane.log.ReplicatedLog;
import dev.twinlane.node.lane.peer.PeerLog;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.node.lane.state.StrategyRecord;
import dev.twinlane.state.snapshot.SnapshotCopies;
import java.util.Arrays;
import java.util.List;

/**
 * Knows from where on this site's log is the only way to rebuild a strategy. No lack of room makes
 * the site give that up. Only newer snapshots do, or an operator who retires the strategy.
 */
final class LastStarts {
  private static final long NONE = Long.MAX_VALUE;

  /** Whose log is meant. */
  private enum Keeper {
    THIS_SITE,
    EITHER_SITE
  }

  private final Site here;
  private final ReplicatedLog log;
  private final PeerLog peerLog;
  private final WorkerHealth seats;
  private final SnapshotCopies copies;

  LastStarts(
      Site here, ReplicatedLog log, PeerLog peerLog, WorkerHealth seats, SnapshotCopies copies) {
    this.copies = copies;
    this.here = here;
    this.log = log;
    this.peerLog = peerLog;
    this.seats = seats;
  }

  /** Returns the lowest position that must stay here. */
  long lowest(LaneState state, long nowNs) {
    return Math.max(lowest(state, Keeper.THIS_SITE, nowNs), freedByPeer(state));
  }

  /**
   * Returns the position before which the other site's word frees the log, or 1. A full disk stores
   * no entries, so this site would never read of the snapshots that free it.
   */
  long freedByPeer(LaneState state) {
    return log.dataRoomBytes() > 0 ? 1 : peerLog.neededPast(state.position);
  }

  /** Returns the lowest position that must stay at one site or the other. */
  long lowestAnywhere(LaneState state, long nowNs) {
    return peerLog.known() ? lowest(state, Keeper.EITHER_SITE, nowNs) : 1;
  }

  /** Returns the lowest position that must stay here for one strategy. */
  long of(LaneState state, StrategyRecord hosted, long nowNs) {
    return of(state, hosted, Keeper.THIS_SITE, nowNs);
  }

  /** Returns whether a retired strategy runs nowhere, and no snapshot of it can be continued. */
  boolean beyondRecall(LaneState state, StrategyRecord hosted, long nowNs) {
    if (!hosted.current().retired() || !hosted.needsLog()) {
      return false;
    }
    return (peerLog.known() || state.gone == here.other())
        && Arrays.stream(Site.values())
            .allMatch(
                site ->
                    !runs(hosted, site, nowNs)
                        && start(state, hosted, site, peerLog.oldestPosition()) == NONE);
  }

  /** Entries that are yet to be applied may need any later position. */
  private long lowest(LaneState state, Keeper keeper, long nowNs) {
    long lowest = state.position + 1;
    List<StrategyRecord> strategies = state.strategies();
    for (int i = 0; i < strategies.size(); i++) {
      lowest = Math.min(lowest, of(state, strategies.get(i), keeper, nowNs));
    }
    return lowest;
  }

  /**
   * A start lies on one disk, and a replica's memory is no copy of it. So two stay: the best, and
   * the better of the twin's and this node's {@linkplain SecondCopies copy}.
   *
   * <p>Twins that are being compared soon have a newer start, so that of the nearest stays here.
   * Any other may not be renewed for days, and its log is left to the other site if that has room.
   * But only the log can settle a difference, so that stays for as long as the data disk has room.
   */
  private long of(LaneState state, StrategyRecord hosted, Keeper keeper, long nowNs) {
    Site near = state.gone != here && runs(hosted, here, nowNs) ? here : here.other();
    boolean sound = runs(hosted, near, nowNs) && hosted.agreement.settled();
    if (!hosted.needsLog() || (hosted.current().retired() && !sound)) {
      return NONE;
    }
    boolean alone = keeper == Keeper.THIS_SITE;
    long oldest = alone ? log.oldestPosition() : peerLog.oldestPosition();
    long nearStart = start(state, hosted, near, oldest);
    long farStart = start(state, hosted, near.other(), oldest);
    long copy = copies.position(hosted.strategy());
    long nearest = NONE;
    if (copy != 0 && copy + 1 >= oldest && state.gone == null) {
      // It takes the place of the lesser start.
      long best =
          nearStart == NONE || farStart == NONE
              ? Math.min(nearStart, farStart)
              : Math.max(nearStart, farStart);
      long lesser = nearStart == NONE || farStart == NONE ? 0 : Math.min(nearStart, farStart);
      nearStart = best;
      farStart = Math.max(lesser, copy + 1);
    } else if (sound && runs(hosted, near.other(), nowNs)) {
      nearest = nearStart != NONE ? nearStart : farStart;
    }
    if (alone && !(hosted.agreement.differs() && log.dataRoomBytes() > 0)) {
      nearStart = peerLog.takesOver(nearStart) ? NONE : nearStart;
      farStart = peerLog.takesOver(farStart) ? NONE : farStart;
    }
    return Math.min(nearest, Math.min(nearStart, farStart));
  }

  /** A worker with no trusted snapshot that the log reaches falls back on an untrusted one. */
  private static long start(LaneState state, StrategyRecord hosted, Site site, long oldest) {
    long trusted = hosted.restorableFrom(site);
    long start = trusted >= oldest ? trusted : hosted.held(site).newer() + 1;
    return site == state.gone || start < oldest ? NONE : start;
  }

  private boolean runs(StrategyRecord hosted, Site site, long nowNs) {
    return Presence.runs(seats, hosted, site, nowNs);
  }
}
