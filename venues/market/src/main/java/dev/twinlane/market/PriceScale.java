package dev.twinlane.market;

import dev.twinlane.api.Prices;
import dev.twinlane.io.MalformedException;
import dev.twinlane.wire.Pricing;
import dev.twinlane.wire.Ticks;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Locale;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns a file's prices into 1/10,000. Prices that do not fit are refused only at the end, since
 * the scale to advise depends on all of them.
 */
final class PriceScale {
  private static final double MOST = 1e12;

  /** How far binary fractions can take the largest price from a whole number. */
  private static final double BINARY_ERROR = 1e-3;

  private final double given;
  private final double factor;

  /** The least that a price may be rounded to. */
  private final long least;

  /** The factor times the least power of ten that makes every price whole. */
  private double exact;

  private double largest;
  private double worstRounding;
  private @Nullable String refusal;

  PriceScale(FileOptions options) {
    given = options.priceScale();
    least = options.firstReading() ? 0 : 1;
    factor = given == 0 ? 1 : given;
    exact = factor;
  }

  /** Returns a price as an instrument stores it. */
  long apply(double value, Pricing pricing, Row row, int cell, String what) {
    if (pricing.storesAs(Pricing.USUAL)) {
      return apply(value, row, cell, what);
    }
    double steps = value * (factor * (double) pricing.unit());
    long stored = Math.round(steps) + pricing.zero();
    if (stored > Ticks.MAX_PRICE || (stored <= 0 && value != 0)) {
      throw row.refusal(cell, what, "that is out of range for " + pricing.decimals() + " decimals");
    } else if (given == 0 && Math.abs(steps - Math.rint(steps)) > BINARY_ERROR) {
      throw row.refusal(cell, what, "its symbol's prices have " + pricing.decimals() + " decimals");
    }
    return stored;
  }

  private long apply(double value, Row row, int cell, String what) {
    double price = value * (factor * Prices.UNIT);
    if (price > (double) Ticks.MAX_PRICE) {
      throw row.refusal(
          cell,
          what,
          "prices end near 100,000,000, so scale them down. If the file counts in billionths, give "
              + advice(1e-9));
    }
    largest = Math.max(largest, value);
    long rounded = Math.round(price);
    if (Numbers.isWhole(price)) {
      return rounded;
    }
    while (exact < MOST && !Numbers.isWhole(value * exact * Prices.UNIT)) {
      exact *= 10;
    }
    worstRounding = Math.max(worstRounding, Math.abs((double) rounded - price) / price);
    if (refusal == null && (given == 0 || rounded < least)) {
      String cause = given == 0 ? "prices have 4 decimals" : "that scale rounds it to 0";
      refusal = "line " + row.line() + ": " + row.refusal(cell, what, cause).getMessage();
    }
    return Math.max(least, rounded);
  }

  /** Refuses the file or says what the scale did to it, once every price is seen. */
  void settle(Consumer<String> notes) {
    double best = exact;
    while (largest * best * Prices.UNIT > (double) Ticks.MAX_PRICE) {
      best /= 10;
    }
    if (refusal != null) {
      throw new MalformedException(refusal + ", so multiply them with " + advice(best));
    }
    if (factor != 1) {
      notes.accept("Prices and profits are the file's times " + plain(factor) + ".");
    }
    if (worstRounding > 0) {
      notes.accept(
          String.format(Locale.ROOT, "Prices are rounded, by up to %.2g%%.", 100 * worstRounding)
              + (best > factor ? " To keep their digits, give " + advice(best) + "." : ""));
    }
  }

  private static String advice(double scale) {
    return FileOptions.advice("price-scale", plain(scale));
  }

  private static String plain(double scale) {
    return new BigDecimal(scale, MathContext.DECIMAL32).stripTrailingZeros().toPlainString();
  }
}
