package dev.twinlane.feed.book;

import java.util.Arrays;

/**
 * All ladders, by number: each book's bids, and then its asks. Their best levels lie together in
 * one small array, so a change at the top of a quiet symbol seldom misses the cache.
 */
final class Ladders {
  private static final int WIDTH = 2;
  private static final int SIZE = 1;

  /** Set in a price's word if the {@link Ladder} may have further levels. */
  private static final long DEEP = Long.MIN_VALUE;

  private Ladder[] all = new Ladder[2];

  /** For each ladder its best price and the size there, or zeros. */
  private long[] best = new long[WIDTH * all.length];

  private int count;

  Ladder get(int ladder) {
    return all[ladder];
  }

  Ladder add(int symbol) {
    if (count == all.length) {
      all = Arrays.copyOf(all, 2 * count);
      best = Arrays.copyOf(best, WIDTH * all.length);
    }
    all[count] = new Ladder(symbol, count);
    return all[count++];
  }

  long bestPrice(int ladder) {
    return best[WIDTH * ladder] & ~DEEP;
  }

  long bestSize(int ladder) {
    return best[WIDTH * ladder + SIZE];
  }

  /** Reads what a change will need, and returns a sum of no meaning. */
  long fetch(int ladder) {
    return isDeep(ladder) ? all[ladder].fetch() : 0;
  }

  /** Returns whether there is a level better than {@code price}, or at it if {@code inclusive}. */
  boolean reaches(int ladder, long price, boolean inclusive) {
    return bestSize(ladder) > 0 && lead(ladder, price) >= (inclusive ? 0 : 1);
  }

  /**
   * Adds to the size at a price, or takes from it. A level lasts while it has a size. Returns
   * whether the best level has changed.
   */
  boolean change(int ladder, long price, long size) {
    long lead = lead(ladder, price);
    if (bestSize(ladder) == 0) {
      setBest(ladder, price, size);
    } else if (lead > 0) {
      putBehind(ladder, price, size);
      return false;
    } else if (lead < 0) {
      putBehind(ladder, bestPrice(ladder), bestSize(ladder));
      setBest(ladder, price | DEEP, size);
    } else if ((best[WIDTH * ladder + SIZE] += size) == 0) {
      promote(ladder);
    }
    return true;
  }

  /** Returns by how much the best price is better than another. */
  private long lead(int ladder, long price) {
    return Ladder.sign(ladder) * (bestPrice(ladder) - price);
  }

  private boolean isDeep(int ladder) {
    return best[WIDTH * ladder] < 0;
  }

  private void putBehind(int ladder, long price, long size) {
    best[WIDTH * ladder] |= DEEP;
    all[ladder].change(price, size);
  }

  private void promote(int ladder) {
    if (isDeep(ladder) && all[ladder].removeFirst(best, WIDTH * ladder)) {
      best[WIDTH * ladder] |= DEEP;
    } else {
      setBest(ladder, 0, 0);
    }
  }

  private void setBest(int ladder, long priceWord, long size) {
    best[WIDTH * ladder] = priceWord;
    best[WIDTH * ladder + SIZE] = size;
  }
}
