package dev.twinlane.wire;

import dev.twinlane.api.Side;
import dev.twinlane.io.MalformedException;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** An intent's contents. Mutable, so that one instance serves many. Prices are in 1/10,000. */
public final class Order {
  public static final int BYTES = 60;

  /** The {@link #maxAgeNs} of an intent that lasts until its trading day ends. */
  public static final long NEVER_EXPIRES = Long.MAX_VALUE;

  /** The {@link #failedChanges} that stands for any greater number too. */
  public static final int MANY_FAILED_CHANGES = 63;

  /** What is asked of the venue. */
  public enum Kind {
    NEW,
    CANCEL,
    REPLACE
  }

  /** The kind of event that led to the intent. */
  public enum Cause {
    TICK,
    REPORT,
    TIMER,
    COMMAND
  }

  /** Allows for the time from the emitter's check to the socket, and for jitter on the way. */
  private static final long AGE_MARGIN_NS = 5_000_000L;

  private static final int LINKED = 1;
  private static final int IMMEDIATE = 2;
  private static final int FAILED_CHANGES_SHIFT = 2;
  private static final Kind[] KINDS = Kind.values();
  private static final Cause[] CAUSES = Cause.values();
  private static final Side[] SIDES = Side.values();

  public int strategy;

  /** See {@link OrderIds}. */
  public long id;

  /** The new order that a cancel or replace concerns. A new order names itself. */
  public long rootId;

  public Kind kind = Kind.NEW;
  public int symbol;
  public Side side = Side.BUY;

  /** For a replace, the quantity that is to rest from then on. */
  public long quantity;

  public long price;
  public Cause cause = Cause.TICK;
  public long causeTimeNs;
  public long maxAgeNs;

  /** Whether it shares the fate of the intent before it. */
  public boolean linked;

  /** Whether what does not fill at once is cancelled. A market order is this with a price of 0. */
  public boolean immediate;

  /**
   * Only under version 2 of the rules: how many of the strategy's last changes before it had
   * failed. Later logs hold each {@link ChangeEntry.Outcome} instead.
   */
  public int failedChanges;

  /** Returns whether an intent that would arrive at this age is cancelled instead. */
  public static boolean tooOldToSend(long ageNs, long maxAgeNs) {
    return ageNs + Math.min(AGE_MARGIN_NS, maxAgeNs / 10) > maxAgeNs;
  }

  public boolean isMarket() {
    return immediate && price == 0;
  }

  public void write(MutableDirectBuffer buffer, int offset) {
    buffer.putLong(offset, id);
    buffer.putLong(offset + 8, rootId);
    buffer.putLong(offset + 16, quantity);
    buffer.putLong(offset + 24, price);
    buffer.putLong(offset + 32, causeTimeNs);
    buffer.putLong(offset + 40, maxAgeNs);
    buffer.putInt(offset + 48, strategy);
    buffer.putInt(offset + 52, symbol);
    buffer.putByte(offset + 56, (byte) kind.ordinal());
    buffer.putByte(offset + 57, (byte) side.ordinal());
    buffer.putByte(offset + 58, (byte) cause.ordinal());
    int flags = (linked ? LINKED : 0) | (immediate ? IMMEDIATE : 0);
    buffer.putByte(offset + 59, (byte) (flags | failedChanges << FAILED_CHANGES_SHIFT));
  }

  public void read(DirectBuffer buffer, int offset) {
    id = buffer.getLong(offset);
    rootId = buffer.getLong(offset + 8);
    quantity = buffer.getLong(offset + 16);
    price = buffer.getLong(offset + 24);
    causeTimeNs = buffer.getLong(offset + 32);
    maxAgeNs = buffer.getLong(offset + 40);
    strategy = buffer.getInt(offset + 48);
    symbol = buffer.getInt(offset + 52);
    kind = choice(KINDS, buffer, offset + 56);
    side = choice(SIDES, buffer, offset + 57);
    cause = choice(CAUSES, buffer, offset + 58);
    linked = (buffer.getByte(offset + 59) & LINKED) != 0;
    immediate = (buffer.getByte(offset + 59) & IMMEDIATE) != 0;
    failedChanges = (buffer.getByte(offset + 59) & 0xff) >> FAILED_CHANGES_SHIFT;
  }

  public void copyFrom(Order other) {
    id = other.id;
    rootId = other.rootId;
    quantity = other.quantity;
    price = other.price;
    causeTimeNs = other.causeTimeNs;
    maxAgeNs = other.maxAgeNs;
    strategy = other.strategy;
    symbol = other.symbol;
    kind = other.kind;
    side = other.side;
    cause = other.cause;
    linked = other.linked;
    immediate = other.immediate;
    failedChanges = other.failedChanges;
  }

  /** Returns whether both ask the same of the venue. */
  public boolean sameTerms(Order other) {
    return id == other.id
        && rootId == other.rootId
        && kind == other.kind
        && symbol == other.symbol
        && side == other.side
        && quantity == other.quantity
        && price == other.price
        && immediate == other.immediate;
  }

  static <T> T choice(T[] values, DirectBuffer buffer, int offset) {
    int index = buffer.getByte(offset) & 0xff;
    MalformedException.check(index < values.length, "an order has an unknown code");
    return values[index];
  }
}
