package dev.twinlane.examples;

import dev.twinlane.api.Cell;
import dev.twinlane.api.Context;
import dev.twinlane.api.Denial;
import dev.twinlane.api.LongArray;
import dev.twinlane.api.OpenOrder;
import dev.twinlane.api.Setup;
import dev.twinlane.api.Side;

/**
 * Works a parent order in each symbol in equal slices, evenly in time: it buys up to its position
 * limit, then sells down to the opposite one. Slices join the best price as ticks come. A timer
 * ends each interval of five slices by crossing the spread, so that passive slices cannot fall
 * behind for long.
 */
@SuppressWarnings("NullAway.Init")
public final class Twap extends PacedStrategy {
  private static final int INTERVAL_TIMER = 0;
  private static final int SLICES_PER_INTERVAL = 5;
  private static final long PAUSED_INTERVAL_NS = 1_000_000_000;

  /** For each symbol: 0 while buying, -1 while selling. */
  private LongArray directions;

  private Cell nextSymbol;

  @Override
  public void declare(Setup setup) {
    directions = setup.array("directions", setup.symbolCount());
    nextSymbol = setup.cell("next symbol");
    super.declare(setup);
  }

  @Override
  public void onOpen(Context context) {
    super.onOpen(context);
    startInterval(context);
  }

  @Override
  public void onClose(Context context) {
    context.cancelTimer(INTERVAL_TIMER);
  }

  @Override
  public void onTimer(Context context, int timer) {
    if (budget.ratePerNs(context.timeNs()) > 0 && !chaseOldest(context)) {
      crossInNextSymbol(context);
    }
    startInterval(context);
  }

  @Override
  boolean decide(Context context, int symbol, long opinion) {
    return slice(context, symbol, false);
  }

  private void startInterval(Context context) {
    double rate = budget.ratePerNs(context.timeNs());
    long lengthNs =
        rate > 0 ? (long) Math.min(SLICES_PER_INTERVAL / rate, 1e15) : PAUSED_INTERVAL_NS;
    context.setTimer(INTERVAL_TIMER, context.timeNs() + lengthNs);
  }

  /** Moves the oldest passive slice across the spread. */
  private boolean chaseOldest(Context context) {
    for (int i = 0; i < context.openOrderCount(); i++) {
      OpenOrder slice = context.openOrder(i);
      long price = quotes.aggressive(slice.symbol(), slice.side(), 0);
      if (!slice.isPending() && slice.price() != price) {
        return paid(context.replace(slice.orderId(), slice.leavesQuantity(), price), 1);
      }
    }
    return false;
  }

  private void crossInNextSymbol(Context context) {
    for (int tried = 0; tried < context.symbolCount(); tried++) {
      int symbol = (int) (nextSymbol.add(1) % context.symbolCount());
      if (quotes.isPriced(symbol)) {
        slice(context, symbol, true);
        return;
      }
    }
  }

  /** Sends a slice. A position limit, its own or the runtime's, completes the parent order. */
  private boolean slice(Context context, int symbol, boolean cross) {
    Side side = sideOf(directions.get(symbol));
    long price = cross ? quotes.aggressive(symbol, side, 0) : quotes.passive(symbol, side, 0);
    Denial denial = place(context, side, symbol, LOT, price);
    if (denial == Denial.POSITION) {
      directions.set(symbol, ~directions.get(symbol));
    }
    return denial == Denial.NONE;
  }
}
