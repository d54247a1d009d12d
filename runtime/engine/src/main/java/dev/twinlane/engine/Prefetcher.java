package dev.twinlane.engine;

import dev.twinlane.api.LongArray;
import dev.twinlane.api.Prefetch;
import dev.twinlane.state.PrefetchList;

/**
 * Gathers the words that coming ticks will use, and then reads them in one tight loop. The
 * processor overlaps those reads, where the same reads made by one delivery after another would
 * each wait for main memory in turn.
 */
public final class Prefetcher extends PrefetchList implements Prefetch {
  /** Few enough that the first word is still cached when its tick is delivered. */
  private static final int CAPACITY = 512;

  public Prefetcher() {
    super(CAPACITY);
  }

  @Override
  public void word(LongArray array, long index) {
    if (array instanceof StateArray state) {
      state.touch(index, this);
    }
  }

  /** Returns whether another tick's hints would probably fit. */
  public boolean hasRoom() {
    return count() < CAPACITY / 4;
  }
}
