package dev.twinlane.api;

/** News of one of the strategy's orders. */
public interface OrderEvent {
  /** What the strategy had asked for. */
  enum Request {
    NEW,
    CANCEL,
    REPLACE
  }

  /** Returns the ID that the order got when it was new. Cancels and replaces keep it. */
  long orderId();

  /** Returns the request that this answers; {@code NEW} for a fill or an unsolicited cancel. */
  Request request();

  int symbol();

  Side side();

  /** Returns the quantity traded, for a fill or a bust; otherwise the quantity in the request. */
  long quantity();

  /**
   * Returns the price traded at, for a fill or a bust, and the new limit for a restatement;
   * otherwise the price in the request.
   */
  long price();

  /** Returns how much of the order is still open. Zero means that it is done. */
  long leavesQuantity();

  /** Returns the order's {@link Ticket#tag}, or 0 if this answers a change of one that was done. */
  long tag();

  Reason reason();
}
