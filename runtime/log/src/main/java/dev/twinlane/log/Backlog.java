package dev.twinlane.log;

import org.agrona.collections.LongArrayQueue;

/** Counts the bytes of the batches that some position has yet to pass. */
final class Backlog {
  private final LongArrayQueue positionsAndSizes = new LongArrayQueue(-1);
  private long bytes;

  void add(long lastPosition, int size) {
    positionsAndSizes.addLong(lastPosition);
    positionsAndSizes.addLong(size);
    bytes += size;
  }

  void releaseThrough(long position) {
    while (!positionsAndSizes.isEmpty() && positionsAndSizes.peekLong() <= position) {
      positionsAndSizes.pollLong();
      bytes -= positionsAndSizes.pollLong();
    }
  }

  void clear() {
    releaseThrough(Long.MAX_VALUE);
  }

  long bytes() {
    return bytes;
  }
}
