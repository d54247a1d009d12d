package dev.twinlane.examples;

import dev.twinlane.api.Cell;
import dev.twinlane.api.Context;
import dev.twinlane.api.LongArray;
import dev.twinlane.api.OrderEvent;
import dev.twinlane.api.Receipt;
import dev.twinlane.api.Setup;
import dev.twinlane.api.Side;
import dev.twinlane.api.Strategy;
import dev.twinlane.api.Ticket;

/**
 * Trades a fund, its first symbol, against all its other symbols at once, and the other way round
 * the next time. Each round is one basket, so it goes whole or not at all. What a leg leaves
 * unfilled is made up by hedges that name the basket, and the next round waits for those.
 */
@SuppressWarnings("NullAway.Init")
public final class BasketTrader implements Strategy {
  private static final int FUND = 0;
  private static final long LOOK_EVERY_NS = 100_000_000;

  /** By symbol, the shares that the last basket has yet to buy, or to sell if negative. */
  private LongArray missing;

  private Cell basketId;
  private Cell rounds;
  private Cell nextRoundNs;
  private long everyNs;
  private long lots;
  private long mostRounds;
  private long reachTicks;

  @Override
  public void declare(Setup setup) {
    missing = setup.array("missing", setup.symbolCount());
    basketId = setup.cell("basket_id");
    rounds = setup.cell("rounds");
    nextRoundNs = setup.cell("next_round_ns");
    everyNs = setup.parameters().durationNs("every", 5_000_000_000L);
    lots = setup.parameters().whole("lots", 5);
    mostRounds = setup.parameters().whole("rounds", 1);
    reachTicks = setup.parameters().whole("reach_ticks", 5);
  }

  @Override
  public void onOpen(Context context) {
    context.setTimer(0, context.timeNs());
  }

  @Override
  public void onClose(Context context) {
    context.cancelTimer(0);
  }

  @Override
  public void onFill(Context context, OrderEvent fill) {
    missing.add(fill.symbol(), -fill.side().sign() * fill.quantity());
  }

  @Override
  public void onBust(Context context, OrderEvent fill) {
    missing.add(fill.symbol(), fill.side().sign() * fill.quantity());
  }

  @Override
  public void onSplit(Context context, int symbol, long newShares, long oldShares) {
    missing.set(symbol, missing.get(symbol) * newShares / oldShares);
  }

  @Override
  public void onTimer(Context context, int timer) {
    context.setTimer(0, context.timeNs() + LOOK_EVERY_NS);
    if (context.openOrderCount() == 0
        && !context.isPaused()
        && !makeUp(context)
        && rounds.get() < mostRounds
        && context.timeNs() >= nextRoundNs.get()) {
      sendBasket(context);
    }
  }

  /** Returns whether anything is missing. */
  private boolean makeUp(Context context) {
    boolean any = false;
    for (int symbol = 0; symbol < context.symbolCount(); symbol++) {
      long shares = missing.get(symbol);
      if (shares != 0) {
        any = true;
        Side side = shares > 0 ? Side.BUY : Side.SELL;
        Ticket hedge = context.order(side, symbol, Math.abs(shares), limit(context, symbol, side));
        if (!hedge.immediateOrCancel().mustSend().hedges(basketId.get()).send().isSaved()) {
          break;
        }
      }
    }
    return any;
  }

  private void sendBasket(Context context) {
    Ticket basket = context.basket().immediateOrCancel().mustSend();
    for (int symbol = 0; symbol < context.symbolCount(); symbol++) {
      if (context.priceAgeNs(symbol) == Long.MAX_VALUE) {
        return;
      }
      basket.add(
          side(symbol), symbol, quantity(context, symbol), limit(context, symbol, side(symbol)));
    }
    Receipt receipt = basket.send();
    nextRoundNs.set(context.timeNs() + everyNs);
    if (!receipt.isSaved()) {
      context.log("no leg is saved: " + receipt.denial().name());
      return;
    }
    basketId.set(receipt.orderId());
    for (int symbol = 0; symbol < context.symbolCount(); symbol++) {
      missing.set(symbol, side(symbol).sign() * quantity(context, symbol));
    }
    context.log("round {}: all {} legs are saved", rounds.add(1), context.symbolCount());
  }

  private Side side(int symbol) {
    return (symbol == FUND) == (rounds.get() % 2 == 0) ? Side.SELL : Side.BUY;
  }

  private long quantity(Context context, int symbol) {
    return lots * context.lotSize(symbol) * (symbol == FUND ? context.symbolCount() - 1 : 1);
  }

  private long limit(Context context, int symbol, Side side) {
    return context.lastPrice(symbol) + side.sign() * reachTicks * context.tickSize(symbol);
  }
}
