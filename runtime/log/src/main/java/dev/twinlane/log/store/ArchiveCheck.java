package dev.twinlane.log.store;

import dev.twinlane.io.Disk;
import dev.twinlane.io.DiskFile;
import dev.twinlane.log.Batch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** One {@link ReadBackPass} after another over the segments that have left the log. */
final class ArchiveCheck {
  private final ReadBackPass pass = new ReadBackPass();
  private final List<Disk> disks;
  private final int transferBytes;
  private long readThrough;
  private long passEnd;
  private long stepAtNs;

  /** Some positions that a segment should hold, and does not. */
  record Hole(ArchivedSegment segment, Span span) {}

  /** A segment lies on one of the {@code disks}. */
  ArchiveCheck(List<Disk> disks, int transferBytes) {
    this.disks = disks;
    this.transferBytes = transferBytes;
  }

  /** What leaves the log after {@code last} is checked as it leaves. */
  void ask(long last, long nowNs) {
    if (!pass.underWay()) {
      readThrough = 0;
      passEnd = last;
    }
    pass.ask(nowNs);
  }

  boolean underWay() {
    return pass.underWay();
  }

  boolean isDue(long nowNs) {
    return pass.underWay() && nowNs >= stepAtNs;
  }

  /** Chooses the next step's segments from all that there are, which come oldest first. */
  List<ArchivedSegment> next(List<ArchiveIndex.Item> held) {
    List<ArchivedSegment> step = new ArrayList<>();
    long bytes = 0;
    for (ArchiveIndex.Item item : held) {
      ArchivedSegment segment = item.segment();
      if (segment.last() > readThrough
          && segment.first() <= passEnd
          && bytes < ReadBackPass.STEP_BYTES) {
        step.add(segment);
        bytes += item.bytes();
      }
    }
    return step;
  }

  /** Reads a step's segments. It blocks. */
  List<Hole> read(List<ArchivedSegment> segments) throws IOException {
    List<Hole> holes = new ArrayList<>();
    SegmentScanner scanner = new SegmentScanner(transferBytes);
    for (ArchivedSegment segment : segments) {
      long expected = segment.first();
      for (Disk disk : disks) {
        if (expected > segment.first() || !disk.exists(segment.name())) {
          continue;
        }
        try (DiskFile file = disk.openDirect(segment.name())) {
          for (Batch batch : new ArchivedBatches(segment, file, scanner)) {
            holes.add(new Hole(segment, new Span(expected, batch.firstPosition() - 1)));
            expected = batch.lastPosition() + 1;
          }
        } catch (IOException e) {
          // One that has just been dropped no longer counts anyway.
          if (disk.exists(segment.name())) {
            throw e;
          }
        }
      }
      holes.add(new Hole(segment, new Span(expected, segment.last())));
      holes.removeIf(hole -> hole.span().last() < hole.span().first());
    }
    return holes;
  }

  void onRead(List<ArchivedSegment> segments, long nowNs) {
    segments.forEach(segment -> readThrough = segment.last());
    pass.onStep(pass.next(), segments.size(), nowNs);
    pause(nowNs + ReadBackPass.PAUSE_NS);
  }

  void pause(long untilNs) {
    stepAtNs = untilNs;
  }
}
