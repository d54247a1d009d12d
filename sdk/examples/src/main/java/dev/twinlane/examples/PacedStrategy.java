package dev.twinlane.examples;

import dev.twinlane.api.Context;
import dev.twinlane.api.Denial;
import dev.twinlane.api.OpenOrder;
import dev.twinlane.api.Prefetch;
import dev.twinlane.api.Receipt;
import dev.twinlane.api.Setup;
import dev.twinlane.api.Side;
import dev.twinlane.api.Strategy;
import dev.twinlane.api.Tick;

/**
 * What the examples share. Each tick updates the quotes and the model. Then, while the order budget
 * has tokens, the strategy cancels orders that have rested too long and makes new decisions.
 */
@SuppressWarnings("NullAway.Init")
abstract class PacedStrategy implements Strategy {
  static final long LOT = 100;
  static final int MAX_OPEN_ORDERS = 128;
  static final long MAX_POSITION = 50_000;

  /** The tag of must-send hedges. */
  static final long HEDGE = 1;

  private static final long MAX_REST_NS = 3_000_000_000L;
  private static final long HEDGE_REACH_CENTS = 25;

  /** How long to wait when there is a token but nothing to do with it. */
  private static final long IDLE_NS = 1_000_000;

  OrderBudget budget;
  Quotes quotes;
  private Model model;

  @Override
  public void declare(Setup setup) {
    budget = new OrderBudget(setup);
    quotes = new Quotes(setup);
    model = new Model(setup);
    if (setup.parameters().flag("skip_ticks_when_late", false)) {
      setup.skipTicksWhenLate();
    }
  }

  @Override
  public void onStart(Context context) {
    model.fill();
  }

  @Override
  public void onOpen(Context context) {
    budget.open(context.openTimeNs(), model.phase());
  }

  @Override
  public void prefetch(Tick tick, Prefetch prefetch) {
    model.prefetch(tick, prefetch);
  }

  @Override
  public void onTick(Context context, Tick tick) {
    long opinion = model.update(tick);
    long move = quotes.update(tick);
    if (move != 0) {
      onMove(tick.symbol(), move);
    }
    if (budget.hasToken(context)) {
      trade(context, tick.symbol(), opinion);
    }
  }

  /** No quote may rest on prices that stand still. Hedges stay. */
  @Override
  public void onFeedSilent(Context context) {
    for (int i = 0; i < context.openOrderCount(); i++) {
      OpenOrder order = context.openOrder(i);
      if (order.tag() != HEDGE) {
        paid(context.cancel(order.orderId()), 1);
      }
    }
  }

  private void trade(Context context, int symbol, long firstOpinion) {
    long opinion = firstOpinion;
    while (cancelOldest(context) || (quotes.isPriced(symbol) && decide(context, symbol, opinion))) {
      if (!budget.hasToken(context)) {
        return;
      }
      opinion = Model.mix(opinion + 1);
    }
    budget.waitUntil(context.timeNs() + IDLE_NS);
  }

  /** One of a symbol's prices changed. */
  void onMove(int symbol, long move) {}

  /** Makes one decision about a symbol that has a price, and returns whether it saved an intent. */
  abstract boolean decide(Context context, int symbol, long opinion);

  /** Cancels the oldest order if it has rested too long, or if half the room for orders is used. */
  private boolean cancelOldest(Context context) {
    int count = context.openOrderCount();
    for (int i = 0; i < count; i++) {
      OpenOrder order = context.openOrder(i);
      if (!order.isPending()) {
        boolean due =
            context.timeNs() - order.createdNs() > MAX_REST_NS
                || (count - i > MAX_OPEN_ORDERS / 2 && order.tag() != HEDGE);
        return due && paid(context.cancel(order.orderId()), 1);
      }
    }
    return false;
  }

  /** Takes tokens for a request that was saved, and returns whether it was. */
  final boolean paid(Receipt receipt, int intents) {
    if (receipt.isSaved()) {
      budget.spend(intents);
    }
    return receipt.isSaved();
  }

  /** Sends an ordinary order, if it keeps the position and the open orders within bounds. */
  final Denial place(Context context, Side side, int symbol, long quantity, long price) {
    if (context.openOrderCount() >= MAX_OPEN_ORDERS) {
      return Denial.OPEN_ORDERS;
    }
    if (!hasRoom(context, side, symbol, quantity)) {
      return Denial.POSITION;
    }
    Receipt receipt = context.order(side, symbol, quantity, price).send();
    paid(receipt, 1);
    return receipt.denial();
  }

  /** Sends a marketable must-send order that offsets {@code exposure} shares, if there are any. */
  final boolean hedge(Context context, int symbol, long exposure) {
    if (exposure == 0) {
      return false;
    }
    Side side = exposure > 0 ? Side.SELL : Side.BUY;
    long price = quotes.aggressive(symbol, side, HEDGE_REACH_CENTS);
    return paid(
        context.order(side, symbol, Math.abs(exposure), price).mustSend().tag(HEDGE).send(), 1);
  }

  static boolean hasRoom(Context context, Side side, int symbol, long quantity) {
    long reach = side.sign() * context.position(symbol) + context.workingQuantity(symbol, side);
    return reach + quantity <= MAX_POSITION;
  }

  static Side sideOf(long signal) {
    return signal >= 0 ? Side.BUY : Side.SELL;
  }
}
