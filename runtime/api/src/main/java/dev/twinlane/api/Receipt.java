package dev.twinlane.api;

/** The runtime's immediate answer to a request. It is valid until the next request. */
public interface Receipt {
  /** Returns whether the request passed the risk limits. Its outcome then comes as an event. */
  default boolean isSaved() {
    return denial() == Denial.NONE;
  }

  Denial denial();

  /**
   * Returns the order's ID, or 0 after a denial. Each linked leg's ID is one more than the last.
   */
  long orderId();
}
