package dev.twinlane.engine.orders;

import dev.twinlane.engine.Ledger;
import dev.twinlane.engine.Replica;
import dev.twinlane.engine.ReplicaFields;
import dev.twinlane.engine.SubscribedSymbols;
import dev.twinlane.engine.insight.Gauges;
import dev.twinlane.wire.LimitEntry;
import java.util.List;

/**
 * One strategy's positions, summed over its symbols and marked at the price of each one's last
 * tick. Money is in 1/10,000 of the currency. The sums may pass a {@code long}, and are exact up to
 * 2^53.
 *
 * @param netShares shares held, less shares sold short
 * @param longValue what the long positions are worth
 * @param shortValue what the short positions would cost to close
 * @param dayPnl how much the whole profit has grown since the trading day opened
 * @param unpriced how many positions have no live mark: those that have had no tick are valued at
 *     their cost, and those that get no more at their last
 * @param gauges the strategy's own, which a monitor reads with the rest
 */
public record Valuation(
    int strategy,
    int openOrders,
    long netShares,
    double longValue,
    double shortValue,
    double realizedPnl,
    double unrealizedPnl,
    double dayPnl,
    int unpriced,
    long signalsHeard,
    long signalsMissed,
    List<Gauges.Reading> gauges) {
  static boolean isFrozen(Replica replica, int symbol) {
    return replica.deployment().retired()
        || !replica.subscription().isSubscribed(symbol)
        || replica.subscription().instrument(symbol).lineage().delisted()
        || replica.ledger().prices.isOld(symbol);
  }

  /** Values positions that get no ticks at the prices that their lane has seen. */
  public static void mark(Ledger ledger, LimitEntry.Marks marks) {
    marks
        .prices()
        .forEach(
            (symbolId, price) -> {
              int symbol = ledger.subscription.symbol(symbolId);
              if (symbol >= 0 && marks.day() == ledger.fields.get(ReplicaFields.Field.DAY)) {
                ledger.prices.mark(symbol, price, marks.timeNs());
              }
            });
    ledger.shareCheck.forgetSums();
  }

  /** Reads the replica, which no other thread may have. */
  public static Valuation of(Replica replica) {
    Positions positions = replica.ledger().positions;
    SubscribedSymbols subscription = replica.subscription();
    long netShares = 0;
    double longValue = 0;
    double shortValue = 0;
    double realizedPnl = 0;
    double unrealizedPnl = 0;
    double dayPnl = 0;
    int unpriced = 0;
    for (int symbol = 0; symbol < subscription.symbolCount(); symbol++) {
      double stepWorth = subscription.values.stepWorth(symbol);
      realizedPnl += (double) positions.realized(symbol) * stepWorth;
      long held = positions.held(symbol);
      long mark = replica.ledger().prices.last(symbol);
      dayPnl += (double) positions.dayPnl(symbol, mark) * stepWorth;
      if (held != 0) {
        long cost = positions.cost(symbol) - held * subscription.values.stored(symbol, 0);
        double value =
            mark == 0 ? (double) cost : (double) held * subscription.values.shown(symbol, mark);
        unpriced += mark == 0 || isFrozen(replica, symbol) ? 1 : 0;
        netShares += held;
        longValue += held > 0 ? Math.abs(value) * stepWorth : 0;
        shortValue += held < 0 ? Math.abs(value) * stepWorth : 0;
        unrealizedPnl += (value - (double) cost) * stepWorth;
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
        unpriced,
        replica.ledger().signals.heard(),
        replica.ledger().signals.missed(),
        replica.gauges().readings());
  }
}
