package dev.twinlane.engine;

import dev.twinlane.wire.Ticks;

/**
 * The last price of each symbol that a replayer has applied, and its position. Replicas take their
 * own from here when they must be hashed or saved, which spares a hashed write for each delivery.
 */
final class LastPrices {
  private final long[] positionsAndPrices;

  LastPrices(int symbolIds) {
    positionsAndPrices = new long[2 * symbolIds];
  }

  /** Notes the cursor's tick, unless it says that a side of the book is empty. */
  void note(int symbolId, ReplayCursor tick) {
    if (Ticks.size(tick.secondTickWord) > 0 && Ticks.price(tick.firstTickWord) > 0) {
      positionsAndPrices[2 * symbolId] = tick.position;
      positionsAndPrices[2 * symbolId + 1] = Ticks.price(tick.firstTickWord);
    }
  }

  /** Returns the symbol's price if one came after {@code position}, or else 0. */
  long after(long position, int symbolId) {
    boolean known = 2 * symbolId < positionsAndPrices.length;
    return known && positionsAndPrices[2 * symbolId] > position
        ? positionsAndPrices[2 * symbolId + 1]
        : 0;
  }
}
