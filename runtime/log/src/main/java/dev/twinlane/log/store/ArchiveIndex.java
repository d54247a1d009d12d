package dev.twinlane.log.store;

import dev.twinlane.io.Disk;
import dev.twinlane.io.DiskFile;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The segments in a lane's archive, oldest first, with their sizes and ages.
 *
 * <p>Ages run on the monotonic clock. The wall clock only dates the files of an earlier life, and
 * there no step from one file's time to the next, or to the present, counts for more than an eighth
 * of the retention. So a jump of any size, either way, shifts ages by that much at most.
 */
final class ArchiveIndex {
  private static final int LONGEST_STEP_SHARE = 8;

  /** A segment, and the monotonic time from which its age counts. */
  record Item(ArchivedSegment segment, long bytes, long sinceNs) {}

  private final ArrayDeque<Item> items = new ArrayDeque<>();
  private long bytes;
  private long lostThrough;
  private int files;

  /** Reads the directory into a new index. It blocks, and this one must not change meanwhile. */
  ArchiveIndex reread(Disk archive, long retentionMs, long wallClockMs, long nowNs)
      throws IOException {
    Map<ArchivedSegment, Item> known = new HashMap<>();
    items.forEach(item -> known.put(item.segment, item));
    ArchiveIndex fresh = new ArchiveIndex();
    List<String> names = archive.list();
    fresh.files = names.size();
    List<ArchivedSegment> found = ArchivedSegment.among(names);
    long laterMs = wallClockMs;
    long ageMs = 0;
    for (int i = found.size() - 1; i >= 0; i--) {
      ArchivedSegment segment = found.get(i);
      Item item = known.remove(segment);
      if (item == null) {
        long writtenMs = archive.modifiedMs(segment.name());
        ageMs += Math.max(0, Math.min(laterMs - writtenMs, retentionMs / LONGEST_STEP_SHARE));
        laterMs = writtenMs;
        item = measure(archive, segment, nowNs - TimeUnit.MILLISECONDS.toNanos(ageMs));
      }
      fresh.items.addFirst(item);
      fresh.bytes += item.bytes;
    }
    fresh.lostThrough = known.keySet().stream().mapToLong(ArchivedSegment::last).max().orElse(0);
    return fresh;
  }

  static Item measure(Disk disk, ArchivedSegment segment, long sinceNs) throws IOException {
    try (DiskFile file = disk.open(segment.name())) {
      return new Item(segment, file.size(), sinceNs);
    }
  }

  /** Returns the last position of the files that had vanished when this index was read, or 0. */
  long lostThrough() {
    return lostThrough;
  }

  Stream<Item> items() {
    return items.stream();
  }

  List<ArchivedSegment> segments() {
    return items().map(Item::segment).toList();
  }

  long bytes() {
    return bytes;
  }

  /** Returns how many files of any kind the directory had when it was read. */
  int files() {
    return files;
  }

  @Nullable Item oldest() {
    return items.peekFirst();
  }

  void add(Item item) {
    items.add(item);
    bytes += item.bytes;
  }

  void removeOldest() {
    bytes -= items.remove().bytes;
  }
}
