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
   * Returns the index of a symbol. Look it up once, in {@link Strategy#declare}. A name that it had
   * before an operator renamed it will do.
   *
   * @throws IllegalArgumentException if the strategy has no symbol of that name
   */
  int symbol(String name);

  /**
   * Returns the number that stands for a price of 1 in a symbol: {@link Prices#UNIT}, or a higher
   * power of ten if it is listed with more decimals. All of its prices are in these steps.
   */
  long priceUnit(int symbol);

  /** Returns the nearest of a symbol's fixed-point prices: 12.34 usually gives 123,400. */
  default long price(int symbol, double price) {
    return Math.round(price * (double) priceUnit(symbol));
  }

  /** Returns what one contract gains, in the currency, when its price rises by 1. */
  double multiplier(int symbol);

  /** Returns the step between a symbol's prices. See {@link #priceUnit}. */
  long tickSize(int symbol);

  /** Returns the step between a symbol's quantities. */
  long lotSize(int symbol);

  /** Returns the number by which the feed and the exchange know a symbol. */
  int symbolId(int symbol);

  /** Returns false for a symbol that an operator has dropped. No more of its ticks come. */
  boolean isSubscribed(int symbol);
}
