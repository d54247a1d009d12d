package dev.twinlane.log.store;

import dev.twinlane.io.Disk;
import dev.twinlane.io.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Optional;

/**
 * Finds batches that a lost file may have overridden. A segment can end in batches that never
 * committed, and only the name of the next one says so. If that is lost, they look like the log.
 *
 * <p>A lost file leaves a gap in the serials. Before such a gap, a batch counts only if a later one
 * in its file names it as committed, or has the term that the next segment follows: a leader wrote
 * both, so both are in its log.
 */
final class LostSegments {
  private LostSegments() {}

  /** Returns where the batches of a segment start that nothing shows to be in the log. */
  static Optional<Segment.Spot> firstDoubtful(Disk disk, Segments segments, int index)
      throws IOException {
    Segment segment = segments.get(index);
    if (index + 1 == segments.count() || segments.get(index + 1).serial == segment.serial + 1) {
      return Optional.empty();
    }
    long endTerm = segments.get(index + 1).previousTerm;
    ArrayDeque<Segment.Spot> doubtful = new ArrayDeque<>();
    SegmentScanner scanner = new SegmentScanner(History.readBytesFor(segment.bytes));
    scanner.start(segment.spotBefore(0), segments.lastOf(index));
    try (DiskFile file = disk.openDirect(segment.name)) {
      for (BatchView batch = scanner.next(file); batch != null; batch = scanner.next(file)) {
        doubtful.add(new Segment.Spot(batch.firstPosition(), scanner.offset() - batch.size()));
        long proven = batch.term() == endTerm ? batch.lastPosition() : batch.commit();
        while (!doubtful.isEmpty() && doubtful.getFirst().position() <= proven) {
          doubtful.removeFirst();
        }
      }
    }
    return Optional.ofNullable(doubtful.peekFirst());
  }

  /** Cuts such batches off, so that every reader meets plain damage, which a peer repairs. */
  static void cutDoubtful(Disk disk, Segments segments) throws IOException {
    for (int i = 0; i < segments.count(); i++) {
      Optional<Segment.Spot> doubtful = firstDoubtful(disk, segments, i);
      if (doubtful.isPresent()) {
        long offset = doubtful.get().offset();
        int padding = (int) (-offset & (Disk.BLOCK_BYTES - 1));
        try (DiskFile file = disk.open(segments.get(i).name)) {
          file.write(offset, ByteBuffer.allocate(padding));
          file.truncate(offset + padding);
          file.sync();
        }
      }
    }
  }
}
