package dev.twinlane.market;

/**
 * A random walk for each symbol that can be read at any time without walking there.
 *
 * <p>It is built by midpoint displacement: a sum of triangular bumps of random height, each level
 * twice as long as the one below and taller by the square root of two. Prices move about 3 cents in
 * a second, and never stray more than $2 from where they started.
 */
final class PriceWalk {
  private static final int LEVELS = 14;
  private static final int SHORTEST_BUMP_SHIFT = 25;
  private static final int STEP_SHIFT = 20;
  private static final double SHORTEST_BUMP_HEIGHT = 45;
  private static final long LOWEST_START = 200_000;
  private static final int START_RANGE = 1_800_000;

  private final long key;
  private final long[] bumpKeys = new long[LEVELS];
  private final long[] bumpHeights = new long[LEVELS];
  private long step = -1;

  PriceWalk(long key) {
    this.key = key;
  }

  /** Prices stand still for a step of about a millisecond. */
  static long stepOf(long timeNs) {
    return timeNs >>> STEP_SHIFT;
  }

  static long endOf(long step) {
    return ((step + 1) << STEP_SHIFT) - 1;
  }

  /** Returns a symbol's fair price, in 1/10,000. */
  long price(int symbol, long atStep) {
    return LOWEST_START
        + Dice.below(Dice.roll(key, symbol) | 1, START_RANGE)
        + drift(symbol, atStep);
  }

  /** Returns how far that lies from where it started. */
  long drift(int symbol, long atStep) {
    if (atStep != step) {
      enterStep(atStep);
    }
    long symbolKey = Dice.roll(key, symbol) | 1;
    long displacement = 0;
    for (int level = 0; level < LEVELS; level++) {
      // The top of a product with a random key is a fair draw from -1 to 1, in 2^-31.
      displacement += ((symbolKey * bumpKeys[level]) >> 32) * bumpHeights[level];
    }
    return displacement >> 31;
  }

  /** Works out what all symbols share in a step. */
  private void enterStep(long newStep) {
    step = newStep;
    double peak = SHORTEST_BUMP_HEIGHT;
    for (int level = 0; level < LEVELS; level++) {
      int shift = SHORTEST_BUMP_SHIFT - STEP_SHIFT + level;
      long length = 1L << shift;
      long into = step & (length - 1);
      bumpKeys[level] = Dice.roll(Dice.roll(~key, level), step >>> shift);
      bumpHeights[level] =
          (long) (peak * (double) (2 * Math.min(into, length - into)) / (double) length);
      peak *= Math.sqrt(2);
    }
  }
}
