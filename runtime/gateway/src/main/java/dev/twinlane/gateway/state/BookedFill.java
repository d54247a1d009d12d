package dev.twinlane.gateway.state;

import dev.twinlane.api.Side;
import dev.twinlane.wire.Order;

/**
 * A fill or a restatement that has been reported.
 *
 * @param id the venue's execution ID
 * @param root its order's first intent
 * @param stands false once it is busted or corrected
 * @param successor the ID of its correction, or empty
 */
public record BookedFill(
    String login,
    String id,
    byte[] root,
    long timeNs,
    long quantity,
    long price,
    boolean stands,
    String successor) {
  /** Some venues give both sides of a trade one ID, or count for each symbol. */
  public record Key(String login, int symbol, Side side, String id) {
    Key(String login, Order order, String id) {
      this(login, order.symbol, order.side, id);
    }
  }

  static BookedFill of(LiveOrder order, Execution news) {
    return new BookedFill(
        order.login.name(),
        news.details().executionId(),
        OrderBytes.of(order.root),
        news.timeNs(),
        news.lastQuantity(),
        news.lastPrice(),
        true,
        "");
  }

  public Key key() {
    return new Key(login, OrderBytes.read(root), id);
  }

  int strategy() {
    return OrderBytes.read(root).strategy;
  }

  boolean isSame(Execution news) {
    return quantity == news.lastQuantity() && price == news.lastPrice();
  }

  BookedFill replacedBy(String correction) {
    return new BookedFill(login, id, root, timeNs, quantity, price, false, correction);
  }
}
