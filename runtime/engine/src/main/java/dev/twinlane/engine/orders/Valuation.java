package dev.twinlane.engine.orders;

import dev.twinlane.engine.Replica;
import dev.twinlane.engine.SubscribedSymbols;

/**
 * One strategy's positions, summed over its symbols and marked at the price of each one's last
 * tick. Money is in units of price.
 *
 * @param netShares shares held, less shares sold short
 * @param longValue what the long positions are worth
 * @param shortValue what the short positions would cost to close
 * @param dayPnl how much the whole profit has grown since the trading day opened
 * @param unpriced how many positions have no mark yet, and are valued at their cost
 */
public record Valuation(
    int strategy,
    int openOrders,
    long netShares,
    long longValue,
    long shortValue,
    long realizedPnl,
    long unrealizedPnl,
    long dayPnl,
    int unpriced) {
  /** Reads the replica, which no other thread may have. */
  public static Valuation of(Replica replica) {
    Positions positions = replica.ledger().positions;
    SubscribedSymbols subscription = replica.subscription();
    long netShares = 0;
    long longValue = 0;
    long shortValue = 0;
    long realizedPnl = 0;
    long unrealizedPnl = 0;
    long dayPnl = 0;
    int unpriced = 0;
    for (int symbol = 0; symbol < subscription.symbolCount(); symbol++) {
      realizedPnl += positions.realized(symbol);
      long held = positions.held(symbol);
      long mark = replica.ledger().prices.last(symbol);
      dayPnl += positions.dayPnl(symbol, mark);
      if (held != 0) {
        long value = mark == 0 ? positions.cost(symbol) : held * mark;
        unpriced += mark == 0 ? 1 : 0;
        netShares += held;
        longValue += Math.max(0, value);
        shortValue += Math.max(0, -value);
        unrealizedPnl += value - positions.cost(symbol);
      }
    }
    return new Valuation(
        replica.strategy(),
        replica.openOrderCount(),
        netShares,
        longValue,
        shortValue,
        realizedPnl,
        unrealizedPnl,
        dayPnl,
        unpriced);
  }
}
