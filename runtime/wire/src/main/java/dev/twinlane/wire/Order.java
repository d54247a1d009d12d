package dev.twinlane.wire;

import dev.twinlane.api.Side;
import dev.twinlane.api.Ticket;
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

  public static final int MAX_SELF_TRADE_GROUP = 127;

  /** What is asked of the venue. */
  public enum Kind {
    NEW,
    CANCEL,
    REPLACE
  }

  /** The auction in which alone an order trades. */
  public enum Auction {
    NONE,
    OPEN,
    CLOSE
  }

  /** The kind of event that led to the intent. */
  public enum Cause {
    TICK,
    REPORT,
    TIMER,
    COMMAND,
    SIGNAL,
    /** An operator gave the order, or had the strategy flattened. */
    MANUAL
  }

  /** Allows for the time from the emitter's check to the socket, and for jitter on the way. */
  private static final long AGE_MARGIN_NS = 5_000_000L;

  // The word of codes has the symbol in its low bits. Every bit of the high half is in use, so the
  // cause's third bit lies below that.
  private static final int THIRD_CAUSE_BIT = 31;
  private static final long SYMBOL = (1L << THIRD_CAUSE_BIT) - 1;
  private static final int KIND_SHIFT = 32;
  private static final int AUCTION_SHIFT = 34;
  private static final long SHORT_SALE = 1L << 36;
  private static final long FILL_OR_KILL = 1L << 37;
  private static final long POST_ONLY = 1L << 38;
  private static final long TAGGED = 1L << 39;
  private static final int SIDE_SHIFT = 40;
  private static final int SELF_TRADE_GROUP_SHIFT = 41;
  private static final int CAUSE_SHIFT = 48;
  private static final int PROFILE_SHIFT = 50;

  private static final long IMMEDIATE = 1L << 57;
  private static final int FAILED_CHANGES_SHIFT = 58;

  /** The codes that a venue is told, and so must give back. */
  private static final long TERMS =
      SYMBOL
          | ((1L << CAUSE_SHIFT) - (1L << KIND_SHIFT))
          | (long) Ticket.MAX_PROFILE << PROFILE_SHIFT
          | IMMEDIATE;

  private static final Kind[] KINDS = Kind.values();
  private static final Auction[] AUCTIONS = Auction.values();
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

  /** Whether what does not fill at once is cancelled. */
  public boolean immediate;

  /** Whether an {@link #immediate} order trades only if all of it can. */
  public boolean fillOrKill;

  /** Whether a sale is marked as short. */
  public boolean shortSale;

  /** Whether it is refused if it would trade at once. */
  public boolean postOnly;

  public Auction auction = Auction.NONE;

  /** Orders that share this number do not trade with each other, unless it is 0. */
  public int selfTradeGroup;

  /** See {@link Ticket#profile}. It is 0 for none. */
  public int profile;

  /** See {@link Ticket#tag}. Only a new order has one. */
  public long tag;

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
    return (immediate || auction != Auction.NONE) && price == 0;
  }

  /**
   * Returns {@link #rootId} as it is stored. A new order names itself there, which leaves the word
   * free to hold its tag.
   */
  public long rootWord() {
    return rootId + tag;
  }

  /** Returns all its small fields as one word, which the wire, the seal and the outbox share. */
  public long codes() {
    return (symbol & SYMBOL)
        | (long) kind.ordinal() << KIND_SHIFT
        | (shortSale ? SHORT_SALE : 0)
        | (fillOrKill ? FILL_OR_KILL : 0)
        | (long) auction.ordinal() << AUCTION_SHIFT
        | (postOnly ? POST_ONLY : 0)
        | (tag != 0 ? TAGGED : 0)
        | (long) side.ordinal() << SIDE_SHIFT
        | (long) selfTradeGroup << SELF_TRADE_GROUP_SHIFT
        | (long) profile << PROFILE_SHIFT
        | (long) (cause.ordinal() & 3) << CAUSE_SHIFT
        | (long) (cause.ordinal() >> 2) << THIRD_CAUSE_BIT
        | (linked ? LINKED : 0)
        | (immediate ? IMMEDIATE : 0)
        | (long) failedChanges << FAILED_CHANGES_SHIFT;
  }

  /**
   * Takes in {@link #rootWord} and {@link #codes}, once {@link #id} is set. Throws {@link
   * MalformedException} at a code that it does not know, since an order must not go out with a term
   * left off.
   */
  public void setWords(long rootWord, long codes) {
    boolean tagged = (codes & TAGGED) != 0;
    rootId = tagged ? id : rootWord;
    tag = rootWord - rootId;
    MalformedException.check(tagged == (tag != 0), "an order has an unknown code");
    symbol = (int) (codes & SYMBOL);
    kind = choice(KINDS, (int) (codes >>> KIND_SHIFT) & 3);
    auction = choice(AUCTIONS, (int) (codes >>> AUCTION_SHIFT) & 3);
    postOnly = (codes & POST_ONLY) != 0;
    shortSale = (codes & SHORT_SALE) != 0;
    fillOrKill = (codes & FILL_OR_KILL) != 0;
    side = SIDES[(int) (codes >>> SIDE_SHIFT) & 1];
    selfTradeGroup = (int) (codes >>> SELF_TRADE_GROUP_SHIFT) & MAX_SELF_TRADE_GROUP;
    cause =
        choice(
            CAUSES, (int) (((codes >>> CAUSE_SHIFT) & 3) | ((codes >>> THIRD_CAUSE_BIT) & 1) << 2));
    profile = (int) (codes >>> PROFILE_SHIFT) & Ticket.MAX_PROFILE;
    linked = (codes & LINKED) != 0;
    immediate = (codes & IMMEDIATE) != 0;
    failedChanges = (int) (codes >>> FAILED_CHANGES_SHIFT);
  }

  public void write(MutableDirectBuffer buffer, int offset) {
    buffer.putLong(offset, id);
    buffer.putLong(offset + 8, rootWord());
    buffer.putLong(offset + 16, quantity);
    buffer.putLong(offset + 24, price);
    buffer.putLong(offset + 32, causeTimeNs);
    buffer.putLong(offset + 40, maxAgeNs);
    buffer.putInt(offset + 48, strategy);
    buffer.putLong(offset + 52, codes());
  }

  public void read(DirectBuffer buffer, int offset) {
    id = buffer.getLong(offset);
    quantity = buffer.getLong(offset + 16);
    price = buffer.getLong(offset + 24);
    causeTimeNs = buffer.getLong(offset + 32);
    maxAgeNs = buffer.getLong(offset + 40);
    strategy = buffer.getInt(offset + 48);
    setWords(buffer.getLong(offset + 8), buffer.getLong(offset + 52));
  }

  /**
   * Returns whether it is an order for the opening auction that follows the close at a position of
   * its lane. It belongs to the day after that close, and so do its fills, whenever they come.
   */
  public boolean isForOpenAfter(long closePosition) {
    return auction == Auction.OPEN && OrderIds.position(rootId) >= closePosition;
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
    postOnly = other.postOnly;
    auction = other.auction;
    selfTradeGroup = other.selfTradeGroup;
    profile = other.profile;
    tag = other.tag;
    shortSale = other.shortSale;
    failedChanges = other.failedChanges;
  }

  /** Returns whether both ask the same of the venue. */
  public boolean sameTerms(Order other) {
    return id == other.id
        && rootId == other.rootId
        && quantity == other.quantity
        && price == other.price
        && termCodes() == other.termCodes();
  }

  /** Returns those of its {@link #codes} that a venue is told. */
  public long termCodes() {
    return codes() & TERMS;
  }

  /** Returns a word for each term that a plain day order lacks, with spaces between. */
  public String describeTerms() {
    String lasting = fillOrKill ? "fok " : immediate ? "ioc " : "";
    return (lasting
            + (auction == Auction.NONE ? "" : auction == Auction.OPEN ? "at-open " : "at-close ")
            + (postOnly ? "post-only " : "")
            + (shortSale ? "short " : "")
            + (profile == 0 ? "" : "profile-" + profile))
        .strip();
  }

  static <T> T choice(T[] values, int index) {
    MalformedException.check(index < values.length, "an order has an unknown code");
    return values[index];
  }
}
