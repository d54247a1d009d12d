package dev.twinlane.wire;

import dev.twinlane.io.MalformedException;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** An order on its way to the exchange, under its emitter's epoch. Mutable and reusable. */
public final class Submission {
  public static final int TAG = 3;
  public static final int BYTES = 9 + Order.BYTES;

  public long epoch;
  public final Order order = new Order();

  public void write(MutableDirectBuffer buffer, int offset) {
    buffer.putByte(offset, (byte) TAG);
    buffer.putLong(offset + 1, epoch);
    order.write(buffer, offset + 9);
  }

  public void read(DirectBuffer buffer, int offset, int length) {
    MalformedException.check(length == BYTES, "an order has the wrong length");
    epoch = buffer.getLong(offset + 1);
    order.read(buffer, offset + 9);
  }
}
