package dev.twinlane.market;

import dev.twinlane.io.BadInputException;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Settles what a market data file leaves open. An empty text or a scale of 0 means that the file
 * must make it plain.
 *
 * @param columns for a CSV file's column, its heading, its number from 1, or nothing to ignore it
 * @param timeFormat one of {@link #TIME_FORMATS}
 * @param timeZone that of the dated times that name no offset, such as America/New_York
 * @param decimalMark a point or a comma
 * @param priceScale multiplies a CSV file's prices, which are then rounded to four decimals
 * @param sizeScale multiplies sizes, which are then rounded up to whole numbers
 * @param symbols the only ones to keep, or none for all
 * @param reading the latest, but in a cluster that an earlier release made
 */
public record FileOptions(
    Map<String, String> columns,
    String timeFormat,
    String timeZone,
    String decimalMark,
    double priceScale,
    double sizeScale,
    List<String> symbols,
    Reading reading) {
  public static final List<String> TIME_FORMATS =
      List.of("s", "ms", "us", "ns", "excel", "hms", "ymdhms", "dmy", "mdy");
  public static final FileOptions NONE = new FileOptions(Map.of(), "", "", "", 0, 0, List.of());

  public FileOptions {
    columns = Map.copyOf(columns);
    symbols = List.copyOf(symbols);
    columns.keySet().forEach(Column::named);
    require(
        timeFormat.isEmpty() || TIME_FORMATS.contains(timeFormat),
        "the time format must be one of " + String.join(", ", TIME_FORMATS));
    require(
        timeZone.isEmpty() || ZoneId.getAvailableZoneIds().contains(timeZone),
        "the time zone must be a name such as America/New_York, not " + Row.quote(timeZone));
    require(decimalMark.matches("[.,]?"), "the decimal mark must be '.' or ','");
    require(
        priceScale >= 0 && sizeScale >= 0 && Double.isFinite(priceScale + sizeScale),
        "a scale must be above 0");
  }

  public FileOptions(
      Map<String, String> columns,
      String timeFormat,
      String timeZone,
      String decimalMark,
      double priceScale,
      double sizeScale,
      List<String> symbols) {
    this(
        columns, timeFormat, timeZone, decimalMark, priceScale, sizeScale, symbols, Reading.LATEST);
  }

  /** Returns whether a file is read as by release 0.2.0 or earlier. */
  boolean literal() {
    return reading == Reading.FIRST || reading == Reading.SECOND;
  }

  /** Returns whether a file is read as by release 0.3.0 or earlier. */
  boolean guesses() {
    return reading != Reading.FOURTH;
  }

  /** Returns whether a file is read as by release 0.1.0. */
  boolean firstReading() {
    return reading == Reading.FIRST;
  }

  /** Returns the roles that a CSV file's columns can have. */
  List<Column> roles() {
    return Stream.of(Column.values())
        .filter(column -> !literal() || (column != Column.SUFFIX && column != Column.TOTAL))
        .filter(column -> !guesses() || column != Column.VENUE)
        .filter(column -> !firstReading() || column != Column.SIDE)
        .toList();
  }

  /** Spells an option for a message, both as the command and as a scenario take it. */
  static String advice(String option, String value) {
    return "--%s %s (in a scenario, %s)".formatted(option, value, option.replace('-', '_'));
  }

  private static void require(boolean condition, String cause) {
    if (!condition) {
      throw new BadInputException(cause);
    }
  }
}
