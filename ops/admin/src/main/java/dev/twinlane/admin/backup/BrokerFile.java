package dev.twinlane.admin.backup;

import dev.twinlane.io.BadInputException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** A broker's statement of positions, which may be by strategy. */
public final class BrokerFile {
  public static final int MAX_BYTES = 16 << 20;

  private static final String STRATEGY = "strategy";
  private static final String SYMBOL = "symbol";
  private static final String QUANTITY = "quantity";
  private static final String SIDE = "side";
  private static final Map<String, List<String>> SYNONYMS =
      Map.of(
          SYMBOL, List.of("ticker", "ticker_symbol", "instrument"),
          QUANTITY,
              List.of(
                  "qty", "position", "shares", "net", "net_quantity", "net_qty", "net_position"),
          SIDE, List.of("long_short", "l_s", "direction"));
  private static final Pattern SUM = Pattern.compile("(?i)(grand |sub-? ?)?totals?\\b.*");

  /** One row. The strategy is empty if the file names none. */
  public record Position(String strategy, String symbol, BigDecimal quantity) {}

  private BrokerFile() {}

  /**
   * Returns all rows but those of totals. Throws {@link BadInputException}, with the line and the
   * cause.
   *
   * @param listed says which names are symbols, since one may be called TOTAL
   */
  public static List<Position> read(String name, byte[] content, Predicate<String> listed) {
    List<Position> positions = new ArrayList<>();
    VenueFile.read(
        name,
        content,
        List.of(SYMBOL, QUANTITY),
        SYNONYMS,
        row -> {
          String symbol = row.text(SYMBOL);
          boolean sum =
              symbol.isEmpty()
                  ? row.text(QUANTITY).isEmpty()
                      || row.cells().stream().anyMatch(SUM.asMatchPredicate())
                  : SUM.matcher(symbol).matches() && !listed.test(symbol);
          if (!sum) {
            positions.add(position(row));
          }
        });
    return positions;
  }

  private static Position position(VenueFile.Row row) {
    for (String column : List.of(SYMBOL, STRATEGY)) {
      if (row.has(column) && row.text(column).isEmpty()) {
        throw new BadInputException("it has no " + column);
      }
    }
    BigDecimal quantity =
        row.number(QUANTITY)
            .orElseThrow(
                () ->
                    new BadInputException(
                        "the quantity '"
                            + row.text(QUANTITY)
                            + "' must be a number, negative if short"));
    return new Position(row.text(STRATEGY), row.text(SYMBOL), signed(quantity, row.text(SIDE)));
  }

  private static BigDecimal signed(BigDecimal quantity, String side) {
    String word = side.toLowerCase(Locale.ROOT);
    if (List.of("short", "s", "sell").contains(word)) {
      return quantity.abs().negate();
    } else if (word.isEmpty()
        || quantity.signum() == 0
        || (quantity.signum() > 0 && List.of("long", "l", "buy", "b").contains(word))) {
      return quantity;
    }
    throw new BadInputException(
        "the side '" + side + "' must be long or short, and fit the quantity");
  }
}
