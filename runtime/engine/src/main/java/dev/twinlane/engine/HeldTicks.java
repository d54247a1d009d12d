package dev.twinlane.engine;

import dev.twinlane.api.TickKind;
import dev.twinlane.wire.BookNews;
import dev.twinlane.wire.Ticks;

/** The ticks that a ration keeps back: the latest of each symbol and kind. It is all replicated. */
final class HeldTicks {
  private static final int KINDS = TickKind.values().length;

  // A symbol's row has how many ticks have come since its last turn, and a place for each kind.
  // That has the tick's number among those, from 1, above its size. It is 0 if there is none.
  private static final int NUMBER_AND_SIZE = 0;
  private static final int FIRST_WORD = 1;
  private static final int TIME_NS = 2;
  private static final int PLACE_WORDS = 3;
  private static final int ROW_WORDS = 1 + KINDS * PLACE_WORDS;

  private final Region rows;

  /** A bit for each symbol that has any. */
  private final Region marks;

  HeldTicks(Region rows, Region marks) {
    this.rows = rows;
    this.marks = marks;
  }

  static long rowWords(int symbols) {
    return (long) symbols * ROW_WORDS;
  }

  static long markWords(int symbols) {
    return symbols / Long.SIZE + 1L;
  }

  /** Keeps the cursor's tick, in place of any earlier one of its symbol and kind. */
  void put(ReplayCursor tick) {
    long row = rowWords(tick.symbol);
    long number = rows.get(row) + 1;
    rows.set(row, number);
    if (number == 1) {
      flipMark(tick.symbol);
    }
    if (BookNews.is(tick.firstTickWord)) {
      // The strategy's depth shows it already, so it only counts as skipped.
      return;
    }
    long place = row + 1 + (long) Ticks.kindOrdinal(tick.firstTickWord) * PLACE_WORDS;
    rows.set(place + NUMBER_AND_SIZE, number << Integer.SIZE | tick.size());
    rows.set(place + FIRST_WORD, tick.firstTickWord);
    rows.set(place + TIME_NS, tick.timeNs());
  }

  /** Returns the first symbol that has any, from one on and then round from the first; or -1. */
  int nextSymbol(int from) {
    long wanted = -1L << from;
    for (long i = 0; i <= marks.length(); i++) {
      long word = (from / Long.SIZE + i) % marks.length();
      long bits = marks.get(word) & wanted;
      if (bits != 0) {
        return (int) word * Long.SIZE + Long.numberOfTrailingZeros(bits);
      }
      wanted = -1;
    }
    return -1;
  }

  /**
   * Begins the turn of a symbol that has some, and returns how many of its ticks were replaced. The
   * caller must then {@link #take} all the rest.
   */
  long beginTurn(int symbol) {
    long row = rowWords(symbol);
    long replaced = rows.get(row);
    for (long place = row + 1; place < row + ROW_WORDS; place += PLACE_WORDS) {
      replaced -= rows.get(place + NUMBER_AND_SIZE) == 0 ? 0 : 1;
    }
    rows.set(row, 0);
    flipMark(symbol);
    return replaced;
  }

  /** Moves a symbol's earliest tick into {@code tick}, or returns false if it has none. */
  boolean take(int symbol, ReplayCursor tick) {
    long row = rowWords(symbol);
    long earliest = -1;
    long least = Long.MAX_VALUE;
    for (long place = row + 1; place < row + ROW_WORDS; place += PLACE_WORDS) {
      long numberAndSize = rows.get(place + NUMBER_AND_SIZE);
      if (numberAndSize != 0 && numberAndSize < least) {
        least = numberAndSize;
        earliest = place;
      }
    }
    if (earliest < 0) {
      return false;
    }
    tick.symbol = symbol;
    tick.firstTickWord = rows.get(earliest + FIRST_WORD);
    tick.secondTickWord = Ticks.secondWord(least & Ticks.MAX_SIZE, 0, 0);
    tick.causeTimeNs = rows.get(earliest + TIME_NS);
    rows.set(earliest + NUMBER_AND_SIZE, 0);
    return true;
  }

  private void flipMark(int symbol) {
    int word = symbol / Long.SIZE;
    marks.set(word, marks.get(word) ^ (1L << symbol));
  }
}
