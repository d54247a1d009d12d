package dev.twinlane.log;

/**
 * What a heartbeat says of its sender. Elections, recovery and the tie-break all work from this
 * repeated state and not from requests and replies, so no step can time out on a slow link.
 */
final class Flags {
  static final int RECOVERING = 1;

  /** Asks for votes, on the log that the heartbeat describes. */
  static final int CANDIDATE = 1 << 1;

  static final int LEADER = 1 << 2;
  static final int HEARS_YOU = 1 << 3;
  static final int HEARS_THIRD = 1 << 4;

  /** The pre-vote: the sender backs no other leader or candidate. */
  static final int OPEN = 1 << 5;

  /** The sender's vote in this term is durably the receiver's. */
  static final int GRANTED = 1 << 6;

  /** The sender's vote in this term is not to be had. */
  static final int SPENT = 1 << 7;

  /** The sender takes batches from the receiver. */
  static final int ACCEPTS = 1 << 8;

  static final int FIT = 1 << 9;
  static final int STALLED = 1 << 10;

  /** This term's leader asks the other site to stand at once. The witness repeats it. */
  static final int HANDOVER = 1 << 11;

  /** The tie-break chose the receiver. */
  static final int CHOSEN = 1 << 12;

  /** The tie-break chose the other site. */
  static final int SHUNNED = 1 << 13;

  static final int HOLDS_BATCHES = 1 << 14;

  /** The sender's site could act on what is committed. Only the tie-break asks. */
  static final int USEFUL = 1 << 15;

  private Flags() {}

  static int when(boolean condition, int flag) {
    return condition ? flag : 0;
  }
}
