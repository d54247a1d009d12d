package dev.twinlane.examples;

import dev.twinlane.api.Context;
import dev.twinlane.api.Denial;
import dev.twinlane.api.OpenOrder;
import dev.twinlane.api.OrderEvent;
import dev.twinlane.api.Side;

/**
 * Quotes a ladder of bids and offers, and moves resting quotes by replacing them. Inventory skews
 * the quotes toward shedding it. A fill that leaves three lots or more is hedged with a must-send
 * order at once.
 */
public final class MarketMaker extends PacedStrategy {
  private static final long HEDGE_FROM = 3 * LOT;
  private static final long MAX_SKEW_CENTS = 3;

  @Override
  boolean decide(Context context, int symbol, long opinion) {
    if (hedgeInventory(context, symbol)) {
      return true;
    }
    Side side = sideOf(opinion);
    long quantity = LOT * (1 + Math.floorMod(opinion, 3));
    return quote(context, symbol, side, quantity)
        || quote(context, symbol, side.opposite(), quantity);
  }

  @Override
  public void onFill(Context context, OrderEvent fill) {
    if (fill.tag() != HEDGE) {
      hedgeInventory(context, fill.symbol());
    }
  }

  /** Moves the first quote that is off its rung, or else adds a rung to the ladder. */
  private boolean quote(Context context, int symbol, Side side, long quantity) {
    long lots = side.sign() * context.position(symbol) / LOT;
    long cents = Math.max(0, Math.min(lots, MAX_SKEW_CENTS));
    for (int i = 0; i < context.openOrderCount(); i++) {
      OpenOrder order = context.openOrder(i);
      if (order.symbol() == symbol
          && order.side() == side
          && order.tag() != HEDGE
          && !order.isCancelling()) {
        long price = quotes.passive(symbol, side, cents++);
        if (!order.isPending() && order.price() != price) {
          return hasRoom(context, side, symbol, quantity)
              && paid(context.replace(order.orderId(), quantity, price), 1);
        }
      }
    }
    return place(context, side, symbol, quantity, quotes.passive(symbol, side, cents))
        == Denial.NONE;
  }

  /**
   * Hedges that were rejected or cancelled drop out of the sum, so a later call sends them again.
   */
  private boolean hedgeInventory(Context context, int symbol) {
    long unhedged = context.position(symbol);
    for (int i = 0; i < context.openOrderCount(); i++) {
      OpenOrder order = context.openOrder(i);
      if (order.symbol() == symbol && order.tag() == HEDGE) {
        unhedged += order.side().sign() * order.leavesQuantity();
      }
    }
    return Math.abs(unhedged) >= HEDGE_FROM && hedge(context, symbol, unhedged);
  }
}
