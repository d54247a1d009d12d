package dev.twinlane.admin.backup;

import dev.twinlane.admin.client.SymbolNames;
import dev.twinlane.engine.orders.Holding;
import dev.twinlane.io.BadInputException;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Pricing;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** What the venue says that each strategy holds. It stands above what any copy says. */
public final class VenueBook {
  private static final BigDecimal PRICE_BOUND = BigDecimal.TEN.pow(12);

  private final SymbolNames symbols;
  private final Map<String, Map<Integer, Row>> byStrategy = new TreeMap<>();

  private record Row(String where, Deployment.Carried held) {}

  /**
   * Reads the positions of some {@code strategies}. Throws {@link BadInputException}, with the line
   * and the cause.
   */
  public VenueBook(Path file, Set<String> strategies, SymbolNames symbols) {
    this.symbols = symbols;
    for (BrokerFile.Position stated :
        BrokerFile.readPriced(file.toString(), VenueFile.content(file), symbols::ticker)) {
      String name = stated.strategy();
      String where = file + ":" + stated.line();
      try {
        if (!strategies.contains(name)) {
          throw new BadInputException("the copy has no snapshot of a strategy named " + name);
        }
        Deployment.Carried held = position(stated);
        Map<Integer, Row> rows = byStrategy.computeIfAbsent(name, any -> new TreeMap<>());
        if (rows.put(held.symbol(), new Row(where, held)) != null) {
          throw new BadInputException(name + " has that symbol twice");
        }
      } catch (BadInputException e) {
        throw new BadInputException(where + ": " + e.getMessage());
      }
    }
  }

  /** A new cluster could neither cancel an old order nor book its fills, so none may be open. */
  public static void requireNoOpenOrders(Path file) {
    VenueFile.read(
        file.toString(),
        VenueFile.content(file),
        List.of("strategy", "order_id"),
        Map.of(),
        caption -> {},
        row -> {
          throw new BadInputException(
              "order %s of %s is still open; cancel all at the venue, and then get both files anew"
                  .formatted(row.text("order_id"), row.text("strategy")));
        });
  }

  /** Returns the positions that a strategy is to start with. */
  public List<Deployment.Carried> positions(Deployment deployment) {
    List<Deployment.Carried> positions = new ArrayList<>();
    for (Row row : byStrategy.getOrDefault(deployment.name(), Map.of()).values()) {
      if (Arrays.stream(deployment.symbols()).noneMatch(symbol -> symbol == row.held.symbol())) {
        throw new BadInputException(
            row.where + ": the copy of " + deployment.name() + " never subscribed to that symbol");
      }
      positions.add(row.held);
    }
    return positions;
  }

  /** Describes each symbol in which a strategy's own books differ from the venue's. */
  public List<String> differences(String name, List<Holding> books) {
    List<String> lines = new ArrayList<>();
    for (Holding held : books) {
      Row row = byStrategy.getOrDefault(name, Map.of()).get(held.symbolId());
      long venue = row == null ? 0 : row.held.quantity();
      if (venue != held.quantity()) {
        lines.add(
            "%s: the copy holds %d, the venue %d"
                .formatted(symbols.name(held.symbolId()), held.quantity(), venue));
      }
    }
    return lines;
  }

  private Deployment.Carried position(BrokerFile.Position stated) {
    int symbol = symbols.number("symbol", stated.symbol());
    Pricing pricing = symbols.pricing(symbol);
    BigDecimal quantity = stated.quantity();
    BigDecimal price = stated.price();
    if (stated.rows() > 1) {
      throw new BadInputException(stated.strategy() + " has that symbol twice");
    } else if (quantity.scale() > 0) {
      throw new BadInputException("the quantity must be a whole number, negative if short");
    } else if ((!pricing.signed() && price.signum() < 0)
        || price.abs().compareTo(PRICE_BOUND) >= 0) {
      throw new BadInputException("the price must be a number such as 187.25");
    }
    return new Deployment.Carried(
        symbol, quantity.longValueExact(), pricing.storeNearest(price.doubleValue()));
  }
}
