package dev.twinlane.gateway.data;

/** What a venue has shown on one connection of how it keeps its books. */
final class Habits {
  /** Whether it was asked for whole books. */
  boolean fullBooks;

  boolean sendsSnapshots;

  /** Whether a snapshot has shown less than the refreshes had, so that none can be trusted. */
  boolean cutsSnapshots;

  /** Whether it is proved that a new quote replaces the last, as was asked. */
  boolean keepsToTheTop;

  /** Whether it has shown more than the best price of some symbol. */
  boolean showsDepth;

  /** Whether it has shown several entries on a side, if only at one price. */
  boolean showsOrders;

  /** Whether it has shown several entries of one market maker or exchange on a side. */
  boolean makersHaveLevels;

  /** Whether it has shown a trade in a snapshot with quotes. */
  boolean showsLastTrade;

  /** Whether it has reported a new trade in a snapshot without quotes. */
  boolean sendsTradesAlone;

  /** Whether it has changed a trade that it names. */
  boolean correctsTrades;

  /** Whether it has confirmed that the quotes still stood then. */
  boolean quotesOutlastTrades;
}
