package dev.twinlane.gateway.state;

/**
 * What a message of the venue says about an order, in no dialect.
 *
 * @param originalId the ID that a change refers to, or empty
 * @param refusedNumber for {@link Kind#MESSAGE_REJECTED}, the number of our message, or 0 if the
 *     venue gave only its ID
 * @param filledQuantity all that has filled of the order, with this
 */
public record Execution(
    Kind kind,
    String clientOrderId,
    String originalId,
    String venueOrderId,
    String executionId,
    long refusedNumber,
    long timeNs,
    long lastQuantity,
    long lastPrice,
    long filledQuantity,
    long leavesQuantity,
    String text) {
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
    /** A fill is taken back or corrected. */
    BUSTED,
    /** Something that no report can express, such as a restatement. */
    OTHER,
    /** A cancel or a replace is refused, since the venue has no such order, or has ended it. */
    NOTHING_TO_CHANGE
  }
}
