package dev.twinlane.wire;

/** Which of a strategy's resting orders a venue cancels without the strategy's asking. */
public enum CancelScope {
  NONE,
  /** Those that need looking after. A hedge or an order for an auction does not. */
  QUOTES,
  ALL;

  /** Takes the order as it was first sent. */
  public boolean covers(Order root) {
    return switch (this) {
      case NONE -> false;
      case QUOTES -> root.maxAgeNs != Order.NEVER_EXPIRES && root.auction == Order.Auction.NONE;
      case ALL -> true;
    };
  }
}
