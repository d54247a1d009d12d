package dev.twinlane.harness;

import dev.twinlane.api.OrderEvent.Request;
import dev.twinlane.api.Side;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Pricing;
import java.math.BigDecimal;

/**
 * A request that reached the exchange.
 *
 * @param orderId the ID that the order got when it was new; its cancels and replaces keep it
 * @param price in the currency, such as 12.34; 0 for a market order
 * @param immediate whether what does not fill at once is cancelled
 * @param profile the number of its account and tags, or 0
 */
public record SentOrder(
    long orderId,
    Request request,
    Side side,
    long quantity,
    String symbol,
    double price,
    boolean immediate,
    boolean fillOrKill,
    boolean shortSale,
    boolean postOnly,
    boolean atOpen,
    boolean atClose,
    int profile,
    boolean atMarket) {
  public SentOrder(
      long orderId,
      Request request,
      Side side,
      long quantity,
      String symbol,
      double price,
      boolean immediate) {
    this(
        orderId,
        request,
        side,
        quantity,
        symbol,
        price,
        immediate,
        false,
        false,
        false,
        false,
        false,
        0,
        price == 0);
  }

  static SentOrder of(Order order, String symbol, Pricing pricing) {
    return new SentOrder(
        order.rootId,
        Request.valueOf(order.kind.name()),
        order.side,
        order.quantity,
        symbol,
        pricing.decimal(order.price).doubleValue(),
        order.immediate,
        order.fillOrKill,
        order.shortSale,
        order.postOnly,
        order.auction == Order.Auction.OPEN,
        order.auction == Order.Auction.CLOSE,
        order.profile,
        order.price == 0);
  }

  /**
   * Returns a form to assert on: {@code BUY 100 AAPL at 12.34}, {@code SELL 5 AAPL at market},
   * {@code BUY 1 AAPL at 12 IOC}, {@code SELL SHORT 1 AAPL at 12 FOK}, {@code BUY 1 AAPL at market
   * ON CLOSE}, {@code BUY 1 AAPL at 12 POST ONLY}, {@code REPLACE BUY 50 AAPL at 12.3} or {@code
   * CANCEL BUY AAPL}.
   */
  @Override
  public String toString() {
    if (request == Request.CANCEL) {
      return "CANCEL " + side + " " + symbol;
    }
    String limit = BigDecimal.valueOf(price).stripTrailingZeros().toPlainString();
    return "%s%s %s %s at %s"
        .formatted(
            request == Request.REPLACE ? "REPLACE " : "",
            shortSale ? side + " SHORT" : side,
            quantity,
            symbol,
            (atMarket ? "market" : limit)
                + (fillOrKill ? " FOK" : immediate && !atMarket ? " IOC" : "")
                + (postOnly ? " POST ONLY" : atOpen ? " ON OPEN" : atClose ? " ON CLOSE" : ""));
  }
}
