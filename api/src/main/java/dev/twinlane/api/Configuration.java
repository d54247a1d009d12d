package dev.twinlane.api;

/**
 * What a strategy was deployed with. Throughout the API a symbol is a dense index, from 0 up to
 * {@link #symbolCount}, so it can index arrays and tables.
 */
public interface Configuration {
  Parameters parameters();

  int symbolCount();

  /** Returns the number by which the feed and the exchange know a symbol. */
  int symbolId(int symbol);
}
