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

  /** The bit of {@link #codes} that holds {@link #linked}. */
  public static final long LINKED = 1L << 56;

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

  // The word of codes has the symbol in its low half. The bits that no field has must be zero.
  private static final int KIND_SHIFT = 32;
  private static final long SHORT_SALE = 1L << 36;
  private static final long FILL_OR_KILL = 1L << 37;
  private static final int SIDE_SHIFT = 40;
  private static final int CAUSE_SHIFT = 48;

  private static final long IMMEDIATE = 1L << 57;
  private static final int FAILED_CHANGES_SHIFT = 58;

  /** The codes that a venue is told, and so must give back. */
  private static final long TERMS = ((1L << CAUSE_SHIFT) - 1) | IMMEDIATE;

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

  /** Whether an {@link #immediate} order trades only if all of it can. */
  public boolean fillOrKill;

  /** Whether a sale is marked as short. */
  public boolean shortSale;

  /**
   * How many of the strategy's last changes before it had failed. The log may learn that only
   * later, or never if another change follows first. The deployment before those was in force. Only
   * the runtime's own cancels are made in that state.
   */
  public int failedChanges;

  /** Returns whether an intent that would arrive at this age is cancelled instead. */
  public static boolean tooOldToSend(long ageNs, long maxAgeNs) {
    return ageNs + Math.min(AGE_MARGIN_NS, maxAgeNs / 10) > maxAgeNs;
  }

  public boolean isMarket() {
    return immediate && price == 0;
  }

  /**
   * Returns all its small fields as one word, which the wire, the seal and the outbox share. A new
   * field takes spare bits of it, with zero meaning what held before.
   */
  public long codes() {
    return Integer.toUnsignedLong(symbol)
        | (long) kind.ordinal() << KIND_SHIFT
        | (shortSale ? SHORT_SALE : 0)
        | (fillOrKill ? FILL_OR_KILL : 0)
        | (long) side.ordinal() << SIDE_SHIFT
        | (long) cause.ordinal() << CAUSE_SHIFT
        | (linked ? LINKED : 0)
        | (immediate ? IMMEDIATE : 0)
        | (long) failedChanges << FAILED_CHANGES_SHIFT;
  }

  /**
   * Throws {@link MalformedException} at a code that it does not know, since an order must not go
   * out with a term left off.
   */
  public void setCodes(long codes) {
    symbol = (int) codes;
    kind = choice(KINDS, (int) ((codes & ~(SHORT_SALE | FILL_OR_KILL)) >>> KIND_SHIFT) & 0xff);
    shortSale = (codes & SHORT_SALE) != 0;
    fillOrKill = (codes & FILL_OR_KILL) != 0;
    side = choice(SIDES, (int) (codes >>> SIDE_SHIFT) & 0xff);
    cause = choice(CAUSES, (int) (codes >>> CAUSE_SHIFT) & 0xff);
    linked = (codes & LINKED) != 0;
    immediate = (codes & IMMEDIATE) != 0;
    failedChanges = (int) (codes >>> FAILED_CHANGES_SHIFT);
  }

  public void write(MutableDirectBuffer buffer, int offset) {
    buffer.putLong(offset, id);
    buffer.putLong(offset + 8, rootId);
    buffer.putLong(offset + 16, quantity);
    buffer.putLong(offset + 24, price);
    buffer.putLong(offset + 32, causeTimeNs);
    buffer.putLong(offset + 40, maxAgeNs);
    buffer.putInt(offset + 48, strategy);
    buffer.putLong(offset + 52, codes());
  }

  public void read(DirectBuffer buffer, int offset) {
    id = buffer.getLong(offset);
    rootId = buffer.getLong(offset + 8);
    quantity = buffer.getLong(offset + 16);
    price = buffer.getLong(offset + 24);
    causeTimeNs = buffer.getLong(offset + 32);
    maxAgeNs = buffer.getLong(offset + 40);
    strategy = buffer.getInt(offset + 48);
    setCodes(buffer.getLong(offset + 52));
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
    fillOrKill = other.fillOrKill;
    shortSale = other.shortSale;
    failedChanges = other.failedChanges;
  }

  /** Returns whether both ask the same of the venue. */
  public boolean sameTerms(Order other) {
    return id == other.id
        && rootId == other.rootId
        && quantity == other.quantity
        && price == other.price
        && ((codes() ^ other.codes()) & TERMS) == 0;
  }

  static <T> T choice(T[] values, int index) {
    MalformedException.check(index < values.length, "an order has an unknown code");
    return values[index];
  }
}
