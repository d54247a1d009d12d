package dev.twinlane.wire;

import dev.twinlane.io.MalformedException;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** An order on its way to the exchange, under its emitter's epoch. Mutable and reusable. */
public final class Submission {
  public static final int TAG = 3;
  public static final int BYTES = 9 + Order.BYTES + Long.BYTES;

  public long epoch;
  public final Order order = new Order();
  private long seal;

  /**
   * Notes what the order is meant to be. Under the present epoch, {@link #read} accepts no other.
   */
  public void seal(Order meant) {
    seal = checksum(meant);
  }

  private long checksum(Order of) {
    long sum = stir(stir(stir(stir(TAG, epoch), of.strategy), of.id), of.rootWord());
    sum = stir(stir(stir(sum, of.quantity), of.price), of.codes());
    return stir(stir(sum, of.causeTimeNs), of.maxAgeNs);
  }

  /** A bijection of either argument, so any change to one field changes the checksum. */
  private static long stir(long sum, long field) {
    long product = (sum ^ field) * 0x9e3779b97f4a7c15L;
    return product ^ (product >>> 29);
  }

  public void write(MutableDirectBuffer buffer, int offset) {
    buffer.putByte(offset, (byte) TAG);
    buffer.putLong(offset + 1, epoch);
    order.write(buffer, offset + 9);
    buffer.putLong(offset + 9 + Order.BYTES, seal);
  }

  public void read(DirectBuffer buffer, int offset, int length) {
    MalformedException.check(length == BYTES, "an order has the wrong length");
    epoch = buffer.getLong(offset + 1);
    order.read(buffer, offset + 9);
    seal = buffer.getLong(offset + 9 + Order.BYTES);
    MalformedException.check(seal == checksum(order), "an order does not match its seal");
  }
}
