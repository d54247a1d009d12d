package dev.twinlane.admin.backup;

import dev.twinlane.io.BadInputException;
import java.math.BigDecimal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A statement of positions, as both {@code reconcile} and {@code restore} read it. */
public final class BrokerFile {
  public static final int MAX_BYTES = 16 << 20;

  private static final int MAX_NAME_CHARS = 256;
  private static final String STRATEGY = "strategy";
  private static final String SYMBOL = "symbol";
  private static final String QUANTITY = "quantity";
  private static final String PRICE = "price";
  private static final Set<String> READ = Set.of(STRATEGY, SYMBOL, QUANTITY, PRICE);
  private static final Map<String, List<String>> SYNONYMS =
      Map.of(
          SYMBOL, List.of("ticker", "ticker_symbol", "instrument"),
          QUANTITY,
              List.of(
                  "qty", "position", "shares", "net", "net_quantity", "net_qty", "net_position"));
  private static final Pattern SUM =
      Pattern.compile("(?i)(grand |sub-? ?)?totals?\\b.*|.* (sub-?)?totals?:?");
  private static final Pattern SUMMARY = Pattern.compile("(?i)(summary|sum|(sub-? ?)?totals?):?");
  private static final Pattern ALL = Pattern.compile("(?i)all( accounts)?|consolidated|[-*]+");
  private static final Pattern ACCOUNT_HEADING =
      Pattern.compile("(client_?|sub_?)?(account|acct|portfolio)(_?(id|no|number|name|code))?");

  /**
   * All rows of one symbol and strategy.
   *
   * @param strategy empty if the file names none
   * @param price that of the last row, if prices were asked for
   * @param line that of the last row
   * @param rows how many were added up
   */
  public record Position(
      String strategy, String symbol, BigDecimal quantity, BigDecimal price, long line, int rows) {
    private Position plus(Position next) {
      return new Position(
          strategy, symbol, quantity.add(next.quantity), next.price, next.line, rows + 1);
    }
  }

  private record Place(String strategy, String symbol) {}

  /** One place's rows, by account. A summary stands for its account's lots, or else for all. */
  private static final class Rows {
    final Map<String, Position> lots = new LinkedHashMap<>(2);
    final Map<String, Position> summaries = new LinkedHashMap<>(2);

    Position sum(String file) {
      summaries.forEach(
          (account, summary) -> {
            if (!account.isEmpty()) {
              requireSum(file, summary, lots.put(account, summary));
            }
          });
      Position parts = lots.values().stream().reduce(Position::plus).orElse(null);
      Position whole = summaries.get("");
      if (whole == null) {
        return Objects.requireNonNull(parts);
      }
      requireSum(file, whole, parts);
      return whole;
    }

    private static void requireSum(String file, Position summary, @Nullable Position parts) {
      if (parts != null && parts.quantity.compareTo(summary.quantity) != 0) {
        throw new BadInputException(
            "%s:%d: it sums %s up as %s, but its other rows make %s"
                .formatted(
                    file,
                    summary.line,
                    summary.symbol,
                    summary.quantity.toPlainString(),
                    parts.quantity.toPlainString()));
      }
    }
  }

  private final Function<String, Optional<String>> tickers;
  private final List<String> columns;
  private final long most;
  private final StatedSides sides = new StatedSides(READ);
  private @Nullable List<String> accountColumns;
  private final StatedDates dates = new StatedDates();
  private final Map<Place, Rows> places = new LinkedHashMap<>();

  private BrokerFile(Function<String, Optional<String>> tickers, List<String> columns, long most) {
    this.tickers = tickers;
    this.columns = columns;
    this.most = most;
  }

  /**
   * Returns up to {@code most} positions. Throws {@link BadInputException}, with the line and the
   * cause.
   *
   * @param tickers gives the symbol that a text names, if any does. One may be called TOTAL
   */
  public static List<Position> read(
      String name, byte[] content, Function<String, Optional<String>> tickers, long most) {
    return new BrokerFile(tickers, List.of(SYMBOL, QUANTITY), most).positions(name, content);
  }

  /** Likewise for a file that must give each position's strategy and price. */
  static List<Position> readPriced(
      String name, byte[] content, Function<String, Optional<String>> tickers) {
    return new BrokerFile(tickers, List.of(STRATEGY, SYMBOL, QUANTITY, PRICE), Long.MAX_VALUE)
        .positions(name, content);
  }

  private List<Position> positions(String name, byte[] content) {
    VenueFile.read(name, content, columns, SYNONYMS, sides::onCaption, this::add);
    sides.finish(name);
    return places.values().stream().map(rows -> rows.sum(name)).toList();
  }

  private void add(VenueFile.Row row) {
    String symbol = row.text(SYMBOL);
    Optional<String> ticker = tickers.apply(symbol);
    if (symbol.isEmpty() && row.text(QUANTITY).isEmpty()) {
      sides.onCaption(String.join(" ", row.cells()));
    } else if (symbol.isEmpty()
        ? row.cells().stream().noneMatch(SUM.asMatchPredicate())
        : (ticker.isPresent() || !SUM.matcher(symbol).matches())) {
      Position one = position(row, ticker.orElse(symbol));
      dates.add(row);
      Rows rows = places.computeIfAbsent(new Place(one.strategy, one.symbol), any -> new Rows());
      (isSummary(row) ? rows.summaries : rows.lots).merge(account(row), one, Position::plus);
      if (places.size() > most) {
        throw new BadInputException("it has over " + most + " positions, far more than the books");
      }
    } else {
      sides.onTotal(row, row.text(QUANTITY));
    }
  }

  /** Returns empty if the row names none, or calls itself a total in that column. */
  private String account(VenueFile.Row row) {
    if (accountColumns == null) {
      accountColumns = row.columns().stream().filter(ACCOUNT_HEADING.asMatchPredicate()).toList();
    }
    return accountColumns.stream()
        .map(row::text)
        .filter(
            text ->
                !text.isEmpty() && !SUMMARY.matcher(text).matches() && !ALL.matcher(text).matches())
        .collect(Collectors.joining("\n"));
  }

  private static boolean isSummary(VenueFile.Row row) {
    for (int i = 0; i < Math.min(row.columns().size(), row.cells().size()); i++) {
      if (!READ.contains(row.columns().get(i)) && SUMMARY.matcher(row.cells().get(i)).matches()) {
        return true;
      }
    }
    return false;
  }

  private Position position(VenueFile.Row row, String symbol) {
    for (String column : List.of(SYMBOL, STRATEGY)) {
      if (row.has(column) && row.text(column).isEmpty()) {
        throw new BadInputException("it has no " + column);
      } else if (row.text(column).length() > MAX_NAME_CHARS) {
        throw new BadInputException(
            "its " + column + " has over " + MAX_NAME_CHARS + " characters");
      }
    }
    boolean priced = columns.contains(PRICE);
    BigDecimal quantity =
        sides.signed(
            row,
            number(
                row, QUANTITY, (priced ? "a whole number" : "a number") + ", negative if short"));
    BigDecimal price = priced ? number(row, PRICE, "a number such as 187.25") : BigDecimal.ZERO;
    return new Position(row.text(STRATEGY), symbol, quantity, price, row.line, 1);
  }

  private static BigDecimal number(VenueFile.Row row, String column, String kind) {
    return row.number(column)
        .orElseThrow(
            () ->
                new BadInputException(
                    "the %s must be %s, not '%s'".formatted(column, kind, row.text(column))));
  }
}
