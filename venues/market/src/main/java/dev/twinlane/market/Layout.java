package dev.twinlane.market;

import dev.twinlane.io.MalformedException;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Where each {@link Column} stands in a quote or trade file. */
final class Layout {
  static final int ABSENT = -1;
  static final String BOOK_CHANGES =
      "these are changes to an order book; use a file of quotes or trades";

  /** Headings that only a file of changes to an order book has. */
  private static final Pattern OF_DEPTH =
      Pattern.compile("updatetype|(first|last|final)updateid|(book|price)?level|operation");

  private static final Pattern OF_CONTRACT =
      Pattern.compile(
          "strike(price|px)?|(expiry|expiration|maturity)(date|dt)?|(contract|delivery)month"
              + "|put(or)?call|call(or)?put|cp|(option)?right|cpflag|opt(ion)?type|series|isin|cusip");

  private static final Pattern OF_FRACTION =
      Pattern.compile(
          "(time|timem|timestamp|ts)?(milli|micro|nano)(s|sec|secs|second|seconds)?|[mun]s(ec|ecs)?"
              + "|(sub|frac)sec(ond)?s?|fraction");

  private final int[] places = new int[Column.values().length];
  private final int width;
  private final int action;
  private final List<String> headings;
  private final Set<Column> given;

  /**
   * Throws {@link MalformedException} if a column is missing or in doubt.
   *
   * @param headings blank ones for a file that has no header
   */
  Layout(List<String> headings, FileOptions options) {
    width = headings.size();
    action =
        options.firstReading()
            ? ABSENT
            : headings.stream().map(Column::plain).toList().indexOf("action");
    Map<Column, String> chosen = chosen(options);
    this.headings = List.copyOf(headings);
    given = chosen.keySet();
    Arrays.fill(places, ABSENT);
    chosen.forEach((column, name) -> places[column.ordinal()] = named(column, name, headings));
    for (Column kind : List.of(Column.LAST, Column.TRADE)) {
      if (has(kind)) {
        MalformedException.check(!has(Column.PRICE), "give only one of price, last and trade");
        places[Column.PRICE.ordinal()] = of(kind);
      }
    }
    List<String> free =
        IntStream.range(0, width)
            .mapToObj(i -> Arrays.stream(places).anyMatch(p -> p == i) ? "" : headings.get(i))
            .toList();
    for (Column column : options.roles()) {
      if (!chosen.containsKey(column) && !has(column)) {
        places[column.ordinal()] = found(column, free);
      }
    }
    if (!has(Column.TIME)) {
      places[Column.TIME.ordinal()] = of(Column.DATE);
      places[Column.DATE.ordinal()] = ABSENT;
    }
    checkComplete(headings, chosen, !options.firstReading() && !hasQuotes());
    if (!options.guesses() && Stream.of(Column.MS, Column.US, Column.NS).noneMatch(this::isGiven)) {
      refuseUnreadFraction();
    }
  }

  private void refuseUnreadFraction() {
    int[] fractions = unread(OF_FRACTION);
    if (fractions.length > 0) {
      int place = fractions[0];
      throw new MalformedException(
          "the column %s may hold a part of the time. To add it, give its unit with %s, or us or ns in place of ms. To ignore it, give %s"
              .formatted(
                  Row.quote(heading(place)),
                  advice(Column.MS, "" + (place + 1)),
                  advice(Column.MS, "")));
    }
  }

  /** Returns how many columns a row would name, if it were the header. */
  static long recognized(List<String> cells, FileOptions options) {
    Map<Column, String> chosen = chosen(options);
    return options.roles().stream()
        .filter(
            column ->
                !column.candidates(cells).isEmpty()
                    || !matching(chosen.getOrDefault(column, ""), cells).isEmpty())
        .count();
  }

  int of(Column column) {
    return places[column.ordinal()];
  }

  boolean has(Column column) {
    return of(column) != ABSENT;
  }

  /** Returns the column headed "action" even if it is to be ignored, or {@link #ABSENT}. */
  int action() {
    return action;
  }

  /** Returns whether the user has said where a column is, or that there is none. */
  boolean isGiven(Column column) {
    return given.contains(column);
  }

  /** Returns a column's heading, or nothing if it is absent or has none. */
  String heading(Column column) {
    return has(column) ? heading(of(column)) : "";
  }

  String heading(int place) {
    return headings.get(place);
  }

  /** Returns the unread columns that may tell apart the instruments which share a symbol. */
  int[] contractTerms() {
    return isGiven(Column.SUFFIX) && !has(Column.SUFFIX) ? new int[0] : unread(OF_CONTRACT);
  }

  private int[] unread(Pattern plainHeading) {
    return IntStream.range(0, width)
        .filter(place -> plainHeading.matcher(Column.plain(heading(place))).matches())
        .filter(place -> Arrays.stream(places).noneMatch(read -> read == place))
        .toArray();
  }

  /** Returns a column's cell in one of a file's first rows, or nothing. */
  String cell(List<String> row, Column column) {
    return has(column) && of(column) < row.size() ? row.get(of(column)) : "";
  }

  boolean hasQuotes() {
    return has(Column.BID) || has(Column.ASK);
  }

  int width() {
    return width;
  }

  /** Returns how many cells a row needs to hold every column that is read. */
  int neededWidth() {
    return Stream.of(Column.values())
            .filter(column -> column != Column.VENUE)
            .mapToInt(this::of)
            .max()
            .orElseThrow()
        + 1;
  }

  private static Map<Column, String> chosen(FileOptions options) {
    Map<Column, String> chosen = new EnumMap<>(Column.class);
    options.columns().forEach((key, name) -> chosen.put(Column.named(key), name.strip()));
    return chosen;
  }

  private static List<Integer> matching(String name, List<String> headings) {
    return IntStream.range(0, headings.size())
        .filter(i -> !name.isEmpty() && headings.get(i).equalsIgnoreCase(name))
        .boxed()
        .toList();
  }

  private static int named(Column column, String name, List<String> headings) {
    if (name.isEmpty()) {
      return ABSENT;
    }
    List<Integer> matches = matching(name, headings);
    if (!matches.isEmpty()) {
      return only(column, matches, headings);
    }
    int number = name.matches("\\d{1,4}") ? Integer.parseInt(name) : 0;
    MalformedException.check(
        number >= 1 && number <= headings.size(),
        "none of the %d columns is %s, which was given for %s"
            .formatted(headings.size(), Row.quote(name), column.key()));
    return number - 1;
  }

  private static int found(Column column, List<String> headings) {
    List<Integer> matches = column.candidates(headings);
    return matches.isEmpty() ? ABSENT : only(column, matches, headings);
  }

  private static int only(Column column, List<Integer> matches, List<String> headings) {
    int first = matches.get(0);
    if (matches.size() > 1) {
      throw new MalformedException(
          "both %s and %s could be the %s; choose one with %s"
              .formatted(
                  Row.quote(headings.get(first)),
                  Row.quote(headings.get(matches.get(1))),
                  column.key(),
                  advice(column, "" + (first + 1))));
    }
    return first;
  }

  private void checkComplete(
      List<String> headings, Map<Column, String> chosen, boolean mayBeDepth) {
    MalformedException.check(
        headings.stream()
            .map(Column::plain)
            .noneMatch(
                h -> h.equals("issnapshot") || (mayBeDepth && OF_DEPTH.matcher(h).matches())),
        BOOK_CHANGES);
    require(Column.TIME, true);
    require(Column.SYMBOL, has(Column.SUFFIX));
    require(Column.PRICE, !hasQuotes());
    require(Column.BID, has(Column.ASK) && !chosen.containsKey(Column.BID));
    require(Column.ASK, has(Column.BID) && !chosen.containsKey(Column.ASK));
  }

  private void require(Column column, boolean needed) {
    if (needed && !has(column)) {
      String what = column == Column.PRICE ? "price, bid or ask" : column.key();
      throw new MalformedException(
          "no column is known to hold the %s; name it with %s"
              .formatted(what, advice(column, "HEADING")));
    }
  }

  static String advice(Column column, String value) {
    return FileOptions.advice("columns", column.key() + "=" + value);
  }
}
