package dev.twinlane.api;

/** An order that rests at the exchange or is on its way there. */
public interface OpenOrder {
  long orderId();

  int symbol();

  Side side();

  /**
   * Returns its limit price, or 0 for a market order. A replace changes it once the exchange has
   * accepted that.
   */
  long price();

  long leavesQuantity();

  long tag();

  /** Returns the log time at which it was new. */
  long createdNs();

  /** Returns whether the order itself, or a cancel or replace of it, awaits an answer. */
  boolean isPending();

  /** Returns whether a cancel awaits an answer. */
  boolean isCancelling();
}
