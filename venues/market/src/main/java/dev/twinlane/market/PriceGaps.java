package dev.twinlane.market;

/**
 * For {@link Reading#THIRD} alone, guesses what it means in a file that a row has no last price, by
 * an empty cell or a 0. Either the rows repeat the last trade and some have left it out, or only
 * the rows with a trade have a price. It matters when the same price and size stand on both sides
 * of such a gap.
 */
final class PriceGaps {
  /** Fewer prices or zeros than this show no habit. */
  private static final int TELLING = 8;

  /** After so many prices the reading is settled, so that a long gap cannot change it. */
  private static final int ENOUGH = 200;

  /** Separate trades are not as alike as this. */
  private static final double MOST_ALIKE = 0.9;

  private long prices;
  private long repeats;
  private long empties;
  private long zeros;

  /** Here and below, only the rows after a symbol's first price count. */
  void notePrice(boolean repeated) {
    if (prices < ENOUGH) {
      prices++;
      repeats += repeated ? 1 : 0;
    }
  }

  void noteGap(boolean zero) {
    if (prices < ENOUGH) {
      zeros += zero ? 1 : 0;
      empties += zero ? 0 : 1;
    }
  }

  /** Returns whether only trades have a price, so that one after a gap is new. */
  boolean partTrades() {
    // A few zeros are a feed's lapses, and not its way to say that nothing has traded.
    long gaps = empties + (zeros < TELLING ? 0 : zeros);
    return gaps >= prices && (prices < TELLING || (double) repeats < MOST_ALIKE * (double) prices);
  }
}
