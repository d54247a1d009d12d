package dev.twinlane.node.lane;

import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.log.ReplicatedLog;
import dev.twinlane.node.lane.peer.PeerLog;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.node.lane.state.StrategyRecord;
import dev.twinlane.state.snapshot.SnapshotCopies;
import java.util.ArrayDeque;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Stands in for the disk of a twin that is absent or takes no snapshots. When the log from that
 * twin's snapshot is about to be dropped, this node copies the other replica's snapshot, so that no
 * strategy's state lies on one disk.
 */
final class SecondCopies {
  private static final long RETRY_NS = 1_000_000_000L;

  /** Both twins are asked for a snapshot when room is short, and one is always done first. */
  private static final long TWIN_PATIENCE_NS = 1_000_000_000L;

  private final ReplicatedLog log;
  private final PeerLog peerLog;
  private final LogRetention retention;
  private final SnapshotCopies copies;
  private final int lane;

  /** By strategy, the trusted snapshot that was last asked for. */
  private final Int2ObjectHashMap<Attempt> attempts = new Int2ObjectHashMap<>();

  /** By strategy, the start of a running twin, and since when that has had to be renewed. */
  private final Int2ObjectHashMap<Attempt> awaited = new Int2ObjectHashMap<>();

  private final ArrayDeque<StrategyRecord> due = new ArrayDeque<>();

  private record Attempt(long position, long atNs) {}

  SecondCopies(
      ReplicatedLog log, PeerLog peerLog, LogRetention retention, SnapshotCopies copies, int lane) {
    this.log = log;
    this.peerLog = peerLog;
    this.retention = retention;
    this.copies = copies;
    this.lane = lane;
  }

  /** Has all strategies looked at again, unless the last round is still under way. */
  void review(LaneState state) {
    if (due.isEmpty()) {
      due.addAll(state.strategies());
    }
  }

  void poll(LaneState state, long nowNs) {
    while (copies.isIdle() && !due.isEmpty()) {
      look(state, due.remove(), nowNs);
    }
  }

  private void look(LaneState state, StrategyRecord hosted, long nowNs) {
    int strategy = hosted.strategy();
    long copy = copies.position(strategy);
    Site best =
        hosted.restorableFrom(Site.NORTH) >= hosted.restorableFrom(Site.SOUTH)
            ? Site.NORTH
            : Site.SOUTH;
    long lesser = hosted.restorableFrom(best.other());
    if (copy != 0 && (lesser > copy || !hosted.needsLog())) {
      copies.discard(strategy);
      return;
    }
    boolean fits = hosted.memoryBytes() < log.dataRoomBytes() / 2;
    if (fits && copies.isWaiting(strategy)) {
      copies.store(strategy);
      return;
    }
    long second = Math.max(lesser, copy + 1);
    if (state.gone == null
        && hosted.restorableFrom(best) > second
        && second < retention.safeFrom()
        && !peerLog.takesOver(second)
        && (retention.absent(hosted, best.other()) || isOverdue(strategy, lesser, nowNs))
        && !retention.absent(hosted, best)
        && (fits || copies.couldWait(hosted.memoryBytes()))
        && mayTry(strategy, hosted.held(best).trusted(), nowNs)) {
      copies.fetch(strategy, Names.endpoint(Names.worker(best, hosted.worker()), lane), fits);
    }
  }

  private boolean isOverdue(int strategy, long start, long nowNs) {
    Attempt first = awaited.get(strategy);
    if (first == null || first.position != start) {
      awaited.put(strategy, new Attempt(start, nowNs));
      return false;
    }
    return nowNs - first.atNs >= TWIN_PATIENCE_NS;
  }

  private boolean mayTry(int strategy, long position, long nowNs) {
    Attempt last = attempts.get(strategy);
    boolean may = last == null || last.position != position || nowNs - last.atNs >= RETRY_NS;
    if (may) {
      attempts.put(strategy, new Attempt(position, nowNs));
    }
    return may;
  }
}
