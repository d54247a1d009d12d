package dev.twinlane.wire;

import dev.twinlane.io.BadInputException;

/**
 * A symbol as its venue lists it.
 *
 * @param tickSize the step between its prices, in units of price
 * @param lotSize the step between its quantities
 */
public record Instrument(String name, long tickSize, long lotSize) {
  public Instrument {
    checkName(name, 0, name.length());
    checkSizes(name, tickSize, lotSize);
  }

  /** Checks the part of a text that is a name. A deployment may have tens of thousands. */
  static void checkName(String text, int from, int to) {
    boolean printable = from < to;
    for (int i = from; i < to; i++) {
      printable &= !Character.isISOControl(text.charAt(i));
    }
    if (!printable) {
      throw new BadInputException("a symbol needs a name of printable characters");
    }
  }

  static void checkSizes(String name, long tickSize, long lotSize) {
    if (tickSize < 1 || tickSize > Ticks.MAX_PRICE || lotSize < 1 || lotSize > Ticks.MAX_SIZE) {
      throw new BadInputException(
          name + " needs a tick size of at least 0.0001, and a lot size of at least 1");
    }
  }

  /** Returns one that may have any price and quantity. */
  public static Instrument named(String name) {
    return new Instrument(name, 1, 1);
  }

  /** Returns one of which only the feed's number is known. */
  public static Instrument numbered(int symbol) {
    return named(Integer.toString(symbol));
  }
}
