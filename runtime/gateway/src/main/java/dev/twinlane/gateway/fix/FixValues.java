package dev.twinlane.gateway.fix;

import dev.twinlane.io.MalformedException;
import dev.twinlane.wire.Pricing;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.LocalDate;
import org.agrona.AsciiEncoding;

/**
 * The text of prices, quantities and times. None passes through a double, and reading makes no
 * garbage, since each tick has four. Text that is none of these draws a {@link MalformedException}.
 */
public final class FixValues {
  public static final long DAY_NS = 86_400_000_000_000L;

  static final int TIMESTAMP_LENGTH = "20270108-09:30:00.000".length();

  private static final long SECOND_NS = 1_000_000_000L;
  private static final int PRICE_DIGITS = 4;
  private static final int NANO_DIGITS = 9;
  private static final int DATE_LENGTH = "20270108".length();
  private static final int TIME_LENGTH = "09:30:00".length();
  private static final long LARGEST_BEFORE_A_DIGIT = Long.MAX_VALUE / 10 - 1;
  private static final int MILLI_NS = 1_000_000;

  private FixValues() {}

  /** Returns a price in units of 1/10,000. A finer one, such as an average, is rounded. */
  public static long price(CharSequence text) {
    return scaled(text, 0, PRICE_DIGITS, "price");
  }

  /** Returns an instrument's price as it is stored. A finer one is rounded. */
  public static long price(CharSequence text, Pricing pricing) {
    return scaled(text, 0, pricing.decimals(), "price") + pricing.zero();
  }

  public static String priceText(long stored, Pricing pricing) {
    long steps = pricing.steps(stored);
    long whole = Math.abs(steps / pricing.unit());
    long fraction = Math.abs(steps % pricing.unit());
    int places = pricing.decimals();
    for (; places > 0 && fraction % 10 == 0; places--) {
      fraction /= 10;
    }
    int sign = steps < 0 ? 1 : 0;
    int wholeDigits = digitCount(whole);
    byte[] text = new byte[sign + wholeDigits + (places > 0 ? 1 + places : 0)];
    text[0] = '-';
    int point = putDigits(text, sign, whole, wholeDigits);
    if (places > 0) {
      text[point] = '.';
      putDigits(text, point + 1, fraction, places);
    }
    return new String(text, StandardCharsets.ISO_8859_1);
  }

  /** Returns a whole number, which a quantity may write with a fraction of zeros. */
  public static long whole(CharSequence text) {
    return scaled(text, 0, 0, "whole number");
  }

  /** Returns a quantity that may have a fraction. This makes garbage. */
  public static BigDecimal decimal(String text) {
    scaled(text, 0, 1, "quantity");
    return new BigDecimal(text);
  }

  /** Returns a UTCTimestamp in nanoseconds since 1970. */
  public static long timestampNs(CharSequence text) {
    if (!hasDate(text)) {
      throw notA("timestamp", text);
    }
    return dateNs(text) + timeOfDayNs(text, DATE_LENGTH + 1);
  }

  /** {@code nearNs} supplies the fraction that a time in whole seconds lacks. */
  public static long timestampNs(CharSequence text, long nearNs) {
    long statedNs = timestampNs(text);
    return isInWholeSeconds(text) ? withinSecondNs(statedNs, nearNs) : statedNs;
  }

  /** Tells a UTCTimestamp from a UTCTimeOnly. */
  public static boolean hasDate(CharSequence time) {
    return time.length() > DATE_LENGTH && time.charAt(DATE_LENGTH) == '-';
  }

  /** Returns the start of the date with which a text begins. */
  public static long dateNs(CharSequence text) {
    try {
      LocalDate date = LocalDate.of(digits(text, 0, 4), digits(text, 4, 2), digits(text, 6, 2));
      return Math.multiplyExact(date.toEpochDay() + 1, DAY_NS) - DAY_NS;
    } catch (DateTimeException | ArithmeticException e) {
      throw notA("timestamp", text);
    }
  }

  /** Returns the UTCTimeOnly that fills a text from an index on. It may be in a leap second. */
  public static long timeOfDayNs(CharSequence text, int from) {
    int hour = digits(text, from, 2);
    int minute = digits(text, from + 3, 2);
    int end = from + TIME_LENGTH;
    if (hour > 23
        || minute > 59
        || digits(text, from + 6, 2) > 60
        || text.charAt(from + 2) != ':'
        || text.charAt(from + 5) != ':'
        || (text.length() > end && text.charAt(end) != '.')) {
      throw notA("timestamp", text);
    }
    return (hour * 60L + minute) * 60 * SECOND_NS
        + scaled(text, from + 6, NANO_DIGITS, "timestamp");
  }

  /** Returns whether a time stands for any within its second. */
  public static boolean isInWholeSeconds(CharSequence time) {
    return time.length() <= (hasDate(time) ? DATE_LENGTH + 1 : 0) + TIME_LENGTH;
  }

  /** Returns the time within the second from {@code secondNs} that is nearest to {@code nearNs}. */
  public static long withinSecondNs(long secondNs, long nearNs) {
    return Math.max(secondNs, Math.min(nearNs, secondNs + SECOND_NS - 1));
  }

  public static String timestampText(long timeNs) {
    byte[] text = new byte[TIMESTAMP_LENGTH];
    putTimestamp(text, 0, timeNs);
    return new String(text, StandardCharsets.ISO_8859_1);
  }

  /** Writes a UTCTimestamp in milliseconds, and returns the index after it. */
  static int putTimestamp(byte[] text, int from, long timeNs) {
    LocalDate date = LocalDate.ofEpochDay(Math.floorDiv(timeNs, DAY_NS));
    int ms = (int) (Math.floorMod(timeNs, DAY_NS) / MILLI_NS);
    int day = (100 * date.getYear() + date.getMonthValue()) * 100 + date.getDayOfMonth();
    int at = putDigits(text, from, day, DATE_LENGTH);
    text[at] = '-';
    at = putDigits(text, at + 1, ms / 3_600_000, 2);
    text[at] = ':';
    at = putDigits(text, at + 1, ms / 60_000 % 60, 2);
    text[at] = ':';
    at = putDigits(text, at + 1, ms / 1000 % 60, 2);
    text[at] = '.';
    return putDigits(text, at + 1, ms % 1000, 3);
  }

  /** Writes so many digits of a number that is not negative, and returns the index after them. */
  static int putDigits(byte[] text, int from, long number, int digits) {
    long rest = number;
    for (int at = from + digits - 1; at >= from; at--) {
      text[at] = (byte) ('0' + rest % 10);
      rest /= 10;
    }
    return from + digits;
  }

  /** Returns how many digits a number has that is not negative. */
  static int digitCount(long number) {
    return AsciiEncoding.digitCount(number);
  }

  static int checksum(byte[] message, int from, int to) {
    int sum = 0;
    for (int at = from; at < to; at++) {
      sum += message[at];
    }
    return sum & 0xff;
  }

  private static int digits(CharSequence text, int from, int count) {
    if (text.length() < from + count) {
      throw notA("timestamp", text);
    }
    int value = 0;
    for (int at = from; at < from + count; at++) {
      value = 10 * value + digit(text, at, "timestamp");
    }
    return value;
  }

  /** Returns a decimal in units of its last place that is kept. A half goes to the even side. */
  private static long scaled(CharSequence text, int from, int places, String kind) {
    int end = text.length();
    char sign = from < end ? text.charAt(from) : '+';
    int first = sign == '-' || sign == '+' ? from + 1 : from;
    int at = first;
    long value = 0;
    for (; at < end && text.charAt(at) != '.'; at++) {
      value = append(value, digit(text, at, kind), text, kind);
    }
    if (at++ == first && at >= end) {
      throw notA(kind, text);
    }
    for (int place = 0; place < places; place++, at++) {
      value = append(value, at < end ? digit(text, at, kind) : 0, text, kind);
    }
    // Twice the first digit that is dropped, and one more if anything follows that.
    int dropped = at < end ? 2 * digit(text, at++, kind) : 0;
    for (; at < end; at++) {
      dropped |= Math.min(1, digit(text, at, kind));
    }
    if (places == 0 && dropped > 0) {
      throw notA(kind, text);
    }
    value += dropped + (value & 1) > 10 ? 1 : 0;
    return sign == '-' ? -value : value;
  }

  private static long append(long value, int digit, CharSequence text, String kind) {
    if (value > LARGEST_BEFORE_A_DIGIT) {
      throw notA(kind, text);
    }
    return 10 * value + digit;
  }

  private static int digit(CharSequence text, int at, String kind) {
    int digit = text.charAt(at) - '0';
    if (digit < 0 || digit > 9) {
      throw notA(kind, text);
    }
    return digit;
  }

  private static MalformedException notA(String kind, CharSequence text) {
    return new MalformedException("\"" + text + "\" is no " + kind);
  }
}
