package dev.twinlane.log.store;

import dev.twinlane.io.Background;
import dev.twinlane.io.DiskFile;
import dev.twinlane.io.Environment;
import dev.twinlane.log.Limits;
import dev.twinlane.log.ReplicatedLog;
import dev.twinlane.log.Trouble;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Takes segments out of the log. The witness deletes them, and a site archives them. */
public final class Archive {
  /** A site that returns may ask again for entries that it has, but did not know as committed. */
  private static final long SERVED_BELOW_FLOOR = 1 << 20;

  private final Environment environment;
  private final LogStore store;

  /** The only thread that touches the archive's segments. */
  private final Background background;

  private final @Nullable ArchiveKeeper keeper;
  private final ArchiveWindow window;

  Archive(Environment environment, LogStore store, @Nullable Policy policy) throws IOException {
    this.environment = environment;
    this.store = store;
    window = new ArchiveWindow(store);
    if (policy == null) {
      background = store.upkeep;
      keeper = null;
    } else {
      background = environment.bulkBackground(store.prefix + "-archive");
      keeper = new ArchiveKeeper(environment, store, policy, background);
    }
  }

  /**
   * Returns what an archive keeps free for the trail, jars, data sets and a log on the same disk.
   */
  public static long marginBytes(long totalBytes) {
    return Math.min(totalBytes / 4, 4 * DiskReserve.MAX_BYTES);
  }

  /** Returns how often to look for what an archive of so many files has lost: 1 to 30 s. */
  public static long lookIntervalNs(int files) {
    return TimeUnit.MILLISECONDS.toNanos(Math.min(30_000, 1_000 + files / 2));
  }

  /**
   * Returns whether the oldest segment lies wholly below a position, and may leave the log. What
   * the other site lacks leaves only a site that is short of room, and only for an archive that
   * takes it. The newest durable entry stays, or a crash would leave a disk that seems old.
   */
  public boolean oldestMayGo(long keepFrom) {
    Segments segments = store.segments;
    if (segments.count() < 2 || segments.lastOf(0) >= Math.min(keepFrom, store.durable())) {
      return false;
    }
    return segments.lastOf(0) <= store.shared()
        || (keeper != null
            && segments.lastOf(0) <= Math.min(store.commit(), store.durable())
            && store.bytes() > store.reserve.roomBytes() / store.limits.lanesPerDisk / 2
            && keeper.takesMore(environment.nowNs()));
  }

  boolean keepsTrimmed() {
    return keeper != null;
  }

  /** See {@link LogStore#servedFrom}. */
  long servedFrom(long floor) {
    if (keeper == null || floor + 1 >= store.first() || window.failing()) {
      return store.first();
    }
    long readable = Math.max(keeper.oldestPosition(), window.unreadable() + 1);
    return Math.min(store.first(), Math.max(readable, floor + 1 - SERVED_BELOW_FLOOR));
  }

  /** Like {@link BatchCursor#peek}, but from {@link LogStore#servedFrom} on. */
  public @Nullable BatchView peekForPeer(BatchCursor cursor) {
    long position = cursor.position();
    if (position >= store.first()) {
      return cursor.peek();
    }
    return position >= store.servedFrom() ? window.peek(position) : null;
  }

  public void removeOldest() {
    Segments segments = store.segments;
    long last = segments.lastOf(0);
    Segment segment = segments.removeOldest();
    store.forgetThrough(last, segments.get(0).previousTerm);
    if (keeper == null) {
      discard(segment);
    } else {
      handOver(segment, last, keeper);
    }
  }

  private void handOver(Segment segment, long last, ArchiveKeeper taker) {
    ArchivedSegment archived = ArchivedSegment.of(store.prefix, segment.first, last);
    taker.expect(archived);
    long nowNs = environment.nowNs();
    whenUnused(
        () ->
            store.upkeep.submit(
                () -> rename(segment, archived, nowNs), i -> i.ifPresent(taker::take)));
  }

  /** Returns the lowest position from which the trimmed and the live segments leave no gap. */
  public long oldestPosition() {
    return keeper == null ? store.first() : keeper.oldestPosition();
  }

  /** See {@link ReplicatedLog#archiveRoomBytes}. */
  public long roomBytes() {
    return keeper == null ? 0 : keeper.roomBytes();
  }

  List<Span> spansBeforeGap(long unreadable) {
    return keeper == null ? List.of() : keeper.spansBeforeGap(unreadable);
  }

  public Optional<Trouble> trouble(long nowNs) {
    return keeper == null ? Optional.empty() : keeper.trouble(nowNs);
  }

  /** See {@link ReplicatedLog#readArchiveBack}. */
  public void readBack() {
    if (keeper != null) {
      keeper.readBack(environment.nowNs());
    }
  }

  public boolean readingBack() {
    return keeper != null && keeper.readingBack();
  }

  public void poll(long nowNs) {
    if (keeper != null) {
      keeper.poll(nowNs);
    }
    if (store.floor() + 1 >= store.first()) {
      window.clear();
    }
  }

  /**
   * Reads trimmed batches from position {@code from} on. It finds none if that one is unsound, and
   * gives no list if the archive fails, which may pass.
   */
  public void fetch(long from, long last, int mostBytes, Consumer<Optional<List<byte[]>>> then) {
    whenUnused(
        () ->
            Jobs.submit(
                store.upkeep,
                () -> {},
                () -> background.submit(() -> read(from, last, mostBytes), then)));
  }

  long nowNs() {
    return environment.nowNs();
  }

  private Optional<List<byte[]>> read(long from, long last, int mostBytes) {
    List<byte[]> batches = new ArrayList<>();
    try (FileWalk walk = new FileWalk()) {
      List<LogFile> files = LogFile.archived(environment.archive(), store.prefix);
      files.addAll(LogFile.archived(store.disk, store.prefix));
      walk.start(files, from, last);
      int bytes = 0;
      BatchView batch;
      while (bytes < mostBytes && (batch = walk.next()) != null && batch.lastPosition() <= last) {
        batches.add(batch.copyTo(new byte[0], 0));
        bytes += batch.size();
      }
    } catch (IOException e) {
      // The asker raises the alarm. This site may be the only one that can trade.
      return Optional.empty();
    }
    return Optional.of(batches);
  }

  /** Deletes a segment that is no longer in the log, unless some of it has yet to be archived. */
  void discard(Segment segment) {
    if (keeper != null && segment.keptThrough > keeper.takenThrough()) {
      handOver(segment, segment.keptThrough, keeper);
    } else {
      whenUnused(() -> delete(segment.name));
    }
  }

  /** Deletes a file of the data disk. */
  void delete(String name) {
    Jobs.submit(
        store.upkeep,
        () -> {
          store.disk.delete(name);
          store.disk.sync();
        },
        () -> {});
  }

  /** Lets the writes and reads already queued finish first, since opening a file creates it. */
  private void whenUnused(Runnable then) {
    store.afterWritesAndReads(() -> {}, then);
  }

  private Optional<ArchiveIndex.Item> rename(Segment segment, ArchivedSegment archived, long nowNs)
      throws IOException {
    if (!store.disk.exists(segment.name)) {
      return Optional.empty();
    }
    try (DiskFile file = store.disk.open(segment.name)) {
      long usedBytes = Limits.blocks(Math.toIntExact(segment.bytes));
      if (file.size() > usedBytes) {
        file.truncate(usedBytes);
        file.sync();
      }
    }
    store.disk.rename(segment.name, archived.name());
    store.disk.sync();
    return Optional.of(ArchiveIndex.measure(store.disk, archived, nowNs));
  }

  /**
   * What a site does with trimmed segments.
   *
   * @param limitBytes the most that this lane's archived segments take
   */
  public record Policy(long retentionMs, long limitBytes, ReplicatedLog.Owner owner) {}
}
