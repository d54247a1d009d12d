package dev.twinlane.engine;

import dev.twinlane.api.Depth;
import dev.twinlane.api.LongArray;
import dev.twinlane.api.Side;

/** A strategy's {@link Depth}, in its own state. */
final class PriceLevels implements Depth {
  /** Prices and sizes in turn, the best first, and zeros past the last. */
  private static final int SIDE_WORDS = 2 * LEVELS;

  /** Its phase, and then its bids and its offers. */
  static final int SYMBOL_WORDS = 1 + 2 * SIDE_WORDS;

  private static final long UNKNOWN = 0;
  private static final long COMING = 1;
  private static final long KNOWN = 2;

  private final LongArray words;

  PriceLevels(LongArray words) {
    this.words = words;
  }

  @Override
  public boolean isKnown(int symbol) {
    return words.get(row(symbol)) == KNOWN;
  }

  @Override
  public int levels(int symbol, Side side) {
    int count = 0;
    while (size(symbol, side, count) > 0) {
      count++;
    }
    return count;
  }

  @Override
  public long price(int symbol, Side side, int level) {
    return read(symbol, side, level, 0);
  }

  @Override
  public long size(int symbol, Side side, int level) {
    return read(symbol, side, level, 1);
  }

  void forget(int symbol) {
    words.set(row(symbol), UNKNOWN);
  }

  void begin(int symbol) {
    if (!isKnown(symbol)) {
      for (int word = 1; word < SYMBOL_WORDS; word++) {
        words.set(row(symbol) + word, 0);
      }
      words.set(row(symbol), COMING);
    }
  }

  /** Returns whether the book has just become known. */
  boolean end(int symbol) {
    boolean whole = words.get(row(symbol)) == COMING;
    if (whole) {
      words.set(row(symbol), KNOWN);
    }
    return whole;
  }

  /** Sets the size at a price, and returns whether that changes what the strategy sees. */
  boolean set(int symbol, Side side, long price, long size) {
    long at = first(symbol, side);
    long end = at + SIDE_WORDS;
    while (at < end && words.get(at) != 0 && side.sign() * (words.get(at) - price) > 0) {
      at += 2;
    }
    long former = at < end && words.get(at) == price ? words.get(at + 1) : 0;
    if (at == end || size == former) {
      return false;
    }
    if (size == 0) {
      for (long to = at; to < end; to++) {
        words.set(to, to + 2 < end ? words.get(to + 2) : 0);
      }
    } else {
      for (long to = end - 1; former == 0 && to >= at + 2; to--) {
        words.set(to, words.get(to - 2));
      }
      words.set(at, price);
      words.set(at + 1, size);
    }
    return isKnown(symbol);
  }

  private long read(int symbol, Side side, int level, int part) {
    if (level < 0) {
      throw new IndexOutOfBoundsException(level);
    }
    return isKnown(symbol) && level < LEVELS
        ? words.get(first(symbol, side) + 2L * level + part)
        : 0;
  }

  private static long first(int symbol, Side side) {
    return row(symbol) + 1 + (side == Side.BUY ? 0 : SIDE_WORDS);
  }

  private static long row(int symbol) {
    return (long) symbol * SYMBOL_WORDS;
  }
}
