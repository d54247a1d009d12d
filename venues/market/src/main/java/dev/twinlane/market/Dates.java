package dev.twinlane.market;

import dev.twinlane.io.MalformedException;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneRules;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads a date, a time of day or both, as people and vendors spell them. */
final class Dates {
  private static final String DATE =
      "(?:(?<year>\\d{4})[-/.]?(?<month>\\d\\d?)[-/.]?(?<day>\\d\\d?)"
          + "|(?<first>\\d\\d?)(?<mark>[-/. ])(?<second>\\d\\d?|[a-z]{3})\\k<mark>(?<last>\\d{4}))";
  private static final Pattern DATED = Pattern.compile("(?i)" + DATE + "([ TD-].*)?");
  private static final Pattern MOMENT =
      Pattern.compile(
          "(?i)(?:"
              + DATE
              + "(?:[TD-]| +|$))?"
              + "(?:(?<hour>\\d\\d?):(?<minute>\\d\\d)(?::\\d\\d(?:[.,]\\d+)?)?\\h?(?<half>[AP]M)?"
              + " ?(?:Z|UTC|GMT)?(?<offset>[-+]\\d\\d(?::?\\d\\d)?)?)?");
  private static final Pattern ZONED =
      Pattern.compile("(?i).*:\\d\\d.*(Z|UTC|GMT|[-+]\\d\\d(:?\\d\\d)?)");
  private static final List<String> MONTHS =
      List.of("jan feb mar apr may jun jul aug sep oct nov dec".split(" "));

  /** "dmy" or "mdy" once it is known. */
  private String order;

  private final ZoneRules zone;

  // The last local minute that was looked up, and its offsets. It has two if clocks were put back.
  private long localMinute = -1;
  private List<ZoneOffset> offsets = List.of();

  private long lastNs;

  Dates(FileOptions options) {
    order = options.timeFormat();
    zone = ZoneId.of(options.timeZone().isEmpty() ? "UTC" : options.timeZone()).getRules();
  }

  static boolean hasOffset(String text) {
    return ZONED.matcher(text).matches();
  }

  /**
   * Turns each row's local date and time into UTC. In an hour that came twice, a time is of the
   * first unless it would then go backwards.
   */
  long fromLocal(long localNs, Row row, int cell) {
    long minute = localNs / (60 * Times.SECOND_NS);
    if (minute != localMinute) {
      localMinute = minute;
      offsets = zone.getValidOffsets(LocalDateTime.ofEpochSecond(60 * minute, 0, ZoneOffset.UTC));
    }
    if (offsets.isEmpty()) {
      throw row.refusal(cell, "time", "in that time zone the clocks skipped it");
    }
    long firstNs = localNs - offsets.get(0).getTotalSeconds() * Times.SECOND_NS;
    long secondNs = localNs - offsets.get(offsets.size() - 1).getTotalSeconds() * Times.SECOND_NS;
    lastNs = firstNs < lastNs ? secondNs : firstNs;
    return lastNs;
  }

  static boolean hasDate(String text) {
    return DATED.matcher(text).matches();
  }

  /** Returns the start of the minute that a text names. */
  long minuteNs(String text) {
    Matcher parts = MOMENT.matcher(text);
    if (text.isEmpty() || !parts.matches()) {
      throw refusal(
          text,
          text.matches("[\\d.,]+[eE]\\+?\\d+")
              ? "a spreadsheet has dropped its last digits, so export the column as text"
              : "write it like 2024-01-31 09:30:00.25, 2024-01-31T14:30:00Z, or a count since 1970");
    }
    try {
      String offset = parts.group("offset");
      long second =
          date(parts, text)
              .toEpochSecond(time(parts), offset == null ? ZoneOffset.UTC : ZoneOffset.of(offset));
      long timeNs = Math.multiplyExact(second, Times.SECOND_NS);
      if (timeNs >= 0) {
        return timeNs;
      }
    } catch (DateTimeException | ArithmeticException e) {
      throw refusal(text, "there is no such date or time");
    }
    throw refusal(text, "that is before 1970");
  }

  private LocalDate date(Matcher parts, String text) {
    if (parts.group("year") != null) {
      return LocalDate.of(number(parts, "year"), number(parts, "month"), number(parts, "day"));
    }
    if (parts.group("last") == null) {
      return LocalDate.EPOCH;
    }
    int year = number(parts, "last");
    int first = number(parts, "first");
    String middle = parts.group("second").toLowerCase(Locale.ROOT);
    if (Character.isLetter(middle.charAt(0))) {
      return LocalDate.of(year, MONTHS.indexOf(middle) + 1, first);
    }
    int second = Integer.parseInt(middle);
    if (!order.equals("dmy") && !order.equals("mdy")) {
      if (first > 12 || parts.group("mark").equals(".")) {
        order = "dmy";
      } else if (second > 12) {
        order = "mdy";
      } else if (first != second) {
        throw refusal(
            text,
            "the day or the month could be first, so give "
                + FileOptions.advice("time-format", "dmy|mdy"));
      }
    }
    return order.equals("dmy")
        ? LocalDate.of(year, second, first)
        : LocalDate.of(year, first, second);
  }

  private static LocalTime time(Matcher parts) {
    if (parts.group("hour") == null) {
      return LocalTime.MIDNIGHT;
    }
    int hour = number(parts, "hour");
    String half = parts.group("half");
    if (half != null && hour <= 12) {
      hour = hour % 12 + (half.equalsIgnoreCase("PM") ? 12 : 0);
    }
    return LocalTime.of(hour, number(parts, "minute"));
  }

  private static int number(Matcher parts, String name) {
    return Integer.parseInt(parts.group(name));
  }

  private static MalformedException refusal(String text, String cause) {
    return new MalformedException("the time is " + Row.quote(text) + "; " + cause);
  }
}
