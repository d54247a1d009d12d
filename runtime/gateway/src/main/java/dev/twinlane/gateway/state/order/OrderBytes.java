package dev.twinlane.gateway.state.order;

import dev.twinlane.wire.Order;
import org.agrona.concurrent.UnsafeBuffer;

/** An intent as the gateway's log and state hold it. */
public final class OrderBytes {
  private OrderBytes() {}

  public static byte[] of(Order order) {
    byte[] bytes = new byte[Order.BYTES];
    order.write(new UnsafeBuffer(bytes), 0);
    return bytes;
  }

  public static Order read(byte[] bytes) {
    Order order = new Order();
    order.read(new UnsafeBuffer(bytes), 0);
    return order;
  }
}
