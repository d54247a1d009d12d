package dev.twinlane.gateway.fix;

import dev.twinlane.io.MalformedException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.util.Locale;

/**
 * The text of prices, quantities and times. None passes through a double. Text that is none of
 * these draws a {@link MalformedException}.
 */
public final class FixValues {
  private static final int PRICE_DIGITS = 4;
  private static final int MAX_NUMBER_LENGTH = 40;
  private static final DateTimeFormatter WRITTEN =
      DateTimeFormatter.ofPattern("uuuuMMdd-HH:mm:ss.SSS", Locale.ROOT).withZone(ZoneOffset.UTC);
  private static final DateTimeFormatter READ =
      new DateTimeFormatterBuilder()
          .appendPattern("uuuuMMdd-HH:mm:ss")
          .appendFraction(ChronoField.NANO_OF_SECOND, 0, 9, true)
          .toFormatter(Locale.ROOT)
          .withZone(ZoneOffset.UTC);

  private FixValues() {}

  /** Returns a price in units of 1/10,000. A finer one, such as an average, is rounded. */
  public static long price(CharSequence text) {
    return scaled(text, PRICE_DIGITS, RoundingMode.HALF_EVEN, "price");
  }

  public static String priceText(long price) {
    return BigDecimal.valueOf(price, PRICE_DIGITS).stripTrailingZeros().toPlainString();
  }

  /** Returns a whole number, which a quantity may write with a fraction of zeros. */
  public static long whole(CharSequence text) {
    return scaled(text, 0, RoundingMode.UNNECESSARY, "whole number");
  }

  /** Returns a UTCTimestamp in nanoseconds since 1970. */
  public static long timestampNs(CharSequence text) {
    try {
      return ChronoUnit.NANOS.between(Instant.EPOCH, READ.parse(text, Instant::from));
    } catch (DateTimeException | ArithmeticException e) {
      throw new MalformedException("\"" + text + "\" is no timestamp");
    }
  }

  /** Returns whether a UTCTimestamp stands for any time within its second. */
  public static boolean isInWholeSeconds(String timestamp) {
    return timestamp.indexOf('.') < 0;
  }

  /** Returns the time within the second from {@code secondNs} that is nearest to {@code nearNs}. */
  public static long withinSecondNs(long secondNs, long nearNs) {
    return Math.max(secondNs, Math.min(nearNs, secondNs + 999_999_999L));
  }

  public static String timestampText(long timeNs) {
    return WRITTEN.format(Instant.ofEpochSecond(0, timeNs));
  }

  private static long scaled(CharSequence text, int digits, RoundingMode rounding, String kind) {
    // An exponent, which FIX does not have, could make the arithmetic take minutes.
    if (text.length() > MAX_NUMBER_LENGTH || text.chars().anyMatch(c -> c > '9')) {
      throw notA(kind, text);
    }
    try {
      return new BigDecimal(text.toString())
          .movePointRight(digits)
          .setScale(0, rounding)
          .longValueExact();
    } catch (NumberFormatException | ArithmeticException e) {
      throw notA(kind, text);
    }
  }

  private static MalformedException notA(String kind, CharSequence text) {
    return new MalformedException("\"" + text + "\" is no " + kind);
  }
}
