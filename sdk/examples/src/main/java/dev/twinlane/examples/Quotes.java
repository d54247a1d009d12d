package dev.twinlane.examples;

import dev.twinlane.api.Setup;
import dev.twinlane.api.Side;
import dev.twinlane.api.Table;
import dev.twinlane.api.Tick;
import dev.twinlane.api.TickKind;

/**
 * Each symbol's latest bid, ask and trade. A price that was never seen is guessed from the rest.
 */
final class Quotes {
  private final Table<TickKind> prices;

  /** By symbol, a cent, or the tick size if that is more. */
  private final long[] steps;

  Quotes(Setup setup) {
    prices = setup.table("prices", TickKind.class, setup.symbolCount());
    steps = new long[setup.symbolCount()];
    for (int symbol = 0; symbol < steps.length; symbol++) {
      steps[symbol] = Math.max(setup.priceUnit(symbol) / 100, setup.tickSize(symbol));
    }
  }

  /** Notes a tick, and returns how far its kind of price moved. An emptied side keeps its price. */
  long update(Tick tick) {
    long before = prices.get(tick.symbol(), tick.kind());
    long price = tick.price();
    if (price == before || price == 0 || tick.size() == 0) {
      return 0;
    }
    prices.set(tick.symbol(), tick.kind(), price);
    return before == 0 ? 0 : price - before;
  }

  void forget(int symbol) {
    for (TickKind kind : TickKind.values()) {
      prices.set(symbol, kind, 0);
    }
  }

  boolean isPriced(int symbol) {
    return touch(symbol, Side.BUY) > 0;
  }

  /** Returns a price that waits {@code cents} behind the best on its own side. */
  long passive(int symbol, Side side, long cents) {
    return Math.max(steps[symbol], touch(symbol, side) - side.sign() * cents * steps[symbol]);
  }

  /** Returns a price that reaches {@code cents} through the best on the other side. */
  long aggressive(int symbol, Side side, long cents) {
    return passive(symbol, side.opposite(), cents);
  }

  long mid(int symbol) {
    return (touch(symbol, Side.BUY) + touch(symbol, Side.SELL)) / 2;
  }

  private long touch(int symbol, Side side) {
    long own = prices.get(symbol, side == Side.BUY ? TickKind.BID : TickKind.ASK);
    long other = prices.get(symbol, side == Side.BUY ? TickKind.ASK : TickKind.BID);
    if (own > 0) {
      return own;
    }
    return other > 0
        ? Math.max(steps[symbol], other - side.sign() * steps[symbol])
        : prices.get(symbol, TickKind.TRADE);
  }
}
