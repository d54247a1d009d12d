package dev.twinlane.gateway.state.fill;

import dev.twinlane.api.Side;
import dev.twinlane.gateway.state.order.LiveOrder;
import dev.twinlane.gateway.state.order.OrderBytes;
import dev.twinlane.gateway.state.report.Execution;
import dev.twinlane.io.Since;
import dev.twinlane.wire.Order;
import java.nio.charset.StandardCharsets;
import java.util.zip.CRC32C;

/**
 * A fill or a restatement that has been reported. The disks also keep the {@linkplain #naming IDs
 * of forgotten orders} in this form, so that one search serves both.
 *
 * @param id the venue's execution ID
 * @param root its order's first intent
 * @param stands false once it is busted or corrected
 * @param successor the ID of its correction, or empty
 * @param clientMark the {@link #mark} of the ID under which it was reported
 * @param venueMark likewise, of the venue's name for its order
 */
public record BookedFill(
    String login,
    String id,
    byte[] root,
    long timeNs,
    long quantity,
    long price,
    boolean stands,
    String successor,
    @Since(2) int clientMark,
    @Since(2) int venueMark) {
  /** FIX ends each field with this, so no execution ID has it. */
  private static final String OF_AN_ORDER = "\u0001";

  /** Some venues give both sides of a trade one ID, or count for each symbol. */
  public record Key(String login, int symbol, Side side, String id) {
    public Key(String login, Order order, String id) {
      this(login, order.symbol, order.side, id);
    }
  }

  public static BookedFill of(String login, Order root, Execution news) {
    return new BookedFill(
        login,
        news.details().executionId(),
        OrderBytes.of(root),
        news.timeNs(),
        news.isTrade() ? news.lastQuantity() : 0,
        news.priceFor(root),
        true,
        "",
        mark(news.clientOrderId()),
        mark(news.details().venueOrderId()));
  }

  /** Returns the record that a ClOrdID was one of an order's. */
  public static BookedFill naming(LiveOrder order, String clientId) {
    return new BookedFill(
        order.login.name(),
        idOfOrder(clientId),
        OrderBytes.of(order.root),
        0,
        0,
        0,
        true,
        "",
        0,
        0);
  }

  public static String idOfOrder(String clientId) {
    return OF_AN_ORDER + clientId;
  }

  public static boolean namesAnOrder(String id) {
    return id.startsWith(OF_AN_ORDER);
  }

  /** Returns a short stand-in for a name, or 0 for none, since millions of fills are kept. */
  public static int mark(String name) {
    CRC32C sum = new CRC32C();
    sum.update(name.getBytes(StandardCharsets.UTF_8));
    return (int) sum.getValue();
  }

  public Key key() {
    return new Key(login, OrderBytes.read(root), id);
  }

  public Order order() {
    return OrderBytes.read(root);
  }

  public boolean isOf(Order other) {
    Order own = order();
    return own.strategy == other.strategy && own.id == other.id;
  }

  public boolean isSame(Execution news) {
    return quantity == news.lastQuantity() && price == news.priceFor(order());
  }

  public BookedFill withId(String other) {
    return new BookedFill(
        login, other, root, timeNs, quantity, price, stands, successor, clientMark, venueMark);
  }

  public BookedFill replacedBy(String correction) {
    return new BookedFill(
        login, id, root, timeNs, quantity, price, false, correction, clientMark, venueMark);
  }
}
