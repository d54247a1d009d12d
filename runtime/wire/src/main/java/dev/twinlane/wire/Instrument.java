package dev.twinlane.wire;

import dev.twinlane.io.BadInputException;
import java.math.BigDecimal;

/**
 * A symbol as its venue lists it.
 *
 * @param tickSize the step between its prices, in steps of their last decimal
 * @param lotSize the step between its quantities
 */
public record Instrument(
    String name, long tickSize, long lotSize, Pricing pricing, Lineage lineage) {

  /** Makes a {@link #plain} one. */
  public Instrument(String name, long tickSize, long lotSize) {
    this(name, tickSize, lotSize, Pricing.USUAL, Lineage.NONE);
  }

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
          name + " needs a tick size above 0, and a lot size of at least 1");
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

  /** Returns whether it is priced as a share is, and is as configured. */
  public boolean plain() {
    return pricing.equals(Pricing.USUAL) && lineage.equals(Lineage.NONE);
  }

  public BigDecimal exactTickSize() {
    return BigDecimal.valueOf(tickSize, pricing.decimals());
  }

  /** Returns it as somebody else calls it. */
  public Instrument called(String other) {
    return new Instrument(other, tickSize, lotSize, pricing, lineage);
  }

  /** Returns it under a new name, with the present one among the former. */
  public Instrument renamed(String other) {
    return other.equals(name) ? this : called(other).with(lineage.formerly(name));
  }

  public Instrument with(Lineage other) {
    return new Instrument(name, tickSize, lotSize, pricing, other);
  }

  /** Returns another description of the same symbol, unless that is from before this one. */
  public Instrument unlessOlder(Instrument other) {
    return other.lineage.revision() < lineage.revision() ? this : other;
  }

  /** Throws {@link BadInputException} if the prices that are logged would be read otherwise. */
  public void checkFollows(Instrument before) {
    if (!pricing.storesAs(before.pricing)) {
      throw new BadInputException(
          "the prices of %s have %d decimals and %s be negative, for life; rename it, and list it anew"
              .formatted(
                  before.name,
                  before.pricing.decimals(),
                  before.pricing.signed() ? "can" : "cannot"));
    }
  }
}
