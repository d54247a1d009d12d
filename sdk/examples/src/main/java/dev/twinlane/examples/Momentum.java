package dev.twinlane.examples;

import dev.twinlane.api.Context;
import dev.twinlane.api.Denial;
import dev.twinlane.api.LongArray;
import dev.twinlane.api.Setup;
import dev.twinlane.api.Side;

/**
 * Follows each symbol's trend, a decaying sum of its price moves, with marketable orders. With no
 * trend it follows the model, and at its position limit it takes some profit.
 */
@SuppressWarnings("NullAway.Init")
public final class Momentum extends PacedStrategy {
  /** About how many moves the trend remembers. */
  private static final long MEMORY_MOVES = 16;

  private LongArray trends;

  @Override
  public void declare(Setup setup) {
    trends = setup.array("trends", setup.symbolCount());
    super.declare(setup);
  }

  @Override
  void onMove(int symbol, long move) {
    long trend = trends.get(symbol);
    trends.set(symbol, trend - trend / MEMORY_MOVES + move);
  }

  /** A trend cannot be trusted across moves that were never seen. */
  @Override
  public void onFeedGap(Context context, long missedItems) {
    for (int symbol = 0; symbol < context.symbolCount(); symbol++) {
      trends.set(symbol, 0);
    }
  }

  @Override
  boolean decide(Context context, int symbol, long opinion) {
    long trend = trends.get(symbol);
    Side side = sideOf(trend == 0 ? opinion : trend);
    return take(context, symbol, side) || take(context, symbol, side.opposite());
  }

  private boolean take(Context context, int symbol, Side side) {
    return place(context, side, symbol, LOT, quotes.aggressive(symbol, side, 0)) == Denial.NONE;
  }
}
