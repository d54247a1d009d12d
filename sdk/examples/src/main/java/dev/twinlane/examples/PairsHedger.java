package dev.twinlane.examples;

import dev.twinlane.api.Cell;
import dev.twinlane.api.Context;
import dev.twinlane.api.OrderEvent;
import dev.twinlane.api.Setup;
import dev.twinlane.api.Side;
import dev.twinlane.api.Table;

/**
 * Trades the price ratio of two symbols back toward its mean: it sells the dear one and buys the
 * cheap one, as linked legs. When one leg fills and the other does not, a must-send order evens the
 * pair up.
 *
 * <p>Symbols pair off in the order in which they first trade here. A symbol without a partner (the
 * only one subscribed, or an odd one out) is paired with itself: the legs are then a bid and an
 * offer that try to earn its spread.
 */
@SuppressWarnings("NullAway.Init")
public final class PairsHedger extends PacedStrategy {
  private static final long LEG = HEDGE + 1;
  private static final long SHARES_PER_SKEW_CENT = 1_000;
  private static final double MEAN_WEIGHT = 0.05;

  private enum Field {
    /** The partner's index plus one, or 0 before the symbol's first decision. */
    PARTNER,
    /** The running mean of this symbol's price over its partner's. */
    MEAN_RATIO
  }

  private Table<Field> pairs;

  /** The index plus one of the symbol that awaits a partner, or 0. */
  private Cell single;

  @Override
  public void declare(Setup setup) {
    pairs = setup.table("pairs", Field.class, setup.symbolCount());
    single = setup.cell("single");
    super.declare(setup);
  }

  @Override
  boolean decide(Context context, int symbol, long opinion) {
    if (pairs.get(symbol, Field.PARTNER) == 0) {
      pairOff(symbol);
    }
    if (rehedge(context, symbol)) {
      return true;
    }
    Side side = isDear(symbol) ? Side.SELL : Side.BUY;
    return context.openOrderCount() + 2 <= MAX_OPEN_ORDERS
        && (sendPair(context, symbol, side) || sendPair(context, symbol, side.opposite()));
  }

  @Override
  public void onFill(Context context, OrderEvent fill) {
    onLegEnded(context, fill);
  }

  @Override
  public void onRejected(Context context, OrderEvent event) {
    onLegEnded(context, event);
  }

  @Override
  public void onCancelled(Context context, OrderEvent event) {
    onLegEnded(context, event);
  }

  /**
   * A failed hedge waits for the next decision, so that a refusing exchange cannot cause a storm.
   */
  private void onLegEnded(Context context, OrderEvent event) {
    // A symbol has no partner yet if its order was left by other code, before an upgrade.
    if (event.tag() == LEG && event.leavesQuantity() == 0 && partner(event.symbol()) >= 0) {
      rehedge(context, event.symbol());
    }
  }

  private void pairOff(int symbol) {
    long waiting = single.get();
    single.set(waiting == 0 ? symbol + 1 : 0);
    pairs.set(symbol, Field.PARTNER, waiting == 0 ? symbol + 1 : waiting);
    if (waiting != 0) {
      pairs.set((int) waiting - 1, Field.PARTNER, symbol + 1);
      pairs.setDouble((int) waiting - 1, Field.MEAN_RATIO, 0);
    }
  }

  private int partner(int symbol) {
    return (int) pairs.get(symbol, Field.PARTNER) - 1;
  }

  private boolean isDear(int symbol) {
    double ratio = (double) quotes.mid(symbol) / quotes.mid(partner(symbol));
    double mean = pairs.getDouble(symbol, Field.MEAN_RATIO);
    pairs.setDouble(
        symbol, Field.MEAN_RATIO, mean == 0 ? ratio : mean + MEAN_WEIGHT * (ratio - mean));
    return ratio > mean;
  }

  private boolean sendPair(Context context, int symbol, Side side) {
    int partner = partner(symbol);
    Side other = side.opposite();
    return hasRoom(context, side, symbol, LOT)
        && hasRoom(context, other, partner, LOT)
        && paid(
            context
                .order(side, symbol, LOT, legPrice(context, symbol, side))
                .linkedWith(other, partner, LOT, legPrice(context, partner, other))
                .tag(LEG)
                .send(),
            2);
  }

  /** A leg that would add to a large position backs away from the market. */
  private long legPrice(Context context, int symbol, Side side) {
    long skewCents = Math.max(0, side.sign() * context.position(symbol)) / SHARES_PER_SKEW_CENT;
    return partner(symbol) == symbol
        ? quotes.passive(symbol, side, skewCents)
        : quotes.aggressive(symbol, side, 1 - skewCents);
  }

  /**
   * Hedges the shares that the pair holds on balance and that no open order will offset, in the
   * symbol that is more exposed.
   */
  private boolean rehedge(Context context, int symbol) {
    int partner = partner(symbol);
    boolean alone = partner == symbol;
    long held = context.position(symbol) + (alone ? 0 : context.position(partner));
    long own = exposure(context, symbol);
    long other = alone ? 0 : exposure(context, partner);
    long unhedged = Math.max(Math.min(held, 0), Math.min(own + other, Math.max(held, 0)));
    return hedge(context, Math.abs(own) >= Math.abs(other) ? symbol : partner, unhedged);
  }

  /** Returns the position once all open orders have filled. */
  private static long exposure(Context context, int symbol) {
    return context.position(symbol)
        + context.workingQuantity(symbol, Side.BUY)
        - context.workingQuantity(symbol, Side.SELL);
  }
}
