package dev.twinlane.examples;

import dev.twinlane.api.Prices;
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

  Quotes(Setup setup) {
    prices = setup.table("prices", TickKind.class, setup.symbolCount());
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

  boolean isPriced(int symbol) {
    return touch(symbol, Side.BUY) > 0;
  }

  /** Returns a price that waits {@code cents} behind the best on its own side. */
  long passive(int symbol, Side side, long cents) {
    return Math.max(Prices.CENT, touch(symbol, side) - side.sign() * cents * Prices.CENT);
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
        ? Math.max(Prices.CENT, other - side.sign() * Prices.CENT)
        : prices.get(symbol, TickKind.TRADE);
  }
}
