package dev.twinlane.engine.orders;

import dev.twinlane.api.Denial;
import dev.twinlane.api.Prices;
import dev.twinlane.api.Side;
import dev.twinlane.engine.Ledger;
import dev.twinlane.engine.ReplicaFields;
import dev.twinlane.engine.Rule;
import dev.twinlane.engine.Runner;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Guards;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Ticks;

/**
 * The checks before an intent is saved. The last quarter of the outbox and of the open-order table
 * is closed to ordinary orders, and the last eighth of the outbox to all but cancels, so that a
 * busy strategy can always get out of the market.
 */
final class RiskLimits {
  private static final long FEED_BEHIND_NS = 500_000_000L;

  private static final long BPS = 10_000;

  private final Deployment.Limits limits;
  private final double mostValue;
  private final Runner runner;
  private final RateAllowance orders;
  private final RateAllowance breaches;
  private final Ledger ledger;
  private final PriceValues values;

  RiskLimits(Deployment deployment, Ledger ledger, Runner runner) {
    limits = deployment.limits();
    mostValue =
        deployment.maxPositionValue() == 0
            ? Double.MAX_VALUE
            : (double) deployment.maxPositionValue() * Prices.UNIT;
    this.runner = runner;
    orders =
        new RateAllowance(
            ledger.fields, ReplicaFields.Field.ORDERS_PAID_NS, limits.guards().ordersPerSecond());
    breaches =
        new RateAllowance(
            ledger.fields, ReplicaFields.Field.BREACHES_PAID_NS, limits.guards().runawayDenials());
    this.ledger = ledger;
    values = ledger.subscription.values;
  }

  Denial roomForOrders(int count, boolean mustSend) {
    int most = limits.openOrders();
    return ledger.orders.size() + count > (mustSend ? most : most - most / 4)
        ? Denial.OPEN_ORDERS
        : roomInOutbox(count, limits.outboxIntents() / (mustSend ? 8 : 4));
  }

  /** A manual order has a table of its own, and may use the outbox's reserve for hedges. */
  Denial roomForManualOrder() {
    if (ledger.manual.orders.rows.isFull()) {
      return Denial.OPEN_ORDERS;
    }
    return hasRateFor(1) ? roomInOutbox(1, limits.outboxIntents() / 8) : Denial.RATE;
  }

  /** Unlike {@link #conclude}, it holds no denial against the strategy. */
  void spendOnManualOrder() {
    orders.spend(1, runner.timeNs());
  }

  long priceBandBps() {
    return limits.guards().priceBandBps();
  }

  /** Returns the most shares that one order may have at two prices, or 1 if that is none. */
  long largestOrder(int symbol, long price, long market) {
    long size = Math.max(values.size(symbol, price), values.size(symbol, market));
    return Math.max(
        1, Math.min(ledger.splits.limits.maxOrderQuantity(symbol), mostByNotional(symbol, size)));
  }

  private long mostByNotional(int symbol, long priceSize) {
    return values.contractsFor(symbol, limits.guards().maxNotional() * Prices.UNIT, priceSize);
  }

  boolean hasRateFor(int count) {
    return orders.has((int) Math.min(count, limits.guards().ordersPerSecond()), runner.timeNs());
  }

  Denial roomForAmendment(Order.Kind kind) {
    return roomInOutbox(1, kind == Order.Kind.CANCEL ? 0 : limits.outboxIntents() / 4);
  }

  /** Checks an order's terms, given {@code alongside} more shares in its group on the same side. */
  Denial terms(
      int symbol,
      Side side,
      long quantity,
      long price,
      boolean atMarket,
      boolean atOpen,
      long alongside) {
    if (quantity <= 0 || quantity > ledger.splits.limits.maxOrderQuantity(symbol)) {
      return Denial.QUANTITY;
    }
    boolean revised = ledger.fields.follows(Rule.QUOTES_KEPT);
    long market =
        revised
            ? marketPrice(symbol, side, quantity, atMarket, alongside)
            : ledger.prices.last(symbol);
    if (atOpen && market == 0) {
      // The day's first price is what the auction will find.
      long last = ledger.prices.last(symbol);
      market = last != 0 ? last : atMarket ? ledger.positions.averagePrice(symbol) : price;
    }
    if (atMarket && market == 0) {
      return Denial.NO_MARKET_PRICE;
    }
    if (!atMarket && (price <= 0 || price > Ticks.MAX_PRICE)) {
      return Denial.PRICE;
    }
    if (revised && market == 0 && !mayGoUnpriced(side)) {
      return Denial.NO_MARKET_PRICE;
    }
    // What a position once cost says nothing of the market.
    if (!atMarket && ledger.prices.last(symbol) != 0 && outsideBand(symbol, side, price, market)) {
      return Denial.PRICE_BAND;
    }
    // A low limit does not make a sale any smaller: it fills at the market's price.
    long worth = atMarket || side == Side.SELL ? Math.max(price, market) : price;
    long size = Math.max(values.size(symbol, worth), values.size(symbol, market));
    // Below zero, the better price of a purchase is the larger one.
    if (quantity > mostByNotional(symbol, values.isSigned(symbol) ? size : worth)) {
      return Denial.NOTIONAL;
    }
    long exposure =
        side.sign() * ledger.positions.held(symbol)
            + ledger.positions.working(symbol, side)
            + alongside;
    if (exposure > ledger.splits.limits.maxPosition(symbol) - quantity
        || (double) (exposure + quantity) * (double) size * values.stepWorth(symbol) > mostValue) {
      return Denial.POSITION;
    }
    return revised && !costFits(symbol, side, exposure + quantity, worth)
        ? Denial.COST
        : Denial.NONE;
  }

  /**
   * Under reduce-only, and while the feed is silent, an order may only shrink the position. Open
   * orders on its side count too.
   */
  Denial reduction(int symbol, Side side, long quantity) {
    Denial restraint =
        ledger.restraints.isReduceOnly()
            ? Denial.REDUCE_ONLY
            : runner.isFeedSilent() ? Denial.FEED_SILENT : Denial.NONE;
    return restraint != Denial.NONE && quantity > closable(symbol, side) ? restraint : Denial.NONE;
  }

  private long closable(int symbol, Side side) {
    return -side.sign() * ledger.positions.held(symbol) - ledger.positions.working(symbol, side);
  }

  /** Returns the price that an order is judged by, or 0 if none can be trusted. */
  private long marketPrice(int symbol, Side side, long quantity, boolean atMarket, long alongside) {
    long quoted = quotedPrice(symbol, side, atMarket);
    if (hasOldPrice(symbol)
        || (quoted == 0 && ledger.fields.follows(Rule.CLOSING_NEEDS_NO_QUOTE))) {
      // It has no fresh price, but a position in it must be closed somehow.
      long closable =
          ledger.fields.follows(Rule.CLOSING_WITHOUT_PRICES)
              ? closable(symbol, side) - alongside
              : -side.sign() * ledger.positions.held(symbol);
      long last = ledger.prices.last(symbol);
      // A position that was restored or set by hand may never have had a tick here.
      boolean byCost = last == 0 && ledger.fields.follows(Rule.CLOSING_WITHOUT_PRICES);
      return quantity > closable ? 0 : byCost ? ledger.positions.averagePrice(symbol) : last;
    }
    return quoted;
  }

  private long quotedPrice(int symbol, Side side, boolean atMarket) {
    long facing = ledger.prices.facing(symbol, side);
    // With no opposite quote, a limit order is judged by the quote on its own side, which is the
    // stricter test.
    return facing != 0 || atMarket ? facing : ledger.prices.facing(symbol, side.opposite());
  }

  /**
   * With no market price, a sale may be worth any amount. A limit buy is worth its own price at
   * most, but no band can be checked, so the operator must have given the band up.
   */
  private boolean mayGoUnpriced(Side side) {
    return side == Side.BUY && limits.guards().priceBandBps() == Guards.MOST_BPS;
  }

  /** Returns whether the books could hold the cost of {@code reach} shares on one side. */
  private boolean costFits(int symbol, Side side, long reach, long price) {
    long held = Math.max(0, side.sign() * ledger.positions.held(symbol));
    double cost = held == 0 ? 0 : (double) Math.abs(ledger.positions.cost(symbol));
    return reach <= 0 || CostBasis.fits(cost + (double) (reach - held) * price);
  }

  /**
   * Applies the rate limit to {@code count} new orders or replaces, for which the other checks gave
   * {@code verdict}. It counts denials, and latches a runaway off.
   */
  Denial conclude(Denial verdict, int count) {
    long nowNs = runner.timeNs();
    long marketNs = runner.knownMarketNs();
    if (nowNs - marketNs > FEED_BEHIND_NS) {
      // While delayed ticks catch up, log time stands still and the rate allowance cannot refill.
      // That is not the strategy's fault, so those denials do not count as breaches.
      ledger.fields.raise(ReplicaFields.Field.RATE_EXCUSED_NS, nowNs + RateAllowance.SECOND_NS);
    }
    if (verdict == Denial.NONE && orders.has(count, nowNs)) {
      orders.spend(count, nowNs);
      return Denial.NONE;
    }
    Denial denial = verdict == Denial.NONE ? Denial.RATE : verdict;
    ReplicaFields fields = ledger.fields;
    fields.set(ReplicaFields.Field.DENIALS, fields.get(ReplicaFields.Field.DENIALS) + 1);
    if (fields.follows(Rule.DENIAL_CAUSES_KEPT)) {
      ledger.excuseWrites(1);
      ledger.denialCauses.add(denial);
    } else {
      ledger.denials.add(denial, fields.get(ReplicaFields.Field.DENIALS), nowNs);
    }
    if (fields.get(ReplicaFields.Field.RUNAWAY) == 0) {
      fields.set(ReplicaFields.Field.LAST_DENIAL, denial.ordinal());
      fields.set(ReplicaFields.Field.LAST_DENIAL_NS, nowNs);
    }
    boolean excused = marketNs < fields.get(ReplicaFields.Field.RATE_EXCUSED_NS);
    if (isBreach(denial) && !(denial == Denial.RATE && excused)) {
      // The feed's time stands still during a silence, so by that clock even rare breaches would
      // add up to a runaway.
      long breachNs = runner.isFeedSilent() ? nowNs : marketNs;
      breaches.spend(1, breachNs);
      fields.set(ReplicaFields.Field.RUNAWAY, breaches.has(0, breachNs) ? 0 : 1);
    }
    return denial;
  }

  /**
   * Returns whether a denial counts towards a runaway. The others also happen to a sound strategy,
   * when it is at a limit or the exchange is slow.
   */
  private static boolean isBreach(Denial denial) {
    return denial == Denial.QUANTITY
        || denial == Denial.PRICE
        || denial == Denial.PRICE_BAND
        || denial == Denial.NOTIONAL
        || denial == Denial.RATE;
  }

  /** A dropped symbol's last price is too old to judge by. */
  private boolean outsideBand(int symbol, Side side, long price, long last) {
    return last != 0
        && side.sign() * (price - last) * BPS
            > limits.guards().priceBandBps() * values.size(symbol, last)
        && !hasOldPrice(symbol);
  }

  private boolean hasOldPrice(int symbol) {
    return !ledger.subscription.isSubscribed(symbol) || ledger.prices.isOld(symbol);
  }

  private Denial roomInOutbox(int count, int reserve) {
    return ledger.intents.size() + count > limits.outboxIntents() - reserve
        ? Denial.OUTBOX_FULL
        : Denial.NONE;
  }
}
