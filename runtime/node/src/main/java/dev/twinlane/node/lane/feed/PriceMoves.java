package dev.twinlane.node.lane.feed;

import dev.twinlane.wire.Ticks;
import java.util.Arrays;
import org.agrona.MutableDirectBuffer;

/**
 * Swaps each price in a stream of runs for its move since the last tick of that symbol and kind,
 * which packs into far fewer bits. Each end of the stream has one, and must see every run.
 */
final class PriceMoves {
  /** Symbols that share a slot only pack less well. */
  private static final int SLOTS = 1 << 18;

  /** Added to each move, so that small ones either way lie close together. */
  private static final long MIDDLE = Ticks.MAX_PRICE / 2;

  private final long[] last = new long[SLOTS];

  /** Keeps the compiler from dropping the reads of {@link #fetch}. */
  @SuppressWarnings("unused")
  private long fetched;

  void clear() {
    Arrays.fill(last, 0);
  }

  void toMoves(MutableDirectBuffer run, int count) {
    fetch(run, count);
    for (int i = 0; i < count; i++) {
      long word = run.getLong(Ticks.at(0, i));
      run.putLong(Ticks.at(0, i), withPrice(word, word - last[slot(word)] + MIDDLE));
      last[slot(word)] = Ticks.price(word);
    }
  }

  void toPrices(MutableDirectBuffer run, int count) {
    fetch(run, count);
    for (int i = 0; i < count; i++) {
      long moved = run.getLong(Ticks.at(0, i));
      long word = withPrice(moved, moved + last[slot(moved)] - MIDDLE);
      run.putLong(Ticks.at(0, i), word);
      last[slot(word)] = Ticks.price(word);
    }
  }

  /** In a loop this short the cache misses overlap, which a witness with many streams needs. */
  private void fetch(MutableDirectBuffer run, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += last[(Ticks.symbol(run.getLong(Ticks.at(0, i))) << 2) & (SLOTS - 1)];
    }
    fetched = sum;
  }

  private static long withPrice(long firstWord, long price) {
    return (firstWord & ~Ticks.MAX_PRICE) | (price & Ticks.MAX_PRICE);
  }

  private static int slot(long firstWord) {
    return (Ticks.symbol(firstWord) << 2 | Math.min(3, Ticks.kindOrdinal(firstWord))) & (SLOTS - 1);
  }
}
