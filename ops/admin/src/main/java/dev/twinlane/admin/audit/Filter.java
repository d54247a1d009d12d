package dev.twinlane.admin.audit;

import dev.twinlane.io.BadInputException;
import dev.twinlane.output.Spelling;
import dev.twinlane.wire.Report;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Which reports to list.
 *
 * @param strategies names, or none for all
 * @param fromNs the earliest time of a fill, or of an intent's cause
 * @param toNs the time after the latest
 * @param tradingDay a day's number, or 0 for all
 * @param byOwnTime whether the times are those of outcomes, and not of their causes
 * @param adjustments whether it also selects those, which are no reports
 */
public record Filter(
    List<Report.Type> types,
    List<String> strategies,
    long fromNs,
    long toNs,
    int tradingDay,
    boolean byOwnTime,
    boolean adjustments) {
  private static final List<Report.Type> OUTCOMES =
      Arrays.stream(Report.Type.values()).filter(Report.Type::isOutcome).toList();

  public Filter(
      List<Report.Type> types,
      List<String> strategies,
      long fromNs,
      long toNs,
      int tradingDay,
      boolean byOwnTime) {
    this(types, strategies, fromNs, toNs, tradingDay, byOwnTime, false);
  }

  /**
   * Reads a person's words, each of which may be empty, or throws {@link BadInputException}.
   *
   * @param what the labels of {@link Table}s, with commas between
   * @param strategies names, with commas between
   * @param day a date in UTC, or a trading day's number
   */
  public static Filter parse(
      String what, String strategies, String outcome, String day, String from, String to) {
    long fromNs = from.isEmpty() ? Long.MIN_VALUE : time("from", from);
    long toNs = to.isEmpty() ? Long.MAX_VALUE : time("to", to);
    int tradingDay = day.strip().matches("[1-9]\\d{0,4}") ? Integer.parseInt(day.strip()) : 0;
    if (tradingDay == 0 && !day.isEmpty()) {
      Instant midnight = midnight(day);
      fromNs = Math.max(fromNs, nanos("day", midnight));
      toNs = Math.min(toNs, nanos("day", midnight.plus(Duration.ofDays(1))));
    }
    if (fromNs >= toNs) {
      throw new BadInputException("from, to and day leave no time between them");
    }
    List<String> names =
        strategies.isEmpty()
            ? List.of()
            : Stream.of(strategies.split(",", -1)).map(String::strip).toList();
    List<Table> tables = Stream.of(what.split(",", -1)).map(Table::named).distinct().toList();
    return new Filter(
        types(tables, outcome),
        names,
        fromNs,
        toNs,
        tradingDay,
        false,
        tables.contains(Table.ADJUSTMENTS));
  }

  /**
   * Returns it from a time on, with its times applied to outcomes, which can come hours after their
   * causes. An empty time changes nothing.
   */
  public Filter since(String time) {
    if (time.isEmpty()) {
      return this;
    } else if (fromNs != Long.MIN_VALUE || tradingDay != 0) {
      throw new BadInputException("since goes with neither from nor day");
    }
    return new Filter(types, strategies, time("since", time), toNs, tradingDay, true, adjustments);
  }

  /** Like {@link #parse}, for an export, which can also be of denials. */
  public static Filter ofExport(
      String what, String strategies, String outcome, String day, String from, String to) {
    if (!what.equals(DenialCounts.LABEL)) {
      return parse(what, strategies, outcome, day, from, to);
    } else if (!outcome.isEmpty()) {
      throw new BadInputException("denials have no outcome");
    }
    Filter times = parse(Table.FILLS.label(), strategies, "", day, from, to);
    return new Filter(
        List.of(), times.strategies, times.fromNs, times.toNs, times.tradingDay, false);
  }

  /** Denials are no reports, and so of no type. */
  boolean isOfDenials() {
    return types.isEmpty() && !adjustments;
  }

  /** Returns its table. Only a stream of events may have several. */
  public Table table() {
    if (isOfDenials()) {
      throw new BadInputException("denials cannot be followed");
    }
    if (types.stream().map(Table::of).distinct().count() > (adjustments ? 0 : 1)) {
      throw new BadInputException(
          "an export is of one kind: orders, fills, updates or adjustments");
    }
    return adjustments ? Table.ADJUSTMENTS : Table.of(types.get(0));
  }

  private static List<Report.Type> types(List<Table> tables, String outcome) {
    if (outcome.isEmpty()) {
      return tables.stream().flatMap(Table::types).toList();
    } else if (!tables.equals(List.of(Table.ORDERS))) {
      throw new BadInputException("adjustments, updates and fills have no outcome");
    }
    List<Report.Type> chosen =
        OUTCOMES.stream().filter(type -> outcome.equals(Spelling.of(type))).toList();
    if (chosen.isEmpty()) {
      throw new BadInputException(
          "outcome: give one of " + OUTCOMES.stream().map(Spelling::of).toList());
    }
    return chosen;
  }

  private static Instant midnight(String day) {
    try {
      return LocalDate.parse(day.strip()).atStartOfDay(ZoneOffset.UTC).toInstant();
    } catch (DateTimeException e) {
      throw new BadInputException("day: give a date such as 2031-03-14, or a trading day's number");
    }
  }

  private static long time(String option, String text) {
    try {
      return nanos(option, OffsetDateTime.parse(text.strip()).toInstant());
    } catch (DateTimeException e) {
      throw new BadInputException(
          option
              + ": give a time with its zone, such as 2031-03-14T13:30Z or 2031-03-14T09:30:05.25-04:00");
    }
  }

  private static long nanos(String option, Instant instant) {
    try {
      return Duration.between(Instant.EPOCH, instant).toNanos();
    } catch (ArithmeticException e) {
      throw new BadInputException(option + ": the year must be from 1678 to 2261");
    }
  }
}
