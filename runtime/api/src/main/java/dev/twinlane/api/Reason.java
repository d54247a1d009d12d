package dev.twinlane.api;

/**
 * Why an order event came about, where the venue makes that plain. The log stores these by
 * position, so new ones go last.
 */
public enum Reason {
  NONE,
  /** A fill came after the order had been reported as ended. */
  AFTER_END,
  /** A bust and the fill that follows it are one correction of a trade. */
  CORRECTION,
  /** The order would have traded with another of the firm's. */
  SELF_TRADE,
  /** A post-only order would have traded at once. */
  WOULD_TAKE,
  /** An order came too late for its auction. */
  AUCTION_OVER
}
