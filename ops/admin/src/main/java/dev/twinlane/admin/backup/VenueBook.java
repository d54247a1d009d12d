package dev.twinlane.admin.backup;

import dev.twinlane.admin.client.SymbolNames;
import dev.twinlane.api.Prices;
import dev.twinlane.engine.orders.Holding;
import dev.twinlane.host.Failures;
import dev.twinlane.io.BadInputException;
import dev.twinlane.wire.Deployment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/** What the venue says that each strategy holds. It stands above what any copy says. */
public final class VenueBook {
  private static final long MAX_FILE_BYTES = 64 << 20;
  private static final CSVFormat CSV =
      CSVFormat.DEFAULT.builder().setHeader().setSkipHeaderRecord(true).setTrim(true).get();

  private final SymbolNames symbols;
  private final Map<String, Map<Integer, Row>> byStrategy = new TreeMap<>();

  private record Row(String where, Deployment.Carried held) {}

  /**
   * Reads the positions of some {@code strategies}. Throws {@link BadInputException}, with the line
   * and the cause.
   */
  public VenueBook(Path file, Set<String> strategies, SymbolNames symbols) {
    this.symbols = symbols;
    read(
        file,
        List.of("strategy", "symbol", "quantity", "price"),
        (where, row) -> {
          String name = row.get("strategy");
          if (!strategies.contains(name)) {
            throw new BadInputException("the copy has no snapshot of a strategy named " + name);
          }
          Deployment.Carried held = position(row);
          Map<Integer, Row> rows = byStrategy.computeIfAbsent(name, any -> new TreeMap<>());
          if (rows.put(held.symbol(), new Row(where, held)) != null) {
            throw new BadInputException(name + " has that symbol twice");
          }
        });
  }

  /** A new cluster could neither cancel an old order nor book its fills, so none may be open. */
  public static void requireNoOpenOrders(Path file) {
    read(
        file,
        List.of("strategy", "order_id"),
        (where, row) -> {
          throw new BadInputException(
              "order %s of %s is still open; cancel all at the venue, and then get both files anew"
                  .formatted(row.get("order_id"), row.get("strategy")));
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

  private Deployment.Carried position(CSVRecord row) {
    int symbol = symbols.number("symbol", row.get("symbol"));
    if (!row.get("quantity").matches("[+-]?\\d{1,18}")) {
      throw new BadInputException("the quantity must be a whole number, negative if short");
    } else if (!row.get("price").matches("\\d{1,12}(\\.\\d{1,12})?")) {
      throw new BadInputException("the price must be a number such as 187.25");
    }
    return new Deployment.Carried(
        symbol,
        Long.parseLong(row.get("quantity")),
        Prices.of(Double.parseDouble(row.get("price"))));
  }

  private static void read(Path file, List<String> columns, BiConsumer<String, CSVRecord> take) {
    String where = file.toString();
    try {
      if (Files.size(file) > MAX_FILE_BYTES) {
        throw new BadInputException("it may have at most " + (MAX_FILE_BYTES >> 20) + " MiB");
      }
      try (CSVParser parser = CSVParser.parse(Files.readString(file).replace("\ufeff", ""), CSV)) {
        if (!parser.getHeaderNames().containsAll(columns)) {
          throw new BadInputException("its first line must name " + String.join(",", columns));
        }
        for (CSVRecord row : parser) {
          where = file + ":" + parser.getCurrentLineNumber();
          if (!row.isConsistent()) {
            throw new BadInputException("it has another number of cells than the first line");
          }
          take.accept(where, row);
        }
      }
    } catch (BadInputException | IllegalArgumentException | UncheckedIOException e) {
      throw new BadInputException(where + ": " + e.getMessage());
    } catch (IOException e) {
      throw new BadInputException(where + ": " + Failures.reason(e));
    }
  }
}
