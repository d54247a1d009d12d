package dev.twinlane.engine;

import dev.twinlane.api.LongArray;
import dev.twinlane.api.Prefetch;

/**
 * Gathers the words that coming ticks will use, and then reads them in one tight loop. The
 * processor overlaps those reads, where the same reads made by one delivery after another would
 * each wait for main memory in turn.
 */
final class Prefetcher implements Prefetch {
  /** Few enough that the first word is still cached when its tick is delivered. */
  private static final int CAPACITY = 256;

  private final Region[] regions = new Region[CAPACITY];
  private final long[] indexes = new long[CAPACITY];
  private int count;

  /** Keeps the compiler from dropping the reads. */
  @SuppressWarnings("UnusedVariable")
  private long sum;

  @Override
  public void word(LongArray array, long index) {
    if (count < CAPACITY
        && array instanceof Region region
        && index >= 0
        && index < region.length()) {
      regions[count] = region;
      indexes[count++] = index;
    }
  }

  /** Returns whether another tick's hints would probably fit. */
  boolean hasRoom() {
    return count < CAPACITY / 2;
  }

  void fetch() {
    long total = 0;
    for (int i = 0; i < count; i++) {
      total += regions[i].get(indexes[i]);
    }
    sum = total;
    count = 0;
  }
}
