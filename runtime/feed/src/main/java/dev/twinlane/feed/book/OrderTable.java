package dev.twinlane.feed.book;

/**
 * A hash table of orders that probes linearly. A slot has the ID, the ladder above the price, and
 * the size, which is 0 if the slot is free. A slot is named by the index of its first word.
 */
final class OrderTable {
  static final int WIDTH = 3;
  static final int TERMS = 1;
  static final int SIZE = 2;

  private static final int FIRST_BITS = 2;

  long[] words;
  private int bits;
  private int count;

  /** The share of its slots, in 1,024ths, past which it grows. */
  private final int mostLoad;

  OrderTable(int mostLoad) {
    this.mostLoad = mostLoad;
    bits = FIRST_BITS;
    words = new long[WIDTH << bits];
  }

  /**
   * Returns the slot at which the search for an ID begins. Each size has its own hash, or else the
   * orders of a copy, which come in a table's order, would all collide in one that is still small.
   */
  int home(long id) {
    long mixed = (id + bits) * (0x9E37_79B9_7F4A_7C15L + ((long) bits << 32));
    return WIDTH
        * (int) (((mixed ^ (mixed >>> 32)) * 0xBF58_476D_1CE4_E5B9L) >>> (Long.SIZE - bits));
  }

  /** Returns the slot of an ID, or else the free one that it would take. */
  int probe(long id) {
    int at = home(id);
    while (words[at + SIZE] != 0 && words[at] != id) {
      at = after(at);
    }
    return at;
  }

  /** Takes a copy of an order that it lacks. */
  void put(long[] from, int at) {
    copy(from, at, probe(from[at]));
    if ((long) ++count << 10 > (long) mostLoad << bits) {
      long[] old = words;
      words = new long[WIDTH << ++bits];
      for (int slot = 0; slot < old.length; slot += WIDTH) {
        if (old[slot + SIZE] != 0) {
          copy(old, slot, probe(old[slot]));
        }
      }
    }
  }

  /** Closes the gap of a slot that has become free. */
  void onFreed(int freed) {
    count--;
    int gap = freed;
    for (int at = after(gap); words[at + SIZE] != 0; at = after(at)) {
      if (distance(home(words[at]), at) >= distance(gap, at)) {
        copy(words, at, gap);
        words[at + SIZE] = 0;
        gap = at;
      }
    }
  }

  private void copy(long[] from, int at, int to) {
    words[to] = from[at];
    words[to + TERMS] = from[at + TERMS];
    words[to + SIZE] = from[at + SIZE];
  }

  private int after(int at) {
    return at + WIDTH == words.length ? 0 : at + WIDTH;
  }

  private int distance(int from, int to) {
    return to - from + (words.length & ((to - from) >> 31));
  }
}
