package dev.twinlane.market;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads the prices and sizes of one file, with its decimal mark. */
final class Numbers {
  private static final char UNKNOWN = 0;
  private static final int MAX_EXACT_DIGITS = 15;
  private static final double[] TENS =
      Stream.iterate(1L, ten -> 10 * ten).limit(MAX_EXACT_DIGITS + 1).mapToDouble(t -> t).toArray();

  /** Its mark could stand before thousands or before decimals. */
  private static final Pattern DOUBTFUL = Pattern.compile("\\p{Sc}?\\h?[1-9]\\d{0,2}[.,]\\d{3}");

  private static final Pattern PLAIN_ZERO = Pattern.compile("[0.,]*");
  private static final Pattern WITH_POINT = spelling('.', ',');
  private static final Pattern WITH_COMMA = spelling(',', '.');

  private final char mark;
  private final boolean literal;

  /** Takes the mark from the options, or else from the first of some rows that shows it. */
  Numbers(FileOptions options, char separator, Layout layout, List<List<String>> rows) {
    literal = options.literal();
    List<Integer> places =
        Stream.of(
                Column.BID,
                Column.BID_SIZE,
                Column.ASK,
                Column.ASK_SIZE,
                Column.PRICE,
                Column.SIZE,
                Column.TOTAL)
            .filter(layout::has)
            .map(layout::of)
            .toList();
    List<String> cells =
        rows.stream()
            .flatMap(r -> places.stream().filter(i -> i < r.size()).map(r::get))
            .map(cell -> options.guesses() ? cell : unsigned(cell))
            .toList();
    boolean unquoted = separator == ',' && cells.stream().noneMatch(cell -> cell.contains(","));
    mark =
        !options.decimalMark().isEmpty()
            ? options.decimalMark().charAt(0)
            : cells.stream()
                .filter(
                    cell ->
                        WITH_POINT.matcher(cell).matches() != WITH_COMMA.matcher(cell).matches())
                .map(cell -> WITH_POINT.matcher(cell).matches() ? '.' : ',')
                .findFirst()
                .orElse(unquoted ? '.' : UNKNOWN);
  }

  private static Pattern spelling(char mark, char thousands) {
    return Pattern.compile(
        ("\\+?\\p{Sc}?\\h?(?=[%1$s]?\\d)([1-9]\\d{0,2}([%2$s'\\h]\\d{3}){1,6}|\\d{0,30})"
                + "([%1$s]\\d{0,30})?([eE][-+]?\\d{1,2})?\\h?\\p{Sc}?")
            .formatted(mark, thousands));
  }

  /** Returns a number of 0 or more, or refuses the cell. */
  double read(Row row, int cell, String what) {
    char[] chars = row.chars();
    int end = row.end(cell);
    int length = end - row.start(cell);
    long digits = 0;
    int decimals = -1;
    for (int i = row.start(cell); i < end; i++) {
      char c = chars[i];
      if (c >= '0' && c <= '9') {
        digits = 10 * digits + (c - '0');
      } else if (c == mark && mark != UNKNOWN && decimals < 0 && length > 1) {
        decimals = end - i - 1;
      } else {
        return readSpelled(row, cell, row.text(cell), what);
      }
    }
    return length == 0 || length > MAX_EXACT_DIGITS
        ? readSpelled(row, cell, row.text(cell), what)
        : (double) digits / TENS[Math.max(0, decimals)];
  }

  /** Likewise for a number that may be negative. */
  double readSigned(Row row, int cell, String what) {
    String text = row.text(cell);
    String digits = unsigned(text);
    return digits.length() == text.length()
        ? read(row, cell, what)
        : -readSpelled(row, cell, digits, what);
  }

  private static String unsigned(String text) {
    return text.startsWith("-") || text.startsWith("\u2212") ? text.substring(1) : text;
  }

  private double readSpelled(Row row, int cell, String text, String what) {
    if (mark == UNKNOWN && DOUBTFUL.matcher(text).matches()) {
      throw row.refusal(
          cell,
          what,
          "that could be thousands or decimals, so give "
              + FileOptions.advice("decimal-mark", "."));
    }
    double number = guess(text);
    if (Double.isNaN(number)) {
      String example = mark == ',' ? "1234,5" : "1234.5";
      String advice =
          Double.isNaN(guess(unsigned(text)))
              ? ""
              : ". A price can be less only with "
                  + FileOptions.advice("negative-prices", "SYMBOL");
      throw row.refusal(
          cell, what, "it must be a number of 0 or more, such as " + example + advice);
    }
    return number;
  }

  /** Returns the number that a text most likely spells, or NaN. */
  double guess(String text) {
    boolean comma = mark == UNKNOWN ? !WITH_POINT.matcher(text).matches() : mark == ',';
    if (!(comma ? WITH_COMMA : WITH_POINT).matcher(text).matches()) {
      return Double.NaN;
    }
    return Double.parseDouble(
        text.replaceAll(comma ? "[.'\\h\\p{Sc}]" : "[,'\\h\\p{Sc}]", "").replace(',', '.'));
  }

  /** Returns whether a cell is empty or spells 0. */
  boolean isNothing(String text) {
    return literal ? PLAIN_ZERO.matcher(text).matches() : text.isEmpty() || guess(text) == 0;
  }

  /** Returns whether a product is whole, but for the error of binary fractions. */
  static boolean isWhole(double value) {
    return Math.abs(value - Math.rint(value)) <= value * 1e-11;
  }
}
