package dev.twinlane.api;

/** All that a strategy can see and do during a callback. */
public interface Context extends Configuration {
  int TIMERS = 16;

  /**
   * Returns log time: nanoseconds since 1970 on the exchange's clock, as of the latest event. It
   * never goes back, and is 0 in {@link Strategy#onStart}. In {@link Strategy#onRestore} from a
   * backup, it is the time of the restore by the operator's clock, and log time then starts anew.
   */
  long timeNs();

  /** Returns when the present trading day opened, even for a strategy that was deployed later. */
  long openTimeNs();

  boolean isMarketOpen();

  /**
   * Returns when the session of a symbol's venue opens by its calendar: the one that is under way,
   * or else the next. It is 0 if the venue has no calendar.
   */
  long sessionOpenNs(int symbol);

  /** Returns when that session closes, which may be early, or 0. */
  long sessionCloseNs(int symbol);

  /** Returns the trading day, from 1. It changes at an open, and is 0 before the first one seen. */
  int tradingDay();

  /**
   * Returns whether it is paused, halted or latched off. Events still come, but only cancels are
   * saved.
   */
  boolean isPaused();

  /** Returns whether only must-send hedges, and orders that shrink a position, are saved. */
  boolean isReduceOnly();

  /** Returns whether the feed is silent. See {@link Strategy#onFeedSilent}. */
  boolean isFeedSilent();

  /** Returns the price of a symbol's last quote or trade, or 0 if it has had none. */
  long lastPrice(int symbol);

  /**
   * Returns how long ago {@link #lastPrice} was published, or {@code Long.MAX_VALUE} if unknown.
   */
  long priceAgeNs(int symbol);

  /** Returns the shares held: the last start-of-day position, plus bought, minus sold. */
  long position(int symbol);

  /** Returns the average price at which the position was opened, or 0 if there is none. */
  long averagePrice(int symbol);

  /**
   * Returns the profit on shares that have been closed, at average cost. Each profit is in 1/10,000
   * of the currency, and includes the {@link #multiplier}.
   */
  long realizedPnl(int symbol);

  /**
   * Returns the whole profit at {@code markPrice}, less that at the last price before the day
   * opened.
   */
  long dayPnl(int symbol, long markPrice);

  /** Returns the profit that closing the position at {@code markPrice} would add. */
  long unrealizedPnl(int symbol, long markPrice);

  /** Returns the most that could still fill on one side, counting replaces under way. */
  long workingQuantity(int symbol, Side side);

  int openOrderCount();

  /** Returns an open order, where 0 is the oldest. The next call reuses the object. */
  OpenOrder openOrder(int index);

  /** Returns an order's index for {@link #openOrder}, or -1 if it is not open. */
  int openOrderIndex(long orderId);

  /** Starts a limit order for the day. The next call reuses the ticket. */
  Ticket order(Side side, int symbol, long quantity, long price);

  /** Starts an order that takes what it can at any price. The exchange cancels the rest. */
  Ticket marketOrder(Side side, int symbol, long quantity);

  /**
   * Starts a group of up to {@link Ticket#MAX_LEGS} linked limit orders, which are saved or denied
   * whole. One that gets no leg is denied for its {@link Denial#QUANTITY}, which is no breach.
   */
  Ticket basket();

  default Receipt buy(int symbol, long quantity, long price) {
    return order(Side.BUY, symbol, quantity, price).send();
  }

  default Receipt sell(int symbol, long quantity, long price) {
    return order(Side.SELL, symbol, quantity, price).send();
  }

  /** Asks to cancel an order. A cancel is sent at any time until the trading day ends. */
  Receipt cancel(long orderId);

  /** Asks that {@code quantity} rest at {@code price} from now on, whatever has filled so far. */
  Receipt replace(long orderId, long quantity, long price);

  /**
   * Sets or moves a timer, numbered from 0 up to {@link #TIMERS}. It fires once, at the first clock
   * entry at or after {@code atNs}. Clock entries come about every 5 ms.
   */
  void setTimer(int timer, long atNs);

  void cancelTimer(int timer);

  /**
   * Writes a line that operators can read, even if the callback then throws. It is no part of the
   * strategy's state. A worker keeps the last 256 lines, of up to 500 characters.
   */
  void log(String text);

  /**
   * Likewise, with a number in the place of {@code {}}. It makes no garbage, as joining text would.
   */
  void log(String text, long value);

  /** Likewise, with two numbers. */
  void log(String text, long first, long second);
}
