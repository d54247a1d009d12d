package dev.twinlane.exchange;

import dev.twinlane.wire.Order;
import java.util.Arrays;

/** A feed shows no auctions, so each symbol's first and last trade of the day stand for them. */
final class AuctionPrices {
  private long[] openings;
  private long[] openedNs;
  private final Tops tops;

  AuctionPrices(int symbols, Tops tops) {
    openings = new long[symbols];
    openedNs = new long[symbols];
    this.tops = tops;
  }

  void makeRoom(int symbols) {
    openings = Arrays.copyOf(openings, symbols);
    openedNs = Arrays.copyOf(openedNs, symbols);
  }

  void beginDay() {
    Arrays.fill(openings, 0);
    tops.forgetTrades();
  }

  void onFirstTrade(int symbol, long price, long timeNs) {
    openings[symbol] = price;
    openedNs[symbol] = timeNs;
  }

  /** Returns the price of an order's auction as it stands, or 0. */
  long of(Order order) {
    return order.auction == Order.Auction.OPEN
        ? openings[order.symbol]
        : tops.lastTrade(order.symbol);
  }

  /**
   * A feed's open and its first trade can coincide, so an order that was decided without knowing
   * that trade is in time for it.
   */
  boolean missedTheOpening(Order order) {
    long knownNs = order.causeTimeNs + (order.cause == Order.Cause.TICK ? 1 : 0);
    return order.auction == Order.Auction.OPEN
        && of(order) != 0
        && knownNs > openedNs[order.symbol];
  }
}
