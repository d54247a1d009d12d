package dev.twinlane.log.frame;

/**
 * What a heartbeat says of its sender. Elections, recovery and the tie-break all work from this
 * repeated state and not from requests and replies, so no step can time out on a slow link.
 */
public final class Flags {
  public static final int RECOVERING = 1;

  /** Asks for votes, on the log that the heartbeat describes. */
  public static final int CANDIDATE = 1 << 1;

  public static final int LEADER = 1 << 2;
  public static final int HEARS_YOU = 1 << 3;
  public static final int HEARS_THIRD = 1 << 4;

  /** The pre-vote: the sender backs no other leader or candidate. */
  public static final int OPEN = 1 << 5;

  /** The sender's vote in this term is durably the receiver's. */
  public static final int GRANTED = 1 << 6;

  /** The sender's vote in this term is not to be had. */
  public static final int SPENT = 1 << 7;

  /** The sender takes batches from the receiver. */
  public static final int ACCEPTS = 1 << 8;

  public static final int FIT = 1 << 9;
  public static final int STALLED = 1 << 10;

  /** This term's leader asks the other site to stand at once. The witness repeats it. */
  public static final int HANDOVER = 1 << 11;

  /** The tie-break chose the receiver. */
  public static final int CHOSEN = 1 << 12;

  /** The tie-break chose the other site. */
  public static final int SHUNNED = 1 << 13;

  public static final int HOLDS_BATCHES = 1 << 14;

  /** The sender's site could act on what is committed. Only the tie-break asks. */
  public static final int USEFUL = 1 << 15;

  /** The leader's input reaches the sender first, so batches may name it instead of holding it. */
  public static final int SHARES_INPUT = 1 << 16;

  /** The sender's disk has no room for a term's entries, though it may have for a vote. */
  public static final int NO_ROOM = 1 << 17;

  /** The witness could elect the sending site, which would first fetch what it lacks from there. */
  public static final int ELECTABLE = 1 << 18;

  /** The witness has dropped entries that the receiver lacks, or had no room for them. */
  public static final int TOO_FAR_BEHIND = 1 << 19;

  /** The sender's site could act on it in time. Only the tie-break asks. */
  public static final int PROMPT = 1 << 20;

  /** The sender hears some log node of the other site, of this lane or not. */
  public static final int HEARS_SITE = 1 << 21;

  /** The sender has yet to read back entries of which the witness still has a copy. */
  public static final int UNREAD = 1 << 22;

  /** The sender's disk works, but so slowly that the witness may fill before it has caught up. */
  public static final int CRAWLS = 1 << 23;

  /** The witness has used half of its quota. */
  public static final int FILLING = 1 << 24;

  /** The sender's input waits behind what a standstill left. Only the tie-break asks. */
  public static final int DRAWS_BACKLOG = 1 << 25;

  /** Five bits from here on tell of the sender's room for ticks. See {@code TickRoom}. */
  public static final int TICK_ROOM_SHIFT = 26;

  /** An operator has handed over workers of the sender's site. Only the tie-break asks. */
  public static final int DRAINED = 1 << 31;

  private Flags() {}

  public static int when(boolean condition, int flag) {
    return condition ? flag : 0;
  }
}
