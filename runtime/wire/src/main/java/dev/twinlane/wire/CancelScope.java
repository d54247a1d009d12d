package dev.twinlane.wire;

/** Which of a strategy's resting orders a venue cancels without the strategy's asking. */
public enum CancelScope {
  NONE,
  /** Those that need looking after. A hedge, an order for an auction or an operator's does not. */
  QUOTES,
  ALL;

  /** Takes the order as it was first sent. */
  public boolean covers(Order root) {
    return switch (this) {
      case NONE -> false;
      case QUOTES ->
          root.maxAgeNs != Order.NEVER_EXPIRES
              && root.auction == Order.Auction.NONE
              && root.cause != Order.Cause.MANUAL;
      case ALL -> true;
    };
  }
}
