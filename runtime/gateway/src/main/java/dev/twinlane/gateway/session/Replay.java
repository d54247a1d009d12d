package dev.twinlane.gateway.session;

import dev.twinlane.gateway.fix.Fields;
import dev.twinlane.gateway.fix.MsgTypes;
import dev.twinlane.gateway.fix.Tags;

/**
 * Decides which of the venue's messages an order login asks for again. Venues limit a replay in
 * different ways: they refuse a long one, ignore it, or send only its start. So a long gap is asked
 * for in ranges, which shrink until the venue serves them. Their size outlasts a connection.
 */
final class Replay {
  /** The commonest limit among venues that publish one. */
  private static final long LONGEST_RANGE = 2500;

  /** No venue's limit is lower, so a shorter replay that fails in silence has another cause. */
  private static final long LOWEST_LIMIT = 50;

  /** A replay that has paused for this long may be over, which the echo of a TestRequest shows. */
  private static final long PAUSE_NS = 50_000_000L;

  private long range = LONGEST_RANGE;

  /** Whether the venue has refused a request without an end. */
  private boolean needsEnd;

  /** The numbers that the last request covers. */
  private long from;

  private long through;
  private boolean hasEnd;

  /** Whether the first of those numbers has come. */
  private boolean begun = true;

  private long requestNumber;

  /** The last number that was asked for a second time, since a replay had passed over it. */
  private long askedTwice;

  /** The number that was missing when a pause last drew a TestRequest. */
  private long testedAt;

  /** A connection that ended while the venue owed a whole range may have asked for too much. */
  void onNewConnection() {
    if (!begun && through - from >= LOWEST_LIMIT) {
      shrink();
    }
    begun = true;
    through = 0;
    requestNumber = 0;
    askedTwice = 0;
    testedAt = 0;
  }

  /**
   * Returns whether a new request is due for a gap, and if so takes it as made. A range follows
   * another only behind an echo, so that the tail of one replay is not taken for the next.
   */
  boolean asksFor(long expected, long highest) {
    if (expected <= through || (hasEnd && through > 0)) {
      return false;
    }
    from = expected;
    through = Math.min(highest, from + range - 1);
    hasEnd = needsEnd || through < highest;
    begun = false;
    return true;
  }

  /** Returns the EndSeqNo of the request that is being written under a number. */
  long end(long begin, long number) {
    requestNumber = number;
    return hasEnd ? Math.max(begin, Math.min(through, begin + range - 1)) : 0;
  }

  void onProgress(boolean gapIsClosed) {
    begun = true;
    through = gapIsClosed ? 0 : through;
  }

  /** Some venues end a range with a GapFill over all that follows it, reports included. */
  long vouchedFor(long newNumber) {
    return hasEnd && through > 0 ? Math.min(newNumber, through + 1) : newNumber;
  }

  /** An engine can lose a message of its replay, as when it sends a new one at the same moment. */
  void onPassedOver(long expected) {
    if (askedTwice != expected) {
      askedTwice = expected;
      through = 0;
    }
  }

  /** Returns whether to send a TestRequest with the ID {@link #testId}. */
  boolean testsPause(long expected, long pausedNs) {
    boolean due =
        begun
            && through > 0
            && (pausedNs > PAUSE_NS || expected == through + 1)
            && testedAt != expected;
    testedAt = due ? expected : testedAt;
    return due;
  }

  static String testId(long expected) {
    return "replay-" + expected;
  }

  /** The venue has echoed and replayed no more. If it fell short, it serves only that many. */
  void onOver(long expected) {
    if (expected <= through && expected - from >= LOWEST_LIMIT) {
      range = expected - from;
    }
    through = 0;
  }

  boolean isRefusedBy(Fields reject) {
    return requestNumber != 0
        && !reject.flag(Tags.POSS_DUP_FLAG)
        && (reject.text(Tags.REF_SEQ_NUM).isEmpty()
            ? reject.is(Tags.REF_MSG_TYPE, MsgTypes.RESEND_REQUEST)
            : reject.is(Tags.REF_SEQ_NUM, Long.toString(requestNumber)));
  }

  /** Returns whether a smaller request is left to try. */
  boolean retriesRefusal() {
    boolean retries = !hasEnd || through > from;
    if (retries) {
      shrink();
    } else {
      range = LONGEST_RANGE;
    }
    begun = true;
    through = 0;
    requestNumber = 0;
    return retries;
  }

  private void shrink() {
    range = hasEnd ? Math.max(1, (through - from + 1) / 2) : range;
    needsEnd = true;
  }
}
