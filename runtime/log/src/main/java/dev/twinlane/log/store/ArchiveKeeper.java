package dev.twinlane.log.store;

import dev.twinlane.io.Background;
import dev.twinlane.io.Disk;
import dev.twinlane.io.DiskFile;
import dev.twinlane.io.Environment;
import dev.twinlane.log.Trouble;
import dev.twinlane.log.store.ArchiveIndex.Item;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Moves a site's trimmed segments to the archive and expires them there, one job at a time. No
 * failure of the archive stops the node.
 *
 * <p>A segment expires at the end of the retention, or sooner if the archive would pass its limit
 * or run short of room. Segments that the archive cannot take wait on the data disk, and are
 * dropped once they take more room than the log has left. Before a segment goes in either way, the
 * owner saves its audit trail.
 *
 * <p>A segment never goes if the owner cannot replace it or the other site lacks it. The data disk
 * runs low instead.
 */
final class ArchiveKeeper {
  private static final long MEASURE_INTERVAL_NS = 250_000_000;
  private static final long RETRY_NS = 500_000_000;
  private static final long PATIENCE_NS = 5_000_000_000L;

  /** How long a loss of history is shown as a trouble. */
  private static final long SHOWN_NS = TimeUnit.HOURS.toNanos(1);

  private static final Comparator<Item> OLDEST_FIRST =
      Comparator.comparingLong(item -> item.segment().first());

  private final Environment environment;
  private final LogStore store;
  private final Archive.Policy policy;
  private final Background background;
  private final Disk archive;
  private final SegmentDropper dropper;
  private final ArchiveCheck check;
  private final Queue<Item> waiting = new PriorityQueue<>(OLDEST_FIRST);
  private final ArchivedSpans spans = new ArchivedSpans();
  private ArchiveIndex index = new ArchiveIndex();
  private Disk.Space space = new Disk.Space(0, 0);

  private long waitingBytes;
  private boolean busy;
  private boolean indexed;

  /** How often a read-back has been asked for, and how many of those a listing has followed. */
  private long asks;

  private long listedAsks;
  private long rereadAtNs;
  private long measureAtNs;
  private long expireAtNs;
  private long moveAtNs;
  private String failure = "";
  private String loss = "";
  private long lossShownUntilNs;

  ArchiveKeeper(
      Environment environment, LogStore store, Archive.Policy policy, Background background)
      throws IOException {
    this.environment = environment;
    this.store = store;
    this.policy = policy;
    this.background = background;
    this.archive = environment.archive();
    dropper = new SegmentDropper(environment, store, policy.owner());
    check = new ArchiveCheck(List.of(archive, store.disk.readOnly()), store.limits.transferBytes);
    try {
      spans.onListed(ArchivedSegment.list(archive));
    } catch (IOException away) {
      // The first job fails likewise, and says so.
    }
    for (ArchivedSegment unmoved : ArchivedSegment.list(store.disk)) {
      expect(unmoved);
      take(ArchiveIndex.measure(store.disk, unmoved, environment.nowNs()));
    }
  }

  /** Learns of a segment as it leaves the log. */
  void expect(ArchivedSegment segment) {
    spans.add(segment);
  }

  /** Takes a segment that lies on the data disk under its archived name. */
  void take(Item item) {
    waiting.add(item);
    waitingBytes += item.bytes();
  }

  /** Returns the last position that is known to have left the log, or 0. */
  long takenThrough() {
    return spans.last();
  }

  long oldestPosition() {
    return spans.oldestPosition(store.first());
  }

  /** Returns whether a segment that left the log now would soon leave the data disk too. */
  boolean takesMore(long nowNs) {
    return waiting.isEmpty() || !stuck(nowNs);
  }

  /** Returns what is archived after {@code unreadable} and before the last gap, oldest first. */
  List<Span> spansBeforeGap(long unreadable) {
    return spans.beforeGap(unreadable, store.first());
  }

  long roomBytes() {
    if (2 * waitingBytes > store.reserve.roomBytes() && stuck(environment.nowNs())) {
      return -1;
    } else if (!failure.isEmpty()) {
      return 0;
    }
    long onDisk = (space.freeBytes() - marginBytes()) / store.limits.lanesPerDisk;
    return Math.max(0, Math.min(onDisk, policy.limitBytes() - index.bytes()) - waitingBytes);
  }

  Optional<Trouble> trouble(long nowNs) {
    long leftBytes = space.freeBytes() - marginBytes();
    boolean filling =
        indexed
            && leftBytes / store.limits.lanesPerDisk < index.bytes() / 2
            && leftBytes / store.limits.lanesPerDisk < policy.limitBytes() - index.bytes();
    if (!failure.isEmpty()) {
      return Optional.of(Trouble.of(Trouble.Kind.ARCHIVE_FULL, failure));
    } else if (nowNs < lossShownUntilNs) {
      boolean mended = !filling && roomBytes() >= 0;
      return Optional.of(
          mended
              ? Trouble.of(Trouble.Kind.ARCHIVE_WAS_FULL, loss + "; the archive has room again")
              : Trouble.of(Trouble.Kind.ARCHIVE_FULL, loss));
    } else if (filling) {
      String left = Math.max(0, leftBytes >> 20) + " MB";
      return Optional.of(
          Trouble.of(
              Trouble.Kind.ARCHIVE_FILLING,
              "its archive has room for " + left + " more; after that the oldest log goes early"));
    }
    return Optional.empty();
  }

  /**
   * Asks for the archive to be read back. A recent pass may count instead, but the directory is
   * always listed again.
   */
  void readBack(long nowNs) {
    asks++;
    rereadAtNs = nowNs;
    check.ask(spans.last(), nowNs);
  }

  boolean readingBack() {
    return listedAsks < asks || check.underWay();
  }

  void poll(long nowNs) {
    if (!busy) {
      startJob(nowNs);
    }
    if (crowdsDataDisk(nowNs) && mayGo(waiting.element())) {
      Item item = waiting.element();
      dropper.offer(item.segment(), () -> drop(item));
    }
  }

  private boolean crowdsDataDisk(long nowNs) {
    return waitingBytes > store.reserve.roomBytes() && stuck(nowNs);
  }

  /** Returns whether the archive fails, or a segment has waited for longer than a move takes. */
  private boolean stuck(long nowNs) {
    return !failure.isEmpty() || nowNs - waiting.element().sinceNs() > PATIENCE_NS;
  }

  private boolean mayGo(Item item) {
    return item.segment().last() <= store.shared()
        && item.segment().last() < policy.owner().irreplaceableFrom();
  }

  private void startJob(long nowNs) {
    Item oldest = index.oldest();
    Item next = waiting.peek();
    boolean shortOfRoom = shortOfRoom();
    boolean crowded = crowded();
    if (nowNs >= rereadAtNs) {
      reread(nowNs);
    } else if (oldest != null
        && nowNs >= expireAtNs
        && ((crowded && mayGo(oldest)) || due(oldest, nowNs))) {
      expire(oldest, shortOfRoom && !due(oldest, nowNs));
    } else if (next != null
        && indexed
        && !dropper.busy()
        && nowNs >= moveAtNs
        && (oldest == null || (mayGo(oldest) ? !shortOfRoom : !crowded))) {
      move(next);
    } else if (indexed && check.isDue(nowNs)) {
      readNextBack();
    } else if (indexed && nowNs >= measureAtNs) {
      run(() -> true, outcome -> {});
    }
  }

  /**
   * A lane with nothing to archive uses a lower margin, or a busy lane would push out all its
   * history.
   */
  private boolean shortOfRoom() {
    return space.freeBytes()
        < (waiting.isEmpty() ? marginBytes() / 4 * 3 : marginBytes() + nextBytes());
  }

  private boolean crowded() {
    return shortOfRoom() || index.bytes() + nextBytes() > policy.limitBytes();
  }

  private long nextBytes() {
    return waiting.isEmpty() ? 0 : waiting.element().bytes();
  }

  private boolean due(Item item, long nowNs) {
    return TimeUnit.NANOSECONDS.toMillis(nowNs - item.sinceNs()) >= policy.retentionMs()
        && item.segment().last() <= store.shared()
        && item.segment().last() < policy.owner().neededFrom();
  }

  private long marginBytes() {
    return Archive.marginBytes(space.totalBytes());
  }

  private void reread(long nowNs) {
    ArchiveIndex old = index;
    long asked = asks;
    long wallClockMs = environment.wallClockMs();
    long intervalNs =
        Math.min(
            TimeUnit.MILLISECONDS.toNanos(policy.retentionMs() / 4),
            Archive.lookIntervalNs(old.files()));
    rereadAtNs = nowNs + Math.max(RETRY_NS, intervalNs);
    run(
        () -> old.reread(archive, policy.retentionMs(), wallClockMs, nowNs),
        fresh -> {
          if (fresh != null) {
            index = fresh;
            indexed = true;
            listedAsks = asked;
            if (!spans.isListed()) {
              spans.onListed(fresh.segments());
            }
            if (fresh.lostThrough() > spans.lostThrough()) {
              environment.alarm(
                  "%s: archived log up to position %s has vanished"
                      .formatted(store.prefix, fresh.lostThrough()));
            }
            spans.lose(fresh.lostThrough());
          } else {
            rereadAtNs = nowNs + RETRY_NS;
          }
        });
  }

  private void readNextBack() {
    List<ArchivedSegment> segments =
        check.next(Stream.concat(index.items(), waiting.stream()).sorted(OLDEST_FIRST).toList());
    run(
        () -> check.read(segments),
        holes -> {
          if (holes == null) {
            check.pause(environment.nowNs() + RETRY_NS);
          } else {
            holes.forEach(this::cutOut);
            check.onRead(segments, environment.nowNs());
          }
        });
  }

  /** Stops counting on some positions, so that what depends on them comes from the other site. */
  private void cutOut(ArchiveCheck.Hole hole) {
    Span lost = hole.span();
    if (!spans.overlap(lost)) {
      return;
    }
    environment.alarm(
        "%s lacks positions %s to %s; the other site's copy may have them"
            .formatted(hole.segment().name(), lost.first(), lost.last()));
    spans.cutOut(lost);
  }

  private void move(Item item) {
    waitingBytes -= waiting.remove().bytes();
    run(
        () -> {
          if (!archive.exists(item.segment().name())
              && archive.space().freeBytes() < item.bytes()) {
            throw new IOException("it has no room for " + item.segment().name());
          }
          store.disk.moveTo(item.segment().name(), archive);
          return true;
        },
        moved -> {
          if (moved != null) {
            index.add(new Item(item.segment(), item.bytes(), environment.nowNs()));
            failure = "";
          } else {
            take(item);
            moveAtNs = environment.nowNs() + RETRY_NS;
          }
        });
  }

  /**
   * Saves a segment's trail and then deletes it. Readers can use the segment until the saving has
   * succeeded.
   */
  private void expire(Item item, boolean early) {
    // If segments are piling up, this one goes even when its trail cannot be archived. Otherwise
    // newer segments would be dropped, which replicas are more likely to need.
    boolean urgent = early && 2 * waitingBytes >= store.reserve.roomBytes();
    run(
        () -> save(item.segment(), urgent),
        damaged -> {
          if (damaged == null) {
            expireAtNs = environment.nowNs() + RETRY_NS;
          } else if ((crowded() && mayGo(item)) || due(item, environment.nowNs())) {
            delete(item.segment(), early, damaged);
          }
        });
  }

  /** Returns whether the segment is damaged. */
  private boolean save(ArchivedSegment segment, boolean urgent) throws IOException {
    if (!archive.exists(segment.name())) {
      return false;
    }
    try (DiskFile file = archive.openDirect(segment.name())) {
      var scanner = new SegmentScanner(store.limits.transferBytes);
      ArchivedBatches batches = new ArchivedBatches(segment, file, scanner);
      try {
        policy.owner().beforeExpiry(segment.first(), segment.last(), batches);
      } catch (IOException e) {
        if (!urgent) {
          throw e;
        }
        policy.owner().beforeDrop(segment.first(), segment.last(), batches, true);
      }
      return batches.damaged();
    }
  }

  private void delete(ArchivedSegment segment, boolean early, boolean damaged) {
    spans.setDeletingThrough(segment.last());
    run(
        () -> {
          archive.delete(segment.name());
          return true;
        },
        deleted -> {
          spans.setDeletingThrough(0);
          if (deleted == null) {
            expireAtNs = environment.nowNs() + RETRY_NS;
            return;
          }
          spans.lose(segment.last());
          index.removeOldest();
          policy.owner().onExpired(segment.last());
          if (damaged) {
            environment.alarm(
                segment.name()
                    + " was damaged when it expired; the other site's copy has the rest");
          }
          if (early) {
            showLoss(
                "its archive is full: the log up to position " + segment.last() + " went early");
          }
          run(this::syncArchive, synced -> {});
        });
  }

  private boolean syncArchive() throws IOException {
    archive.sync();
    return true;
  }

  private void drop(Item item) {
    if (!mayGo(item) || !waiting.remove(item)) {
      return;
    }
    waitingBytes -= item.bytes();
    spans.lose(item.segment().last());
    store.archive.delete(item.segment().name());
    showLoss(
        item.segment().name() + " was dropped: neither the archive nor the data disk had room");
  }

  private void showLoss(String text) {
    if (environment.nowNs() >= lossShownUntilNs) {
      environment.alarm(store.prefix + ": " + text);
    }
    loss = text;
    lossShownUntilNs = environment.nowNs() + SHOWN_NS;
  }

  /** Runs a job and then measures the archive. {@code then} gets null if the job failed. */
  private <T> void run(Background.Work<T> work, Then<T> then) {
    busy = true;
    Disk.Space before = space;
    background.submit(
        () -> attempt(work, before),
        outcome -> {
          busy = false;
          space = outcome.space;
          measureAtNs = environment.nowNs() + MEASURE_INTERVAL_NS;
          if (!outcome.failure.isEmpty()) {
            if (failure.isEmpty()) {
              environment.alarm(store.prefix + ": " + outcome.failure);
            }
            failure = outcome.failure;
          } else if (waiting.isEmpty() && environment.nowNs() > expireAtNs + RETRY_NS) {
            failure = "";
          }
          then.accept(outcome.result);
        });
  }

  private <T> Outcome<T> attempt(Background.Work<T> work, Disk.Space before) {
    T result = null;
    String problem = "";
    Disk.Space after = before;
    try {
      try {
        result = work.call();
      } finally {
        after = archive.space();
      }
    } catch (IOException | RuntimeException e) {
      problem = "its archive fails: " + e.getMessage();
    }
    return new Outcome<>(result, problem, after);
  }

  private interface Then<T> {
    void accept(@Nullable T result);
  }

  private record Outcome<T>(@Nullable T result, String failure, Disk.Space space) {}
}
