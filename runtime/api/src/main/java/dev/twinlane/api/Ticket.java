package dev.twinlane.api;

/** A new order being filled in. Nothing happens until {@link #send}. */
public interface Ticket {
  int MAX_LEGS = 1024;
  int MAX_PROFILE = 63;

  /**
   * Has the order sent however late in its trading day, as a hedge should be. Other orders are
   * cancelled unsent once they are older than the deployment allows. It covers every leg. An
   * operator's halt cancels even these.
   */
  Ticket mustSend();

  /** Has every leg take what it can at once. The exchange cancels the rest. */
  Ticket immediateOrCancel();

  /** Has every leg trade at once and in full, or not at all. Each leg is judged by itself. */
  Ticket fillOrKill();

  /**
   * Has the venue refuse any leg, and any replace of it, that would trade at once. It goes only
   * with limit orders for the day.
   */
  Ticket postOnly();

  /** Has every leg trade in the opening auction alone. The venue cancels the rest. */
  Ticket atOpen();

  /** Has every leg trade in the closing auction alone. The venue cancels the rest. */
  Ticket atClose();

  /**
   * Has every leg carry the account and the FIX tags that the venue's settings give a number, from
   * 1 to {@link #MAX_PROFILE}.
   */
  Ticket profile(int number);

  /**
   * Marks the leg that was added last, which must be a sale, as short. The runtime never sets this
   * mark, since it depends on the position of the whole firm.
   */
  Ticket shortSale();

  /**
   * Attaches a number of your own, which comes back with the events of every leg, and shows in the
   * audit trail.
   */
  Ticket tag(long tag);

  /**
   * Says which linked group this order evens out. Its fills then count for that group alone, and
   * under reduce-only a must-send order passes up to what the group lacks. It has no effect on an
   * order that is linked itself.
   *
   * @param legId the order ID of any leg of the group, or 0 for an order that is no hedge and must
   *     count for none
   */
  Ticket hedges(long legId);

  /**
   * Adds a limit order that shares the first one's fate: all are saved or all denied, and all are
   * sent or all cancelled unsent, unless a halt or the day's end comes between them. The exchange
   * still accepts, rejects and fills each leg by itself.
   */
  Ticket linkedWith(Side side, int symbol, long quantity, long price);

  /** Adds a leg to a {@linkplain Context#basket basket}, as {@link #linkedWith} does. */
  default Ticket add(Side side, int symbol, long quantity, long price) {
    return linkedWith(side, symbol, quantity, price);
  }

  /** The receipt has the first leg's order ID. Those of the other legs count up from it. */
  Receipt send();
}
