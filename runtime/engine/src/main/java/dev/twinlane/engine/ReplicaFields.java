package dev.twinlane.engine;

import dev.twinlane.wire.OrderIds;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A replica's single values: its time, session, epochs, last IDs, fault and contradiction. */
public final class ReplicaFields {
  /**
   * The fields, each with its slot, which never changes. Those from {@link #RULES} on lie in the
   * {@link Ledger}'s tail, which has room up to slot 50. Any other change of a replica's layout
   * needs a new {@link #LAYOUT}.
   */
  public enum Field {
    LAYOUT_VERSION(0),
    TIME_NS(1),
    MARKET_OPEN(2),
    EPOCH(3),
    FENCED_EPOCH(4),
    LAST_SAVED_ID(5),
    LAST_TAKEN_ID(6),
    PAUSED(7),
    /** 1 once {@code onStart} has ended well. */
    STARTED(8),
    /** The last trading day that opened, or 0. */
    DAY(9),
    /** The day that the strategy believes open, or 0. A faulted one hears nothing. */
    TOLD_OPEN(10),
    /** The runtime cancels every open order whose ID is below this. */
    CANCEL_BELOW_ID(11),
    /** The position of the halt that stands, or 0. */
    HALTED_AT(12),
    /** 1 while it is latched off. */
    RUNAWAY(13),
    /** The log time by which the orders saved so far are paid for, at the rate allowed. */
    ORDERS_PAID_NS(14),
    /** Likewise for breaches of its limits. */
    BREACHES_PAID_NS(15),
    DENIALS(16),
    LAST_DENIAL(17),
    LAST_DENIAL_NS(18),
    /** The version of the {@link Entry.Rules} in force. */
    RULES(19),
    /** When the present trading day opened. */
    OPENED_NS(20),
    /** 1 while fills of the present day may have come before the rules that keep them apart. */
    DAYS_FILLS_UNKNOWN(21),
    /**
     * Above 0 while only hedges and orders that shrink a position pass. Under {@link
     * Rule#ONLY_HEDGES_PASS}, the orders from before that have IDs below it.
     */
    REDUCE_ONLY(22),
    /** How many linked groups were dropped from their table for lack of room. */
    GROUPS_FORGOTTEN(23),
    /**
     * While an {@link Entry.LateStart} holds it back, until when it waits for prices. While it is
     * frozen, 1 less the time at which that began. Else 0.
     */
    PRICES_BY_NS(24),
    /** From version 2 of the rules, log time as the feed alone has moved it. */
    FEED_TIME_NS(25),
    /**
     * Until its first open, a strategy restored from an open day has heard any open up to this
     * time. Else 0.
     */
    RESTORED_OPEN_NS(26),
    /** Until the feed reaches this time, a want of rate is due to a backlog, and no breach. */
    RATE_EXCUSED_NS(27),
    /** From version 2 of the rules, how many changes have failed since the one in force. */
    FAILED_CHANGES(28),
    /** 1 while the feed is silent. */
    FEED_SILENT(29),
    /** 1 while the strategy believes so. A faulted one hears nothing. */
    TOLD_SILENT(30),
    /** Under reduce-only, how much more value its hedges may add to positions. */
    HEDGE_ROOM(31),
    /** While it is on its way to another lane, the position from which its code hears nothing. */
    FROZEN_AT(44),
    /** The number under which it goes on in another lane, or 0. */
    SUCCESSOR(45),
    /** How many reports its predecessor in another lane has passed on. */
    LATE_REPORTS(38),
    /** How many ticks it has not heard. Below 0 it was told of none, and above 0 of the first. */
    UNHEARD_TICKS(39),
    /** The position of the change that brought its present code, or 0. */
    CODE_FROM(40),
    /** The log time at which the latest flatten gives up, or 0 if it was resumed since. */
    FLATTEN_UNTIL_NS(48),
    /** While reports are late, the time before which it has them all. Otherwise 0. */
    REPORTS_LATE_NS(49),
    /** 1 once the last emitter of a strategy that was retired while suspended has finished. */
    WOUND_UP(50),
    /** As {@link LastSetting} packs it, or 0. */
    LAST_SETTING(47),
    /** The orders from before the last close have IDs below this. Later ones are the next day's. */
    CLOSED_BELOW_ID(46),
    ;

    private final int slot;

    Field(int slot) {
      this.slot = slot;
    }

    public int slot() {
      return slot;
    }
  }

  static final int LAYOUT = 4;

  private static final int TEXT_WORDS = 32;
  private static final int HEAD_FIELDS = Field.RULES.slot;
  private static final int FAULT = HEAD_FIELDS;
  private static final int CONTRADICTION = FAULT + TEXT_WORDS;
  static final int WORDS = CONTRADICTION + TEXT_WORDS;

  static final int TAIL_WORDS = 32;

  private final Region words;
  private final Region tail;
  private long knownRules = -1;
  private String fault;
  private String contradiction;

  ReplicaFields(Region words, Region tail) {
    this.words = words;
    this.tail = tail;
    fault = readText(FAULT);
    contradiction = readText(CONTRADICTION);
  }

  public long get(Field field) {
    int index = field.slot;
    return index < HEAD_FIELDS ? words.get(index) : tail.get(index - HEAD_FIELDS);
  }

  public void set(Field field, long value) {
    int index = field.slot;
    if (index < HEAD_FIELDS) {
      words.set(index, value);
    } else {
      tail.set(index - HEAD_FIELDS, value);
    }
  }

  /** Returns whether a rule is in force. */
  public boolean follows(Rule rule) {
    knownRules = tail.getKnown(Field.RULES.slot - HEAD_FIELDS, knownRules);
    return knownRules >= rule.since();
  }

  /** Raises a field to {@code value}, and returns whether it was lower. */
  public boolean raise(Field field, long value) {
    boolean lower = get(field) < value;
    if (lower) {
      set(field, value);
    }
    return lower;
  }

  String fault() {
    return fault;
  }

  void setFault(String text) {
    fault = writeText(FAULT, text);
  }

  public String contradiction() {
    return contradiction;
  }

  public void setContradiction(String text) {
    contradiction = writeText(CONTRADICTION, text);
  }

  /** Stores as much of the text as fits, as one line, and returns that. */
  private String writeText(int first, String text) {
    byte[] line = text.replaceAll("\\p{Cntrl}", " ").getBytes(StandardCharsets.UTF_8);
    ByteBuffer bytes = ByteBuffer.wrap(Arrays.copyOf(line, TEXT_WORDS * Long.BYTES));
    for (int i = 0; i < TEXT_WORDS; i++) {
      words.set(first + i, bytes.getLong());
    }
    return readText(first);
  }

  private String readText(int first) {
    byte[] bytes = new byte[TEXT_WORDS * Long.BYTES];
    ByteBuffer view = ByteBuffer.wrap(bytes);
    for (int i = 0; i < TEXT_WORDS; i++) {
      view.putLong(words.get(first + i));
    }
    return new String(bytes, StandardCharsets.UTF_8).trim();
  }

  /** Returns the ID of the first intent that the entry at a position causes. */
  public long firstIdAt(long position) {
    return follows(Rule.MANY_REQUESTS_AT_ONCE)
        ? OrderIds.of(position, 0)
        : OrderIds.former(position, 0);
  }
}
