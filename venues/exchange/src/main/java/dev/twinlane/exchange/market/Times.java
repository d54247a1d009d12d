package dev.twinlane.exchange.market;

import java.util.Arrays;
import java.util.List;

/** Reads the times of one file, as nanoseconds since 1970, or since midnight if it has no dates. */
final class Times {
  static final long SECOND_NS = 1_000_000_000;
  static final long DAY_NS = 86_400 * SECOND_NS;

  /** A count is taken for the one unit in which it falls from 1990 to 2100. */
  private static final long FIRST_SECOND = 631_152_000L;

  private static final long LAST_SECOND = 4_102_444_800L;
  private static final List<String> UNITS = List.of("s", "ms", "us", "ns");
  private static final long[] UNITS_NS = {SECOND_NS, 1_000_000, 1_000, 1};
  private static final long EXCEL_DAYS_TO_1970 = 25_569;
  private static final long MILLISECOND_NS = 1_000_000;

  private final int timeCell;
  private final int dateCell;
  private final boolean excel;
  private final Dates dates;

  // What a count counts, as given or as the first row shows.
  private long unitNs;
  private long earliestNs;

  // The last time in words, but for its seconds. The next mostly differs from it only in those.
  private char[] date = {};
  private char[] beforeSeconds = {};
  private char[] afterSeconds = {};
  private long minuteNs;

  // The last date that stood beside a count since midnight.
  private char[] countedDate = {};
  private long midnightNs;

  Times(Layout layout, String format) {
    timeCell = layout.of(Column.TIME);
    dateCell = layout.of(Column.DATE);
    excel = format.equals("excel");
    unitNs = excel ? DAY_NS : UNITS.contains(format) ? UNITS_NS[UNITS.indexOf(format)] : 0;
    dates = new Dates(format);
  }

  long read(Row row) {
    char[] chars = row.chars();
    int start = row.start(timeCell);
    int end = row.end(timeCell);
    int numberEnd = endOfNumber(chars, start, end);
    return numberEnd == end && start < end ? counted(row) : spelled(row);
  }

  private long counted(Row row) {
    char[] chars = row.chars();
    int start = row.start(timeCell);
    int end = row.end(timeCell);
    if (unitNs == 0) {
      unitNs = unitOf(decimal(chars, start, end, 1));
      earliestNs = FIRST_SECOND * SECOND_NS;
    }
    if (unitNs == 0) {
      throw row.refusal(
          timeCell,
          "time",
          "its unit is in doubt, so give " + FileOptions.advice("time-format", "s|ms|us|ns|excel"));
    }
    long timeNs = decimal(chars, start, end, unitNs);
    if (excel) {
      // A spreadsheet's day count is exact to about a microsecond, and shows milliseconds.
      timeNs = (timeNs + MILLISECOND_NS / 2) / MILLISECOND_NS * MILLISECOND_NS;
      timeNs -= timeNs < DAY_NS ? 0 : EXCEL_DAYS_TO_1970 * DAY_NS;
    }
    if (timeNs < earliestNs || timeNs > LAST_SECOND * SECOND_NS) {
      throw row.refusal(timeCell, "time", "in the file's unit that is out of range");
    }
    if (timeNs >= DAY_NS || dateCell == Layout.ABSENT) {
      return timeNs;
    }
    if (!row.holds(dateCell, countedDate) || countedDate.length == 0) {
      midnightNs = dates.minuteNs(row.text(dateCell));
      countedDate = row.text(dateCell).toCharArray();
    }
    return midnightNs + timeNs;
  }

  private static long unitOf(long count) {
    for (long unitNs : UNITS_NS) {
      long perSecond = SECOND_NS / unitNs;
      if (count >= FIRST_SECOND * perSecond && count <= LAST_SECOND * perSecond) {
        return unitNs;
      }
    }
    return 0;
  }

  private long spelled(Row row) {
    char[] chars = row.chars();
    int start = row.start(timeCell);
    int end = row.end(timeCell);
    int from = startOfSeconds(chars, start, end);
    int to = endOfNumber(chars, from, end);
    boolean same =
        from < to
            && Arrays.equals(chars, start, from, beforeSeconds, 0, beforeSeconds.length)
            && Arrays.equals(chars, to, end, afterSeconds, 0, afterSeconds.length)
            && (dateCell == Layout.ABSENT || row.holds(dateCell, date));
    if (!same) {
      if (start == end) {
        throw row.refusal(timeCell, "time", "every row needs one");
      }
      String day = dateCell == Layout.ABSENT ? "" : row.text(dateCell);
      String time = row.text(timeCell);
      minuteNs = dates.minuteNs(Dates.hasDate(time) ? time : (day + " " + time).strip());
      date = day.toCharArray();
      beforeSeconds = Arrays.copyOfRange(chars, start, from);
      afterSeconds = Arrays.copyOfRange(chars, to, end);
    }
    long secondsNs = decimal(chars, from, to, SECOND_NS);
    if (secondsNs < 0 || secondsNs >= 60 * SECOND_NS) {
      throw row.refusal(timeCell, "time", "a minute has 60 seconds");
    }
    return minuteNs + secondsNs;
  }

  /** Returns what follows the colon after the minutes, or the end if there are no seconds. */
  private static int startOfSeconds(char[] chars, int start, int end) {
    for (int i = start; i + 3 < end; i++) {
      if (chars[i] == ':') {
        return chars[i + 3] == ':' ? i + 4 : end;
      }
    }
    return end;
  }

  /** Returns the end of some digits that have at most one decimal mark among them. */
  static int endOfNumber(char[] chars, int start, int end) {
    boolean marked = false;
    for (int i = start; i < end; i++) {
      char c = chars[i];
      if (c < '0' || c > '9') {
        if (marked || i == start || (c != '.' && c != ',')) {
          return i;
        }
        marked = true;
      }
    }
    return end;
  }

  /** Returns such a number times a unit, rounded down, or -1 if that is too large. */
  static long decimal(char[] chars, int start, int end, long unit) {
    long whole = 0;
    int i = start;
    for (; i < end && chars[i] >= '0'; i++) {
      if (whole > Long.MAX_VALUE / 10 - 1) {
        return -1;
      }
      whole = 10 * whole + (chars[i] - '0');
    }
    if (Math.multiplyHigh(whole + 1, unit) != 0 || (whole + 1) * unit < 0) {
      return -1;
    }
    long value = whole * unit;
    long place = unit;
    for (i++; i < end && place > 0; i++) {
      place /= 10;
      value += place * (chars[i] - '0');
    }
    return value;
  }
}
