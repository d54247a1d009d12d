package dev.twinlane.gateway.state;

import dev.twinlane.api.Reason;
import dev.twinlane.api.Side;
import dev.twinlane.wire.Report;

/**
 * What a message of the venue says about an order, in no dialect.
 *
 * @param originalId the ID that a change refers to, or empty
 * @param refusedNumber for {@link Kind#MESSAGE_REJECTED}, the number of our message, or 0 if the
 *     venue gave only its ID
 * @param resent whether the venue says that it may have sent this before, under another number
 * @param symbol its number, or -1 if it is not listed or the side is not given
 * @param lastPrice a fill's price, or the limit after a restatement, or 0
 * @param filledQuantity all that has filled of the order, with this
 * @param leavesQuantity or {@link #UNSTATED}
 */
public record Execution(
    Kind kind,
    String clientOrderId,
    String originalId,
    long refusedNumber,
    long timeNs,
    boolean resent,
    int symbol,
    Side side,
    long lastQuantity,
    long lastPrice,
    long filledQuantity,
    long leavesQuantity,
    Reason reason,
    Report.Details details) {
  public static final long UNSTATED = -1;

  /** Returns it for a message whose number the log does not know exactly. */
  Execution withoutNumber() {
    return new Execution(
        kind,
        clientOrderId,
        originalId,
        0,
        timeNs,
        resent,
        symbol,
        side,
        lastQuantity,
        lastPrice,
        filledQuantity,
        leavesQuantity,
        reason,
        details);
  }

  ReportStream.Occasion occasion() {
    return new ReportStream.Occasion(timeNs, reason, details);
  }

  /** What happened. The log stores these by position, so new ones go last. */
  public enum Kind {
    /** A new order or a replace has taken effect. */
    ACCEPTED,
    /** The request has arrived, and is not decided. */
    PENDING,
    REJECTED,
    /** A cancel or a replace is refused, and the order stays as it was. */
    CHANGE_REJECTED,
    /** A whole message is refused. */
    MESSAGE_REJECTED,
    FILL,
    /** The order rests no more, whether or not that was asked for. */
    CANCELLED,
    /** In answer to a question: the order rests. */
    FOUND_RESTING,
    /** In answer to a question: the order was cancelled. */
    FOUND_CANCELLED,
    /** In answer to a question, something that proves nothing. */
    INCONCLUSIVE,
    /** A fill is taken back. */
    BUSTED,
    /** A fill gets another quantity or price. */
    CORRECTED,
    /** The venue has changed the order unasked. */
    RESTATED,
    /** Something that no report can express. */
    OTHER,
    /** A cancel or a replace is refused, since the venue has no such order, or has ended it. */
    NOTHING_TO_CHANGE
  }
}
