package dev.twinlane.wire;

import dev.twinlane.io.MalformedException;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** News of an order, as the report stream and the log both carry it. Mutable and reusable. */
public final class Report {
  public static final int TAG = 2;
  public static final int BYTES = 50 + Order.BYTES;

  /** What happened. */
  public enum Type {
    /** The outcome of an intent that the exchange took and acted on. */
    ACCEPTED,
    /** The outcome of an intent that the exchange took and refused for a business reason. */
    REJECTED,
    /** A trade. {@code order} is the root order as it was first sent. */
    FILL,
    /** The exchange cancelled a resting order unasked. {@code order} is the root order. */
    CANCELLED,
    /** The exchange raised the epoch. Of {@code order}, only the strategy counts. */
    FENCED,
    /**
     * The outcome of an intent that the holder of {@code epoch} will never send, and of the intents
     * linked behind it. It comes from that holder, not the exchange, and has no sequence number. It
     * is void if a later grant stands before it in the log. Those intents follow it in its record,
     * since no other entry holds their terms.
     */
    CANCELLED_UNSENT;

    /** Returns whether it settles an intent. */
    public boolean isOutcome() {
      return this == ACCEPTED || this == REJECTED || this == CANCELLED_UNSENT;
    }
  }

  private static final Type[] TYPES = Type.values();

  public Type type = Type.ACCEPTED;

  /**
   * Its number in the exchange's report stream, from 0. A cancellation has none, and names here the
   * oldest intent in its sender's outbox, or 0: no older one is cancelled again under its epoch.
   */
  public long sequence;

  public long timeNs;
  public long epoch;
  public long fillQuantity;
  public long fillPrice;

  /** How much of the root order still rests after this. */
  public long leavesQuantity;

  public final Order order = new Order();

  /** Reads just the strategy of an encoded report. */
  public static int strategy(DirectBuffer buffer, int offset) {
    return buffer.getInt(offset + 50 + 48);
  }

  /** Returns how many linked intents follow the report in a record of {@code length} bytes. */
  public static int legs(int length) {
    return (length - BYTES) / Order.BYTES;
  }

  /** Returns where in a cancellation's record a linked intent starts. */
  public static int legAt(int leg) {
    return BYTES + leg * Order.BYTES;
  }

  public void write(MutableDirectBuffer buffer, int offset) {
    buffer.putByte(offset, (byte) TAG);
    buffer.putByte(offset + 1, (byte) type.ordinal());
    buffer.putLong(offset + 2, sequence);
    buffer.putLong(offset + 10, timeNs);
    buffer.putLong(offset + 18, epoch);
    buffer.putLong(offset + 26, fillQuantity);
    buffer.putLong(offset + 34, fillPrice);
    buffer.putLong(offset + 42, leavesQuantity);
    order.write(buffer, offset + 50);
  }

  public void read(DirectBuffer buffer, int offset, int length) {
    MalformedException.check(
        length >= BYTES && length == legAt(legs(length)), "a report has the wrong length");
    type = Order.choice(TYPES, buffer, offset + 1);
    MalformedException.check(
        length == BYTES || type == Type.CANCELLED_UNSENT, "only a cancellation has legs");
    sequence = buffer.getLong(offset + 2);
    timeNs = buffer.getLong(offset + 10);
    epoch = buffer.getLong(offset + 18);
    fillQuantity = buffer.getLong(offset + 26);
    fillPrice = buffer.getLong(offset + 34);
    leavesQuantity = buffer.getLong(offset + 42);
    order.read(buffer, offset + 50);
  }
}
