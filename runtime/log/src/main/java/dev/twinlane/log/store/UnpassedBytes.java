package dev.twinlane.log.store;

import org.agrona.collections.LongArrayQueue;

/** Counts the bytes of the batches that some position has yet to pass. */
public final class UnpassedBytes {
  private final LongArrayQueue positionsAndSizes = new LongArrayQueue(-1);
  private long bytes;

  public void add(long lastPosition, int size) {
    positionsAndSizes.addLong(lastPosition);
    positionsAndSizes.addLong(size);
    bytes += size;
  }

  public void releaseThrough(long position) {
    while (!positionsAndSizes.isEmpty() && positionsAndSizes.peekLong() <= position) {
      positionsAndSizes.pollLong();
      bytes -= positionsAndSizes.pollLong();
    }
  }

  public void clear() {
    releaseThrough(Long.MAX_VALUE);
  }

  public long bytes() {
    return bytes;
  }
}
