package dev.twinlane.gateway.state.login;

import dev.twinlane.wire.Order;
import java.util.List;

/** A message that has its number. It is written only on the connection that it is for. */
public sealed interface Outgoing {
  long number();

  /** The messages of a session that a holder may ask for. */
  enum Word {
    /** Its argument is the TestReqID that it answers, or empty. */
    HEARTBEAT,
    /** Its argument is its TestReqID. */
    TEST_REQUEST,
    /** Its argument is the first number wanted. */
    RESEND_REQUEST,
    LOGOUT
  }

  /**
   * {@code nextIncoming} is the first of the venue's numbers that the log lacks. Only a Logon that
   * resets the numbers leaves no hole, and so has the number 1.
   */
  record Logon(long number, long nextIncoming) implements Outgoing {}

  /** Is no message: how long ago earlier connections wrote what still counts against the rate. */
  record Earlier(long number, List<Long> agesNs) implements Outgoing {}

  /** Uses no number of its own, but stands for those that the venue has not consumed. */
  record GapFill(long number, long next) implements Outgoing {}

  /**
   * Is no message: a strategy's requests that are numbered and not written give way to Heartbeats.
   */
  record Withdrawal(long number, int strategy) implements Outgoing {}

  /** Is no message: a strategy's orders and replaces so far may not be written, now or again. */
  record Recall(long number, int strategy) implements Outgoing {}

  /**
   * The requests with these numbers are written again, and GapFills cover the rest below {@code
   * end}.
   */
  record Resend(long number, long end, List<Long> requests) implements Outgoing {}

  /** Is no message: the holder is to write and read nothing more, and to leave its socket open. */
  record Silence(long number) implements Outgoing {}

  /** See {@link Word}. */
  record Said(long number, Word word, String argument) implements Outgoing {}

  /**
   * A new order, a cancel or a replace.
   *
   * @param intent its kind, price and age limit
   * @param totalQuantity what has filled, and what is to rest
   */
  record Request(long number, String id, Subject order, Order intent, long totalQuantity)
      implements Outgoing {}

  /** A cancel whose answer nothing awaits or counts. It is never written again. */
  record Unawaited(long number, Request cancel) implements Outgoing {}

  /** Asks what became of the request with an ID. */
  record StatusRequest(long number, String id, Subject order) implements Outgoing {}

  /**
   * The order that a message concerns.
   *
   * @param acceptedId the last ID of its chain that the venue has not refused
   * @param venueId the venue's own name for it, or empty
   * @param account under which it rests, or empty if the settings must say. Likewise {@code ticker}
   */
  record Subject(
      String acceptedId,
      String venueId,
      String strategy,
      Order root,
      String account,
      String ticker) {
    public Subject(String acceptedId, String venueId, String strategy, Order root) {
      this(acceptedId, venueId, strategy, root, "", "");
    }
  }
}
