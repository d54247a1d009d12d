package dev.twinlane.engine.orders;

import dev.twinlane.api.OrderEvent;
import dev.twinlane.api.Reason;
import dev.twinlane.api.Side;
import dev.twinlane.wire.Order;

/** An order event as the strategy sees it. Mutable and reusable. */
final class OrderUpdate implements OrderEvent {
  final Order order = new Order();
  int symbol;
  long leavesQuantity;
  long tag;
  Reason reason = Reason.NONE;

  /** Whether its order is an operator's, of which the strategy hears nothing. */
  boolean manual;

  private final PriceValues values;

  OrderUpdate(PriceValues values) {
    this.values = values;
  }

  @Override
  public long orderId() {
    return order.rootId;
  }

  @Override
  public Request request() {
    return switch (order.kind) {
      case NEW -> Request.NEW;
      case CANCEL -> Request.CANCEL;
      case REPLACE -> Request.REPLACE;
    };
  }

  @Override
  public int symbol() {
    return symbol;
  }

  @Override
  public Side side() {
    return order.side;
  }

  @Override
  public long quantity() {
    return order.quantity;
  }

  @Override
  public long price() {
    return values.shown(symbol, order.price);
  }

  @Override
  public long leavesQuantity() {
    return leavesQuantity;
  }

  @Override
  public long tag() {
    return tag;
  }

  @Override
  public Reason reason() {
    return reason;
  }
}
