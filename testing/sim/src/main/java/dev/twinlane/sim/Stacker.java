package dev.twinlane.sim;

import dev.twinlane.api.Cell;
import dev.twinlane.api.Context;
import dev.twinlane.api.Prices;
import dev.twinlane.api.Setup;
import dev.twinlane.api.Strategy;

/** Keeps a large book of bids, which it spreads over its symbols and builds at a steady pace. */
final class Stacker implements Strategy {
  /** The parameter that says how many orders it keeps open. */
  static final String ORDERS = "orders";

  private static final int ORDERS_A_STEP = 50;
  private static final long STEP_NS = 20_000_000;

  @SuppressWarnings("NullAway.Init") // declare runs first
  private Cell sent;

  private long orders;

  @Override
  public void declare(Setup setup) {
    sent = setup.cell("sent");
    orders = setup.parameters().whole(ORDERS, 0);
  }

  @Override
  public void onOpen(Context context) {
    context.setTimer(0, context.timeNs() + STEP_NS);
  }

  @Override
  public void onTimer(Context context, int timer) {
    if (context.isMarketOpen()) {
      long lacking = Math.min(ORDERS_A_STEP, orders - context.openOrderCount());
      for (int i = 0; i < lacking && bid(context); i++) {
        sent.add(1);
      }
      onOpen(context);
    }
  }

  private boolean bid(Context context) {
    return context.buy((int) (sent.get() % context.symbolCount()), 10, Prices.UNIT).isSaved();
  }
}
