package dev.twinlane.log.store;

import dev.twinlane.io.Disk;
import dev.twinlane.io.DiskFile;
import dev.twinlane.log.ReplicatedLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds the sound batches of a file, in rising order of position, and passes over everything else.
 * Callers see damage as missing positions. It blocks, and one thread uses it at a time.
 */
final class SegmentScanner {
  final int readBytes;

  private final BatchView batch = new BatchView();
  private @Nullable ByteBuffer blocks;
  private byte[] window = new byte[0];
  private long windowOffset;
  private int at;
  private int end;
  private boolean exhausted;
  private long lowest;
  private long highest;

  SegmentScanner(int readBytes) {
    this.readBytes = readBytes;
  }

  /** Starts at a spot. Batches beyond {@code last} were overridden or are not wanted. */
  void start(Segment.Spot spot, long last) {
    windowOffset = spot.offset() & -Disk.BLOCK_BYTES;
    at = (int) (spot.offset() - windowOffset);
    end = 0;
    exhausted = false;
    lowest = spot.position();
    highest = last;
  }

  /** Returns the next sound batch of a file opened for direct access, or null at the end. */
  @Nullable BatchView next(DiskFile file) throws IOException {
    return next(file, Long.MAX_VALUE);
  }

  /** Like {@link #next}, but gives up where no batch starts within the length of the longest. */
  @Nullable BatchView nextNearby(DiskFile file) throws IOException {
    return next(file, offset() + BatchView.HEADER_BYTES + ReplicatedLog.MAX_PAYLOAD_BYTES + 1);
  }

  /** Like {@link #next}, but does not search the unwritten rest of a segment. */
  @Nullable BatchView nextAdjacent(DiskFile file) throws IOException {
    return next(file, offset() + Disk.BLOCK_BYTES + 1);
  }

  /** Starts shortly before the batch that holds a position, which it finds by bisection. */
  void seek(DiskFile file, long position, long first, long last) throws IOException {
    long low = 0;
    long high = position > first ? file.size() : 0;
    while (high - low > 2L * readBytes) {
      long middle = (low + high) / 2;
      start(new Segment.Spot(first, middle), last);
      BatchView found = nextNearby(file);
      if (found != null && found.firstPosition() <= position) {
        low = offset() - found.size();
      } else {
        high = middle;
      }
    }
    start(new Segment.Spot(first, low), last);
  }

  private @Nullable BatchView next(DiskFile file, long giveUpAt) throws IOException {
    while (lowest <= highest && offset() < giveUpAt && fill(file, BatchView.HEADER_BYTES)) {
      if (!batch.wrap(window, at).plausible()) {
        at += batch.searchStep();
      } else if (batch.firstPosition() < lowest
          || !fill(file, batch.size())
          || !batch.wrap(window, at).checksumHolds()) {
        at++;
      } else if (batch.lastPosition() > highest) {
        return null;
      } else {
        at += batch.size();
        lowest = batch.lastPosition() + 1;
        return batch;
      }
    }
    return null;
  }

  /** Returns the file offset after the batch just returned. */
  long offset() {
    return windowOffset + at;
  }

  private boolean fill(DiskFile file, int bytes) throws IOException {
    while (end - at < bytes && !exhausted) {
      int consumed = Math.min(at, end);
      System.arraycopy(window, consumed, window, 0, end - consumed);
      windowOffset += consumed;
      at -= consumed;
      end -= consumed;
      if (window.length < end + readBytes) {
        window = Arrays.copyOf(window, end + 2 * readBytes);
      }
      if (blocks == null) {
        blocks = Disk.alignedBuffer(readBytes);
      }
      int read = Math.max(0, file.read(windowOffset + end, blocks.clear()));
      blocks.get(0, window, end, read);
      end += read;
      exhausted = read < readBytes;
    }
    return end - at >= bytes;
  }
}
