package dev.twinlane.engine;

import dev.twinlane.api.Cell;
import dev.twinlane.api.Context;
import dev.twinlane.api.LongMap;
import dev.twinlane.api.OrderEvent;
import dev.twinlane.api.Ring;
import dev.twinlane.api.Setup;
import dev.twinlane.api.Side;
import dev.twinlane.api.Strategy;
import dev.twinlane.api.Tick;

/** Folds everything that it sees into its state, and lets that choose what to do next. */
final class Restless implements Strategy {
  private Cell digest;
  private Ring prices;
  private LongMap fills;

  @Override
  public void declare(Setup setup) {
    digest = setup.cell();
    prices = setup.ring(8);
    fills = setup.map(8);
  }

  @Override
  public void onOpen(Context context) {
    act(context, 1);
  }

  @Override
  public void onTick(Context context, Tick tick) {
    prices.add(tick.price());
    act(context, prices.get(0) + tick.symbol() + tick.timeNs());
  }

  @Override
  public void onTimer(Context context, int timer) {
    act(context, timer);
  }

  @Override
  public void onFill(Context context, OrderEvent fill) {
    if (!fills.put(fill.orderId() % 11, fill.quantity())) {
      fills.remove(fill.quantity() % 11);
    }
    act(context, context.position(fill.symbol()));
  }

  @Override
  public void onCancelledUnsent(Context context, OrderEvent event) {
    act(context, event.orderId());
  }

  @Override
  public void onFeedGap(Context context, long missedItems) {
    act(context, missedItems);
  }

  private void act(Context context, long seen) {
    digest.set((digest.get() + seen + context.timeNs()) * 0x9E3779B97F4A7C15L);
    int dice = (int) (digest.get() >>> 40);
    int symbol = dice / 16 % context.symbolCount();
    int open = context.openOrderCount();
    long target = open == 0 ? 0 : context.openOrder(dice / 64 % open).orderId();
    switch (dice % 12) {
      case 0 -> context.buy(symbol, 10, 100);
      case 1 -> context.order(Side.SELL, symbol, 10, 100).mustSend().send();
      case 2 -> context.order(Side.BUY, symbol, 10, 100).linkedWith(Side.SELL, 0, 10, 100).send();
      case 3 -> context.cancel(target);
      case 4 -> context.replace(target, 10, 101);
      case 5, 6 -> context.setTimer(dice / 16 % Context.TIMERS, context.timeNs() + dice % 500);
      default -> {
        if (dice % 1009 == 0) {
          throw new IllegalStateException("a rare bug");
        }
      }
    }
  }
}
