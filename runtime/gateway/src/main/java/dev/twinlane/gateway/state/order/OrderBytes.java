package dev.twinlane.gateway.state.order;

import dev.twinlane.wire.Order;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.agrona.concurrent.UnsafeBuffer;

/** An intent as the gateway's log and state hold it. */
public final class OrderBytes {
  private static final int STRATEGY_AT = 48;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());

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

  /** Reads just the ID of the intent with which some bytes start. */
  public static long id(byte[] bytes) {
    return (long) LONGS.get(bytes, 0);
  }

  /** Likewise, its strategy. */
  public static int strategy(byte[] bytes) {
    return (int) INTS.get(bytes, STRATEGY_AT);
  }
}
