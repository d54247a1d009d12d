package dev.twinlane.wire;

/** Which of a strategy's resting orders a venue cancels without the strategy's asking. */
public enum CancelScope {
  NONE,
  /** Those that need looking after. A hedge, a leg, an auction's or an operator's does not. */
  QUOTES,
  ALL;

  /**
   * Returns whether a request cancels an order. Any leg may be the hedge of another that has
   * filled, so none is a quote.
   *
   * @param root the order as it was first sent
   * @param leadsLegs whether a later leg has followed it
   * @param untilNs see {@link VenueMessage.CancelAll#untilNs}
   */
  public boolean takes(Order root, boolean leadsLegs, long untilNs) {
    boolean spared = this == QUOTES && (root.linked || leadsLegs);
    return covers(root) && !spared && (untilNs == 0 || root.causeTimeNs <= untilNs);
  }

  /** Judges an order by its own terms alone, as a gateway does below cluster version 4. */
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
