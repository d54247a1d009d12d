package dev.twinlane.api;

/**
 * Why the runtime refused a request. The exchange never hears of it, and no event follows. Replicas
 * store the ordinal, so new constants go last.
 */
public enum Denial {
  /** The request was saved. */
  NONE,
  /** Nothing can be sent from {@code onStart}, {@code onUpgrade} or {@code onReconfigure}. */
  STARTING,
  /** An operator has paused the strategy. It can still cancel. */
  PAUSED,
  /** An operator has halted the strategy. It can still cancel. */
  HALTED,
  /**
   * It broke its limits too often, and is latched off until an operator resumes it. It can still
   * cancel.
   */
  RUNAWAY,
  /** The quantity is not positive, or is above the deployment's limit. */
  QUANTITY,
  /** The price is not positive, or is above 2^40 - 1. */
  PRICE,
  /** The order is worth more than the deployment's limit. */
  NOTIONAL,
  /** A buy lies too far above the offer, or a sell too far below the bid. */
  PRICE_BAND,
  /** The order cannot be valued, because its symbol has had no fitting quote or trade. */
  NO_MARKET_PRICE,
  /** Too many new orders and replaces were saved lately. */
  RATE,
  /**
   * If it and all working orders on its side filled, the position would pass its limit in shares or
   * value.
   */
  POSITION,
  OPEN_ORDERS,
  /** Too many requests await their outcome. */
  OUTBOX_FULL,
  /** One tick, report or clock entry can cause 4,096 requests at most. */
  EVENT_FULL,
  /** The order to cancel or replace is not open. */
  UNKNOWN_ORDER,
  /** A cancel of the order already awaits its answer. */
  ALREADY_CANCELLING,
  /** The position would cost more than the books can hold: 9.2 * 10^18 in units of price. */
  COST,
  /** An operator allows only must-send hedges, and orders that shrink a position. */
  REDUCE_ONLY,
  /** The feed is silent, and the order is neither must-send nor shrinks a position. */
  FEED_SILENT,
  /**
   * The gross value would pass the strategy's share of a group's limit. The share may soon grow.
   */
  GROUP_GROSS,
  /** Likewise for the net value. */
  GROUP_NET,
  /** Likewise for the position in the order's symbol. */
  GROUP_POSITION,
  /**
   * One of its groups has reached its limit on the day's loss, and the order closes no position.
   */
  GROUP_LOSS,
  /** The symbol is on a group's restricted list, and the order closes no position. */
  RESTRICTED
}
