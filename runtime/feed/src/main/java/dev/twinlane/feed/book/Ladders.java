package dev.twinlane.feed.book;

import dev.twinlane.api.Depth;
import java.util.Arrays;

/**
 * All ladders, by number: each book's bids, and then its asks. A ladder's first three levels lie in
 * one cache line of one array. A change to a deeper level is only written down, and the {@link
 * Ladder} takes many such changes at once. So most messages follow no reference.
 *
 * <p>A <em>key</em> is a price, negated for an ask, so that the higher one is the better.
 */
final class Ladders {
  static final long NO_KEY = Long.MIN_VALUE;

  // A ladder's words: three pairs of a key and a size, the best first, and then these two.
  private static final int PAIR = 2;
  private static final int LAST = 4;

  /** Levels with a higher key than this are among the three, and all others are not. */
  private static final int BOUND = 6;

  /** The ladder's {@linkplain #tag tag}, above the count of its noted changes. */
  private static final int NOTED = 7;

  private static final int WIDTH = 8;

  /** With an array's header, so many words make a cache line. */
  private static final int PADDING = 6;

  private static final int MOST_NOTED = 64;

  /** A noted change has its key above a signed size of so many bits. */
  static final int SIZE_BITS = 23;

  private Ladder[] all = new Ladder[2];
  private long[] words = new long[at(all.length)];
  private long[] notes = new long[MOST_NOTED * all.length];
  private int count;

  Ladder get(int ladder) {
    return all[ladder];
  }

  Ladder add(int symbol) {
    if (count == all.length) {
      all = Arrays.copyOf(all, 2 * count);
      words = Arrays.copyOf(words, at(all.length));
      notes = Arrays.copyOf(notes, MOST_NOTED * all.length);
    }
    for (int word = 0; word <= BOUND; word += PAIR) {
      words[at(count) + word] = NO_KEY;
    }
    all[count] = new Ladder(symbol, count);
    return all[count++];
  }

  /** Returns a number that the books keep in the ladder's cache line. */
  int tag(int ladder) {
    return (int) (words[at(ladder) + NOTED] >> Integer.SIZE);
  }

  void setTag(int ladder, int tag) {
    words[at(ladder) + NOTED] = (long) tag << Integer.SIZE | (int) words[at(ladder) + NOTED];
  }

  /** Returns 0 for an empty ladder. */
  long bestPrice(int ladder) {
    return priceOf(words[at(ladder)]);
  }

  long bestSize(int ladder) {
    return words[at(ladder) + 1];
  }

  /** Reads some ladders' lines, and returns a sum of no meaning. */
  long fetch(int[] ladders, int length) {
    long[] lines = words;
    long sum = 0;
    for (int i = 0; i < length; i++) {
      sum += lines[at(ladders[i])];
    }
    return sum;
  }

  /** Returns whether there is a level better than {@code price}, or at it if {@code inclusive}. */
  boolean reaches(int ladder, long price, boolean inclusive) {
    return words[at(ladder)] >= Ladder.sign(ladder) * price + (inclusive ? 0 : 1);
  }

  /** Fills an array with the {@link Depth} levels' prices and sizes in turn, and then zeros. */
  void copyFirst(int ladder, long[] into) {
    int end = 0;
    for (; end <= LAST && words[at(ladder) + end] != NO_KEY; end += PAIR) {
      into[end] = priceOf(words[at(ladder) + end]);
      into[end + 1] = words[at(ladder) + end + 1];
    }
    caughtUp(ladder).copyFirst(into, end);
  }

  /**
   * Adds to the size at a price, or takes from it. A level lasts while it has a size. Returns
   * whether the best level has changed.
   */
  boolean change(int ladder, long price, long size) {
    long key = Ladder.sign(ladder) * price;
    if (key <= words[at(ladder) + BOUND]) {
      note(ladder, key, size);
      return false;
    }
    return changeNearTop(ladder, key, size);
  }

  private boolean changeNearTop(int ladder, long key, long size) {
    long[] all = words;
    int first = at(ladder);
    int at = first;
    while (at <= first + LAST && all[at] > key) {
      at += PAIR;
    }
    if (at > first + LAST) {
      putBehind(ladder, key, size);
    } else if (all[at] != key) {
      if (all[first + LAST] != NO_KEY) {
        putBehind(ladder, all[first + LAST], all[first + LAST + 1]);
      }
      for (int to = first + LAST; to > at; to -= PAIR) {
        all[to] = all[to - PAIR];
        all[to + 1] = all[to - 1];
      }
      all[at] = key;
      all[at + 1] = size;
    } else if ((all[at + 1] += size) == 0) {
      for (int to = at; to < first + LAST; to += PAIR) {
        all[to] = all[to + PAIR];
        all[to + 1] = all[to + PAIR + 1];
      }
      all[first + LAST] = NO_KEY;
      all[first + LAST + 1] = 0;
      if (all[first] == NO_KEY && all[first + BOUND] != NO_KEY) {
        refill(ladder);
      }
    }
    return at == first;
  }

  /** It leaves one pair free, so that the next better level pushes none back. */
  private void refill(int ladder) {
    Ladder rest = caughtUp(ladder);
    rest.moveFirst(words, at(ladder));
    rest.moveFirst(words, at(ladder) + PAIR);
    words[at(ladder) + BOUND] = rest.firstKey();
  }

  private void putBehind(int ladder, long key, long size) {
    words[at(ladder) + BOUND] = key;
    note(ladder, key, size);
  }

  private void note(int ladder, long key, long size) {
    if (Math.abs(size) >= 1 << (SIZE_BITS - 1)) {
      caughtUp(ladder).apply(key, size);
      return;
    }
    int noted = (int) words[at(ladder) + NOTED]++;
    notes[MOST_NOTED * ladder + noted] = key << SIZE_BITS | (size & ((1 << SIZE_BITS) - 1));
    if (noted + 1 == MOST_NOTED) {
      caughtUp(ladder);
    }
  }

  private Ladder caughtUp(int ladder) {
    int noted = (int) words[at(ladder) + NOTED];
    words[at(ladder) + NOTED] -= noted;
    all[ladder].apply(notes, MOST_NOTED * ladder, noted);
    return all[ladder];
  }

  private static long priceOf(long key) {
    return Math.abs(key) & Long.MAX_VALUE;
  }

  private static int at(int ladder) {
    return PADDING + WIDTH * ladder;
  }
}
