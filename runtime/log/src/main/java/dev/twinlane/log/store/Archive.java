package dev.twinlane.log.store;

import dev.twinlane.io.Background;
import dev.twinlane.io.Disk;
import dev.twinlane.io.DiskFile;
import dev.twinlane.io.Environment;
import dev.twinlane.log.Batch;
import dev.twinlane.log.Limits;
import dev.twinlane.log.ReplicatedLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Takes segments out of the log: a site's go to the archive and later expire. */
public final class Archive {
  private static final long MAX_CHECK_INTERVAL_MS = 60_000;

  final Background background;

  private final Environment environment;
  private final LogStore store;
  private final @Nullable Policy policy;
  private long checkAtNs;
  private boolean checking;

  Archive(Environment environment, LogStore store, @Nullable Policy policy) throws IOException {
    this.environment = environment;
    this.store = store;
    this.policy = policy;
    this.background = environment.background(store.prefix + "-archive");
    for (ArchivedSegment unmoved : ArchivedSegment.list(store.disk)) {
      store.disk.moveTo(unmoved.name(), environment.archive());
    }
  }

  /**
   * Returns whether the oldest segment lies wholly below a position, and not past the floor: what
   * the other site still lacks may have no other copy once the witness has to skip it.
   */
  public boolean oldestMayGo(long keepFrom) {
    Segments segments = store.segments;
    return segments.count() > 1 && segments.lastOf(0) < Math.min(keepFrom, store.floor() + 1);
  }

  public void removeOldest() {
    Segments segments = store.segments;
    long last = segments.lastOf(0);
    Segment segment = segments.removeOldest();
    store.forgetThrough(last, segments.get(0).previousTerm);
    if (policy == null) {
      discard(segment);
    } else {
      whenUnused(() -> move(segment, last), () -> {});
    }
  }

  /** Reads archived batches from position {@code from} on. It finds none if that one is unsound. */
  public void fetch(long from, long last, Consumer<List<byte[]>> then) {
    List<byte[]> batches = new ArrayList<>();
    whenUnused(() -> read(from, last, batches), () -> then.accept(batches));
  }

  private void read(long from, long last, List<byte[]> into) {
    try (FileWalk walk = new FileWalk()) {
      walk.start(LogFile.list(environment.archive(), store.prefix), from, last);
      int bytes = 0;
      BatchView batch;
      while (bytes < store.limits.chunkBytes
          && (batch = walk.next()) != null
          && batch.lastPosition() <= last) {
        into.add(batch.copyTo(new byte[0], 0));
        bytes += batch.size();
      }
    } catch (IOException e) {
      // The asker raises the alarm. This site may be the only one that can trade.
      into.clear();
    }
  }

  void discard(Segment segment) {
    whenUnused(
        () -> {
          store.disk.delete(segment.name);
          store.disk.sync();
        },
        () -> {});
  }

  /** Lets the writes and reads already queued finish first, since opening a file creates it. */
  private void whenUnused(Jobs.Action action, Runnable then) {
    Runnable act = () -> Jobs.submit(background, action, then);
    store.writer.submit(() -> {}, () -> Jobs.submit(store.reads, () -> {}, act));
  }

  private void move(Segment segment, long last) throws IOException {
    if (store.disk.exists(segment.name)) {
      try (DiskFile file = store.disk.open(segment.name)) {
        long usedBytes = Limits.blocks(Math.toIntExact(segment.bytes));
        if (file.size() > usedBytes) {
          file.truncate(usedBytes);
          file.sync();
        }
      }
      String name = ArchivedSegment.name(store.prefix, segment.first, last);
      store.disk.rename(segment.name, name);
      store.disk.sync();
      store.disk.moveTo(name, environment.archive());
    }
  }

  public void poll(long nowNs) {
    Policy rules = policy;
    if (rules == null || checking || nowNs < checkAtNs) {
      return;
    }
    checking = true;
    long intervalMs = Math.min(rules.retentionMs() / 4, MAX_CHECK_INTERVAL_MS);
    long expiredBeforeMs = environment.wallClockMs() - rules.retentionMs();
    background.submit(
        () -> expireOldest(rules.owner(), expiredBeforeMs),
        expiry -> {
          checking = false;
          if (expiry.equals(Expiry.NONE_DUE)) {
            checkAtNs = nowNs + Math.max(store.limits.timeoutNs, intervalMs * 1_000_000);
            return;
          }
          rules.owner().onExpired(expiry.through);
          if (expiry.damaged) {
            environment.alarm(
                store.prefix
                    + ": an expired segment was damaged; the other site's copy has the rest");
          }
        });
  }

  private Expiry expireOldest(ReplicatedLog.Owner owner, long expiredBeforeMs) throws IOException {
    Disk archive = environment.archive();
    List<ArchivedSegment> archived = ArchivedSegment.list(archive);
    if (archived.isEmpty() || archive.modifiedMs(archived.get(0).name()) >= expiredBeforeMs) {
      return Expiry.NONE_DUE;
    }
    ArchivedSegment oldest = archived.get(0);
    Contents contents;
    try (DiskFile file = archive.openDirect(oldest.name())) {
      contents = new Contents(oldest, file, new SegmentScanner(store.limits.transferBytes));
      owner.beforeExpiry(oldest.first(), oldest.last(), contents);
    }
    archive.delete(oldest.name());
    archive.sync();
    return new Expiry(oldest.last(), contents.damaged);
  }

  /** What a site does with trimmed segments. */
  public record Policy(long retentionMs, ReplicatedLog.Owner owner) {}

  private record Expiry(long through, boolean damaged) {
    static final Expiry NONE_DUE = new Expiry(0, false);
  }

  /** The sound batches of one archived segment. */
  private static final class Contents implements Iterable<Batch> {
    private final ArchivedSegment segment;
    private final DiskFile file;
    private final SegmentScanner scanner;
    private long expected;
    private boolean damaged;

    Contents(ArchivedSegment segment, DiskFile file, SegmentScanner scanner) {
      this.segment = segment;
      this.file = file;
      this.scanner = scanner;
    }

    @Override
    public Iterator<Batch> iterator() {
      expected = segment.first();
      scanner.start(new Segment.Spot(expected, 0), segment.last());
      return new BatchIterator() {
        @Override
        @Nullable Batch read() throws IOException {
          BatchView batch = scanner.next(file);
          damaged |= expected != (batch == null ? segment.last() + 1 : batch.firstPosition());
          expected = batch == null ? expected : batch.lastPosition() + 1;
          return batch;
        }
      };
    }
  }
}
