package dev.twinlane.api;

/**
 * What a strategy was deployed with. Throughout the API a symbol is a dense index, from 0 up to
 * {@link #symbolCount}, so it can index arrays and tables. A symbol keeps its index when the
 * subscriptions change.
 */
public interface Configuration {
  Parameters parameters();

  int symbolCount();

  /** Returns the number by which the feed and the exchange know a symbol. */
  int symbolId(int symbol);

  /** Returns false for a symbol that an operator has dropped. No more of its ticks come. */
  boolean isSubscribed(int symbol);
}
