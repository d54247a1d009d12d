package dev.twinlane.log.store;

import dev.twinlane.io.Disk;
import dev.twinlane.io.DiskFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The segments that make up one lane's log, oldest first. Each ends where the next begins. */
public final class Segments {
  private final String prefix;
  private final List<Segment> live = new ArrayList<>();
  private final List<Segment> overridden = new ArrayList<>();
  private final List<Former> formerLogs = new ArrayList<>();
  private long lastSerial;
  private long sealedBytes;

  /** A log that was found on the disk, though it had started again after {@code base}. */
  record Former(Segments segments, long base) {}

  /** Reads the names in a directory that start with {@code prefix}. */
  Segments(Disk disk, String prefix) throws IOException {
    this.prefix = prefix;
    List<Segment> all =
        inOrder(
            disk.list().stream()
                .filter(name -> prefix.isEmpty() || name.startsWith(prefix + "-"))
                .flatMap(name -> Segment.parse(name).stream()));
    for (Segment segment : all) {
      try (DiskFile file = disk.open(segment.name)) {
        segment.bytes = file.size();
      }
      if (segment.base && !live.isEmpty()) {
        formerLogs.add(new Former(new Segments(prefix, live), segment.first - 1));
      }
      overrideFrom(segment.base ? 0 : segment.first);
      add(segment);
    }
  }

  private Segments(String prefix, List<Segment> segments) {
    this.prefix = prefix;
    segments.forEach(this::add);
  }

  List<Former> formerLogs() {
    return formerLogs;
  }

  /** Marks what is committed, so that it is archived once a base segment has overridden it. */
  void keepThrough(long position) {
    for (int i = 0; i <= indexOf(position); i++) {
      live.get(i).keptThrough = Math.min(lastOf(i), position);
    }
  }

  /** Returns the last entries of the segments that lie wholly below a position. */
  Stream<TermEnds.End> endsBelow(long position) {
    return live.stream()
        .filter(next -> next.first <= position)
        .map(next -> new TermEnds.End(next.previousTerm, next.first - 1));
  }

  int count() {
    return live.size();
  }

  Segment get(int index) {
    return live.get(index);
  }

  /** Returns the last position of a segment, or {@code Long.MAX_VALUE} for the newest. */
  long lastOf(int index) {
    return index + 1 < live.size() ? live.get(index + 1).first - 1 : Long.MAX_VALUE;
  }

  /** Returns the index of the segment that holds a position, or -1. */
  int indexOf(long position) {
    int index = live.size() - 1;
    while (index >= 0 && live.get(index).first > position) {
      index--;
    }
    return index;
  }

  public boolean contains(Segment segment) {
    return live.contains(segment);
  }

  long bytes() {
    return live.isEmpty() ? 0 : sealedBytes + live.get(live.size() - 1).bytes;
  }

  Segment start(long first, long previousTerm) {
    overrideFrom(first);
    Segment segment = new Segment(prefix, lastSerial + 1, first, previousTerm, live.isEmpty());
    add(segment);
    return segment;
  }

  /** Sets aside the segments that start at or after a position. */
  void overrideFrom(long position) {
    while (!live.isEmpty() && live.get(live.size() - 1).first >= position) {
      overridden.add(live.remove(live.size() - 1));
      sealedBytes -= live.isEmpty() ? 0 : live.get(live.size() - 1).bytes;
    }
  }

  /**
   * Returns what was set aside, which may go once the newest segment exists durably. The oldest
   * comes first, since later ones show how much of it is committed.
   */
  List<Segment> takeOverridden() {
    List<Segment> taken = overridden.isEmpty() ? List.of() : inOrder(overridden.stream());
    overridden.clear();
    return taken;
  }

  /** Removes the oldest segment, which must not be the only one. */
  Segment removeOldest() {
    sealedBytes -= live.get(0).bytes;
    return live.remove(0);
  }

  /** Notes that a repair has written a sealed segment up to an offset. */
  public void grow(Segment segment, long bytes) {
    long more = Math.max(0, bytes - segment.bytes);
    segment.bytes += more;
    int index = live.indexOf(segment);
    sealedBytes += index >= 0 && index < live.size() - 1 ? more : 0;
  }

  private static List<Segment> inOrder(Stream<Segment> segments) {
    return segments.sorted(Comparator.comparingLong(segment -> segment.serial)).toList();
  }

  private void add(Segment segment) {
    sealedBytes = bytes();
    live.add(segment);
    lastSerial = segment.serial;
  }
}
