package dev.twinlane.examples;

import dev.twinlane.api.Context;
import dev.twinlane.api.LongArray;
import dev.twinlane.api.Setup;
import dev.twinlane.api.Side;
import dev.twinlane.api.Signal;
import dev.twinlane.api.Strategy;
import dev.twinlane.api.Tick;

/**
 * Trades towards the positions that a research process publishes, such as {@code AAPL=1000
 * MSFT=-500}. A symbol that a signal leaves out keeps its target, and one that never had a target
 * is left alone. It sends a slice at once, and further ones four times a second.
 */
@SuppressWarnings("NullAway.Init")
public final class TargetBook implements Strategy {
  private static final int SLICE_TIMER = 0;
  private static final long SLICE_INTERVAL_NS = 250_000_000;
  private static final int MOST_ORDERS_AT_ONCE = 100;
  private static final long LARGEST_TARGET = 1_000_000_000;

  private Quotes quotes;
  private LongArray targets;

  /** For each symbol, the number of the signal that set its target, or 0. It tags the orders. */
  private LongArray setBy;

  private long slice;

  @Override
  public void declare(Setup setup) {
    quotes = new Quotes(setup);
    targets = setup.array("targets", setup.symbolCount());
    setBy = setup.array("set by", setup.symbolCount());
    slice = setup.parameters().whole("slice", 100);
  }

  @Override
  public void onTick(Context context, Tick tick) {
    quotes.update(tick);
  }

  @Override
  public void onSignal(Context context, Signal signal) {
    for (int i = 0; i < signal.keyCount(); i++) {
      if (!isTarget(context, signal, signal.key(i))) {
        context.log(
            "signal "
                + signal.number()
                + " is ignored: "
                + signal.key(i)
                + " must be one of its symbols, with a number of shares");
        return;
      }
    }
    int sent = 0;
    for (int i = 0; i < signal.keyCount(); i++) {
      int symbol = context.symbol(signal.key(i));
      targets.set(symbol, signal.whole(signal.key(i), 0));
      setBy.set(symbol, signal.number());
      sent += sent < MOST_ORDERS_AT_ONCE && sendSlice(context, symbol) ? 1 : 0;
    }
  }

  /** A target from this night may be in old shares or in new, so it waits for the next. */
  @Override
  public void onSplit(Context context, int symbol, long newShares, long oldShares) {
    quotes.forget(symbol);
    setBy.set(symbol, 0);
    context.log(context.symbolName(symbol) + " is split, and is left alone until its next target");
  }

  @Override
  public void onOpen(Context context) {
    context.setTimer(SLICE_TIMER, context.timeNs() + SLICE_INTERVAL_NS);
  }

  @Override
  public void onClose(Context context) {
    context.cancelTimer(SLICE_TIMER);
  }

  @Override
  public void onTimer(Context context, int timer) {
    context.setTimer(SLICE_TIMER, context.timeNs() + SLICE_INTERVAL_NS);
    int sent = 0;
    for (int symbol = 0; symbol < context.symbolCount() && sent < MOST_ORDERS_AT_ONCE; symbol++) {
      sent += setBy.get(symbol) != 0 && sendSlice(context, symbol) ? 1 : 0;
    }
  }

  private static boolean isTarget(Context context, Signal signal, String key) {
    return context.hasSymbol(key)
        && signal.isWhole(key)
        && Math.abs((double) signal.whole(key, 0)) <= LARGEST_TARGET;
  }

  /** A symbol has one slice out at a time, so a changed target is never overshot by more. */
  private boolean sendSlice(Context context, int symbol) {
    long gap = targets.get(symbol) - context.position(symbol);
    long lot = context.lotSize(symbol);
    long quantity = Math.min(Math.max(slice, lot), Math.abs(gap)) / lot * lot;
    if (quantity == 0
        || !context.isMarketOpen()
        || context.isPaused()
        || !quotes.isPriced(symbol)
        || context.workingQuantity(symbol, Side.BUY) + context.workingQuantity(symbol, Side.SELL)
            > 0) {
      return false;
    }
    Side side = gap > 0 ? Side.BUY : Side.SELL;
    return context
        .order(side, symbol, quantity, quotes.aggressive(symbol, side, 0))
        .immediateOrCancel()
        .tag(setBy.get(symbol))
        .send()
        .isSaved();
  }
}
