package dev.twinlane.node.lane.retention;

import dev.twinlane.io.Disk;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.log.ReplicatedLog;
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

  /** How long to wait for the slower twin's snapshot before copying the quicker one's. */
  private static final long TWIN_PATIENCE_NS = 1_000_000_000L;

  private final Site here;
  private final ReplicatedLog log;
  private final LogRetention retention;
  private final SnapshotCopies copies;
  private final int lane;

  /** By strategy, the trusted snapshot that was last asked for. */
  private final Int2ObjectHashMap<Attempt> attempts = new Int2ObjectHashMap<>();

  /**
   * By strategy, the outdated snapshot of a running twin, and since when a newer one has been
   * awaited.
   */
  private final Int2ObjectHashMap<Attempt> awaited = new Int2ObjectHashMap<>();

  private final ArrayDeque<StrategyRecord> due = new ArrayDeque<>();

  /** How much of the data disk the log leaves to the copies. */
  private long keptBytes;

  /** The size of the copies at the last {@link #review}. */
  private long reviewedBytes;

  private record Attempt(long position, long atNs) {}

  SecondCopies(
      Site here, ReplicatedLog log, LogRetention retention, SnapshotCopies copies, int lane) {
    this.log = log;
    this.here = here;
    this.retention = retention;
    this.copies = copies;
    this.lane = lane;
  }

  /**
   * Queues all strategies for another check, unless the last round is still under way. While the
   * archive is short, it keeps room for the copies that may become due, or the log would take it
   * first.
   */
  void review(LaneState state, boolean archiveIsShort) {
    if (due.isEmpty()) {
      due.addAll(state.strategies());
    }
    if (!copies.isIdle()) {
      return; // A copy on its way has taken an unknown part of the room.
    }
    long storedBytes = 0;
    long firstBytes = 0;
    long largestBytes = 0;
    for (StrategyRecord strategy : state.strategies()) {
      if (copies.position(strategy.number()) != 0) {
        storedBytes += diskBytes(strategy);
      } else if (mayLackSecond(state, strategy)) {
        firstBytes += diskBytes(strategy);
      } else {
        continue;
      }
      largestBytes = Math.max(largestBytes, diskBytes(strategy));
    }
    // New copies have used up room that was kept. One that replaces another needs room beside it.
    log.keepRoom(Math.max(0, keptBytes - Math.max(0, storedBytes - reviewedBytes)));
    keptBytes = log.keepRoom(archiveIsShort ? firstBytes + largestBytes : 0);
    reviewedBytes = storedBytes;
  }

  private static long diskBytes(StrategyRecord strategy) {
    return strategy.memoryBytes() + 2L * Disk.BLOCK_BYTES;
  }

  /** Returns whether one of the twins is absent, or has yet to take a snapshot that is needed. */
  private boolean mayLackSecond(LaneState state, StrategyRecord strategy) {
    return state.gone == null
        && strategy.needsLog()
        && (hasAbsentTwin(strategy) || lesserStart(strategy) < retention.safeFrom());
  }

  /** Returns the same, once a running twin has had its time. */
  private boolean lacksSecond(LaneState state, StrategyRecord strategy, long nowNs) {
    return mayLackSecond(state, strategy)
        && (hasAbsentTwin(strategy) || isOverdue(strategy.number(), lesserStart(strategy), nowNs));
  }

  private boolean hasAbsentTwin(StrategyRecord strategy) {
    return retention.absent(strategy, Site.NORTH) || retention.absent(strategy, Site.SOUTH);
  }

  private static long lesserStart(StrategyRecord strategy) {
    return Math.min(strategy.restorableFrom(Site.NORTH), strategy.restorableFrom(Site.SOUTH));
  }

  void poll(LaneState state, long nowNs) {
    while (copies.isIdle() && !due.isEmpty()) {
      look(state, due.remove(), nowNs);
    }
  }

  private void look(LaneState state, StrategyRecord strategy, long nowNs) {
    int number = strategy.number();
    long copy = copies.position(number);
    long lesser = lesserStart(strategy);
    if (copy != 0 && (lesser > copy || !strategy.needsLog())) {
      copies.discard(number);
      return;
    }
    long second = Math.max(lesser, copy + 1);
    boolean ownIsBetter =
        !retention.absent(strategy, here)
            && (strategy.restorableFrom(here) > lesser || retention.absent(strategy, here.other()));
    Site donor = ownIsBetter ? here : here.other();
    if (second < retention.safeFrom()
        && lacksSecond(state, strategy, nowNs)
        && diskBytes(strategy) <= keptBytes + log.dataRoomBytes() / 2
        && mayTry(number, strategy.held(donor).trusted(), nowNs)) {
      copies.fetch(number, second, Names.endpoint(Names.worker(donor, strategy.worker()), lane));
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
