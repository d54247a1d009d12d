package dev.twinlane.examples;

import dev.twinlane.api.Context;
import dev.twinlane.api.Setup;
import dev.twinlane.api.Side;
import dev.twinlane.api.Strategy;
import dev.twinlane.api.Table;
import dev.twinlane.api.Tick;
import dev.twinlane.api.TickKind;

/**
 * Quotes both sides of each symbol around its size-weighted middle, and leans against its position.
 * It counts in ticks, so it fits any instrument, even one whose prices are negative. It pulls its
 * quotes shortly before the calendar's close.
 */
@SuppressWarnings("NullAway.Init")
public final class SkewMaker implements Strategy {
  private enum Field {
    BID,
    ASK,
    BID_SIZE,
    ASK_SIZE,
    BUY_ID,
    SELL_ID
  }

  private Table<Field> books;
  private long lots;
  private long limitLots;
  private double halfSpreadTicks;
  private double skew;
  private long stopBeforeCloseNs;

  @Override
  public void declare(Setup setup) {
    books = setup.table("books", Field.class, setup.symbolCount());
    lots = setup.parameters().whole("lots", 100);
    limitLots = setup.parameters().whole("limit_lots", 1000);
    halfSpreadTicks = setup.parameters().decimal("half_spread_ticks", 3);
    skew = setup.parameters().decimal("skew", 1);
    stopBeforeCloseNs = setup.parameters().durationNs("stop_before_close", 60_000_000_000L);
    setup.skipTicksWhenLate();
  }

  @Override
  public void onQuote(Context context, Tick quote) {
    int symbol = quote.symbol();
    boolean isBid = quote.kind() == TickKind.BID;
    books.set(symbol, isBid ? Field.BID : Field.ASK, quote.price());
    books.set(symbol, isBid ? Field.BID_SIZE : Field.ASK_SIZE, quote.size());
    long closeNs = context.sessionCloseNs(symbol);
    if (books.get(symbol, Field.BID_SIZE) == 0
        || books.get(symbol, Field.ASK_SIZE) == 0
        || (closeNs != 0 && context.timeNs() >= closeNs - stopBeforeCloseNs)) {
      pull(context, books.get(symbol, Field.BUY_ID));
      pull(context, books.get(symbol, Field.SELL_ID));
    } else if (books.get(symbol, Field.BID) < books.get(symbol, Field.ASK)) {
      requote(context, symbol);
    }
  }

  @Override
  public void onFeedSilent(Context context) {
    for (int i = 0; i < context.openOrderCount(); i++) {
      pull(context, context.openOrder(i).orderId());
    }
  }

  /** After a gap or a split, a new bid and yesterday's ask would give a false middle. */
  @Override
  public void onClose(Context context) {
    for (int symbol = 0; symbol < context.symbolCount(); symbol++) {
      books.set(symbol, Field.BID_SIZE, 0);
      books.set(symbol, Field.ASK_SIZE, 0);
    }
  }

  private void requote(Context context, int symbol) {
    long bid = books.get(symbol, Field.BID);
    long ask = books.get(symbol, Field.ASK);
    double bidSize = (double) books.get(symbol, Field.BID_SIZE);
    double imbalance = bidSize / (bidSize + (double) books.get(symbol, Field.ASK_SIZE));
    long tick = context.tickSize(symbol);
    double load =
        (double) context.position(symbol) / (double) (limitLots * context.lotSize(symbol));
    double fairTicks =
        ((double) bid + (double) (ask - bid) * imbalance) / (double) tick
            - skew * halfSpreadTicks * load;
    long buyAt = Math.min(ask - tick, (long) Math.floor(fairTicks - halfSpreadTicks) * tick);
    long sellAt = Math.max(bid + tick, (long) Math.ceil(fairTicks + halfSpreadTicks) * tick);
    quote(context, symbol, Side.BUY, buyAt, load < 1);
    quote(context, symbol, Side.SELL, sellAt, load > -1);
  }

  private void quote(Context context, int symbol, Side side, long price, boolean wanted) {
    Field slot = side == Side.BUY ? Field.BUY_ID : Field.SELL_ID;
    long id = books.get(symbol, slot);
    long quantity = lots * context.lotSize(symbol);
    int index = context.openOrderIndex(id);
    if (!wanted) {
      pull(context, id);
    } else if (index < 0) {
      books.set(symbol, slot, context.order(side, symbol, quantity, price).send().orderId());
    } else if (!context.openOrder(index).isPending() && context.openOrder(index).price() != price) {
      context.replace(id, quantity, price);
    }
  }

  /** A cancel of an order that has ended, or is being cancelled, is denied and does no harm. */
  private static void pull(Context context, long orderId) {
    context.cancel(orderId);
  }
}
