package dev.twinlane.api;

/**
 * What a strategy was deployed with. Throughout the API a symbol is a dense index, from 0 up to
 * {@link #symbolCount}, so it can index arrays and tables. A symbol keeps its index when the
 * subscriptions change.
 */
public interface Configuration {
  Parameters parameters();

  int symbolCount();

  /**
   * Returns a symbol's name, such as AAPL. If the market gives it none, that is its feed number.
   */
  String symbolName(int symbol);

  /** Returns whether it has a symbol of that name, even a dropped one. */
  boolean hasSymbol(String name);

  /**
   * Returns the index of a symbol. Look it up once, in {@link Strategy#declare}.
   *
   * @throws IllegalArgumentException if the strategy has no symbol of that name
   */
  int symbol(String name);

  /** Returns the step between a symbol's prices, in units of price. See {@link Prices}. */
  long tickSize(int symbol);

  /** Returns the step between a symbol's quantities. */
  long lotSize(int symbol);

  /** Returns the number by which the feed and the exchange know a symbol. */
  int symbolId(int symbol);

  /** Returns false for a symbol that an operator has dropped. No more of its ticks come. */
  boolean isSubscribed(int symbol);
}
