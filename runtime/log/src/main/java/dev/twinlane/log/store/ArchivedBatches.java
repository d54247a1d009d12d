package dev.twinlane.log.store;

import dev.twinlane.io.DiskFile;
import dev.twinlane.log.Batch;
import java.io.IOException;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** The sound batches of one archived segment. */
final class ArchivedBatches implements Iterable<Batch> {
  private final ArchivedSegment segment;
  private final DiskFile file;
  private final SegmentScanner scanner;
  private long expected;
  private boolean damaged;

  ArchivedBatches(ArchivedSegment segment, DiskFile file, SegmentScanner scanner) {
    this.segment = segment;
    this.file = file;
    this.scanner = scanner;
  }

  /** Returns whether any pass so far has missed a position. */
  boolean damaged() {
    return damaged;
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
