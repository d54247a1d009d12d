package strategies;

import dev.twinlane.api.*;

/** Buys when a price has fallen from its high, and offers what it bought a little higher. */
public class BuyTheDip implements Strategy {
  private LongArray highs; // All that changes lives in declared state.
  private long dip;
  private long size;

  @Override
  public void declare(Setup setup) {
    highs = setup.array("highs", setup.symbolCount());
    dip = setup.parameters().price("dip", 0.05);
    size = setup.parameters().whole("size", 100);
  }

  @Override
  public void onTick(Context context, Tick tick) {
    if (tick.kind() == TickKind.BID || tick.size() == 0) {
      return;
    }
    int symbol = tick.symbol();
    long high = Math.max(highs.get(symbol), tick.price());
    long exposure = context.position(symbol) + context.workingQuantity(symbol, Side.BUY);
    if (tick.price() <= high - dip && exposure < 50 * size) {
      context.buy(symbol, size, tick.price());
      high = tick.price();
    }
    highs.set(symbol, high);
  }

  @Override
  public void onFill(Context context, OrderEvent fill) {
    if (fill.side() == Side.BUY) {
      long target = fill.price() + dip;
      context.order(Side.SELL, fill.symbol(), fill.quantity(), target).mustSend().send();
    }
  }
}
