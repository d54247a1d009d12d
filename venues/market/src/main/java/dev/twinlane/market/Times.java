package dev.twinlane.market;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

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
  private static final int DATE_DIGITS = 8;
  private static final int CLOCK_DIGITS = 6;

  private final int timeCell;
  private final int dateCell;

  /** The cells of milliseconds, microseconds and nanoseconds that stand beside the time. */
  private final int[] fractionCells;

  private final String format;
  private final boolean excel;

  /** Whether plain digits may spell a time of day. */
  private final boolean mayBeClock;

  private final Dates dates;

  // What a count counts, as given or as the first row shows.
  private long unitNs;
  private long earliestNs;
  private boolean clocked;

  // The last time in words, but for its seconds. The next mostly differs from it only in those.
  private char[] date = {};
  private char[] beforeSeconds = {};
  private char[] afterSeconds = {};
  private long minuteNs;
  private boolean zoned;

  // The last date that stood beside a count since midnight.
  private char[] countedDate = {};
  private long midnightNs;

  /** Whether the last time named its moment whatever the time zone. */
  private boolean absolute;

  Times(Layout layout, FileOptions options) {
    this(
        layout.of(Column.TIME),
        layout.of(Column.DATE),
        Stream.of(Column.MS, Column.US, Column.NS).mapToInt(layout::of).toArray(),
        options);
  }

  Times(int timeCell, int dateCell, int[] fractionCells, FileOptions options) {
    format = options.timeFormat();
    this.timeCell = timeCell;
    this.dateCell = dateCell;
    this.fractionCells = fractionCells;
    excel = format.equals("excel");
    mayBeClock = !excel && !options.firstReading();
    unitNs = excel ? DAY_NS : UNITS.contains(format) ? UNITS_NS[UNITS.indexOf(format)] : 0;
    dates = new Dates(options);
  }

  long read(Row row) {
    long timeNs = asWritten(row) + fractionNs(row);
    return absolute || timeNs < DAY_NS ? timeNs : dates.fromLocal(timeNs, row, timeCell);
  }

  private long fractionNs(Row row) {
    long sumNs = 0;
    for (int i = 0; i < fractionCells.length; i++) {
      int cell = fractionCells[i];
      if (cell != Layout.ABSENT && !row.isEmpty(cell)) {
        boolean number = endOfNumber(row.chars(), row.start(cell), row.end(cell)) == row.end(cell);
        long partNs =
            number ? decimal(row.chars(), row.start(cell), row.end(cell), UNITS_NS[i + 1]) : -1;
        if (partNs < 0 || partNs >= SECOND_NS) {
          throw row.refusal(cell, UNITS.get(i + 1), "it must be a count of less than a second");
        }
        sumNs += partNs;
      }
    }
    return sumNs;
  }

  private long asWritten(Row row) {
    char[] chars = row.chars();
    int start = row.start(timeCell);
    int end = row.end(timeCell);
    int numberEnd = endOfNumber(chars, start, end);
    int dateEnd = start + DATE_DIGITS;
    if (numberEnd == end && start < end) {
      if (format.equals("ymdhms")) {
        return packed(row, Math.min(dateEnd, end), dateEnd);
      }
      // No count has 9 or 15 digits that also spell a time of day.
      int digits = end - start;
      boolean plain = unitNs == 0 && (digits == 9 || digits == 15) && isClock(chars, start, end);
      clocked |= plain && mayBeClock;
      return clocked || format.equals("hms") ? packed(row, start, start) : counted(row);
    }
    boolean compact =
        numberEnd == dateEnd
            && end - dateEnd > CLOCK_DIGITS
            && endOfNumber(chars, dateEnd + 1, end) == end
            && " T-".indexOf(chars[dateEnd]) >= 0;
    return compact ? packed(row, dateEnd, dateEnd + 1) : spelled(row);
  }

  /**
   * Reads a date that ends at {@code dateEnd}, if any, and HHmmss with decimals from {@code from}.
   */
  private long packed(Row row, int dateEnd, int from) {
    char[] chars = row.chars();
    int start = row.start(timeCell);
    long clockNs = clockNs(chars, from, row.end(timeCell), dateEnd == start);
    if (clockNs < 0) {
      throw row.refusal(timeCell, "time", "its digits are not hours, minutes and seconds");
    }
    absolute = false;
    return dateEnd > start ? midnightNs(chars, start, dateEnd) + clockNs : onItsDate(row, clockNs);
  }

  private static boolean isClock(char[] chars, int start, int end) {
    return end - start >= CLOCK_DIGITS
        && endOfDigits(chars, start, end) == end
        && clockNs(chars, start, end, false) >= 0;
  }

  /**
   * Returns the time of day that HHmmss and decimals spell, with or without a mark, or else -1.
   *
   * @param trimmed whether it may have lost leading zeros. Decimals with no mark then come in
   *     threes
   */
  private static long clockNs(char[] chars, int start, int end, boolean trimmed) {
    int digits = endOfDigits(chars, start, end) - start;
    boolean marked = start + digits < end;
    int lost =
        !trimmed ? 0 : digits < CLOCK_DIGITS ? CLOCK_DIGITS - digits : Math.floorMod(-digits, 3);
    int secondsEnd = start + CLOCK_DIGITS - lost;
    if (secondsEnd > start + digits || (marked && digits > CLOCK_DIGITS)) {
      return -1;
    }
    long clock = decimal(chars, start, secondsEnd, 1);
    long hours = clock / 10_000;
    long minutes = clock / 100 % 100;
    long seconds = clock % 100;
    long timeNs = (3600 * hours + 60 * minutes + seconds) * SECOND_NS;
    long place = SECOND_NS / 10;
    for (int i = secondsEnd + (marked ? 1 : 0); i < end; i++, place /= 10) {
      timeNs += place * (chars[i] - '0');
    }
    return hours < 24 && minutes < 60 && seconds < 60 ? timeNs : -1;
  }

  private static int endOfDigits(char[] chars, int start, int end) {
    int i = start;
    while (i < end && chars[i] >= '0' && chars[i] <= '9') {
      i++;
    }
    return i;
  }

  private long onItsDate(Row row, long clockNs) {
    return dateCell == Layout.ABSENT
        ? clockNs
        : midnightNs(row.chars(), row.start(dateCell), row.end(dateCell)) + clockNs;
  }

  private long midnightNs(char[] chars, int start, int end) {
    if (start == end || !Arrays.equals(chars, start, end, countedDate, 0, countedDate.length)) {
      midnightNs = dates.minuteNs(new String(chars, start, end - start));
      countedDate = Arrays.copyOfRange(chars, start, end);
    }
    return midnightNs;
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
          "its unit is in doubt. For a count, give "
              + FileOptions.advice("time-format", "s|ms|us|ns|excel")
              + "; for digits that spell HHmmss, hms; and with yyyyMMdd before them, ymdhms");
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
    boolean odd = mayBeClock && timeNs >= DAY_NS && timeNs < FIRST_SECOND * SECOND_NS;
    if (odd && clockNs(chars, start, end, true) >= 0) {
      throw row.refusal(
          timeCell,
          "time",
          "in that unit it is past midnight but before 1990. If its digits spell HHmmss, give "
              + FileOptions.advice("time-format", "hms")
              + ", or with a date before them, ymdhms");
    }
    absolute = timeNs >= DAY_NS && !excel;
    return timeNs >= DAY_NS ? timeNs : onItsDate(row, timeNs);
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
      zoned = Dates.hasOffset(time);
      date = day.toCharArray();
      beforeSeconds = Arrays.copyOfRange(chars, start, from);
      afterSeconds = Arrays.copyOfRange(chars, to, end);
    }
    long secondsNs = decimal(chars, from, to, SECOND_NS);
    if (secondsNs < 0 || secondsNs >= 60 * SECOND_NS) {
      throw row.refusal(timeCell, "time", "a minute has 60 seconds");
    }
    absolute = zoned;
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
