package dev.twinlane.desk;

import dev.twinlane.admin.backup.BrokerFile;
import dev.twinlane.admin.client.SymbolNames;
import dev.twinlane.desk.InventoryCache.Stock;
import dev.twinlane.desk.http.Reply;
import dev.twinlane.desk.http.Request;
import dev.twinlane.desk.http.Route;
import dev.twinlane.engine.orders.Inventory;
import dev.twinlane.io.BadInputException;
import dev.twinlane.wire.LaneChange;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Compares the books with a broker's file. It changes nothing. */
record Reconciliation(Desk desk, InventoryCache inventoryCache) {
  /** How many more positions than the books a file may have. Each takes memory. */
  private static final long MAX_UNBOOKED = 100_000;

  private record Place(String strategy, String symbol) {}

  private record Sides(long books, BigDecimal broker) {
    Sides plus(Sides more) {
      return new Sides(books + more.books, broker.add(more.broker));
    }

    BigDecimal difference() {
      return broker.subtract(BigDecimal.valueOf(books));
    }
  }

  List<Route> routes() {
    return List.of(
        Route.upload(
            "reconcile",
            BrokerFile.MAX_BYTES,
            request -> compare(request).to(request),
            "file",
            "strategy",
            "venue",
            "format"));
  }

  private Reply compare(Request request) throws IOException {
    SymbolNames symbols = desk.symbols();
    String venue = request.text("venue");
    if (!venue.isEmpty()
        && desk.config().venues().stream().noneMatch(one -> one.name().equals(venue))) {
      throw new BadInputException("this cluster has no venue named " + venue);
    }
    Predicate<String> chosen = chosen(request.text("strategy"));
    Map<Place, Long> books = new HashMap<>();
    Stock stock = inventoryCache.of("", true);
    long openOrders = 0;
    for (Book book : stock.books().values()) {
      // The broker knows nothing of lanes.
      String name = LaneChange.nameIn(book.name());
      if (chosen.test(name)) {
        openOrders += book.valuation().openOrders();
        for (Inventory.Marked held : book.inventory(desk.operator()).positions()) {
          if (!venue.isEmpty() && !venue.equals(symbols.venue(held.holding().symbolId()))) {
            continue;
          }
          Place place = new Place(name, symbols.name(held.holding().symbolId()));
          books.merge(place, held.holding().quantity(), Long::sum);
        }
      }
    }
    List<BrokerFile.Position> stated =
        BrokerFile.read(
            request.values().getOrDefault("file", "the file"),
            request.body(),
            text -> symbols.ticker(text, venue),
            books.size() + MAX_UNBOOKED);
    boolean byStrategy = stated.stream().anyMatch(row -> !row.strategy().isEmpty());
    Map<Place, Sides> all =
        new TreeMap<>(Comparator.comparing(Place::strategy).thenComparing(Place::symbol));
    for (BrokerFile.Position row : stated) {
      if (!byStrategy || chosen.test(row.strategy())) {
        all.put(
            new Place(row.strategy(), row.symbol()),
            new Sides(0, row.quantity().add(BigDecimal.ZERO)));
      }
    }
    books.forEach(
        (place, held) ->
            all.merge(
                byStrategy ? place : new Place("", place.symbol),
                new Sides(held, BigDecimal.ZERO),
                Sides::plus));
    all.values().removeIf(sides -> sides.books == 0 && sides.broker.signum() == 0);
    return report(all, stock.gaps(), openOrders);
  }

  private Predicate<String> chosen(String selection) throws IOException {
    if (selection.isEmpty()) {
      return any -> true;
    }
    Set<String> names =
        new FleetRoutes(desk)
            .roster(0).select(selection).stream()
                .map(one -> LaneChange.nameIn(one.name()))
                .collect(Collectors.toSet());
    return names::contains;
  }

  private static Reply report(Map<Place, Sides> all, List<String> gaps, long openOrders) {
    int compared = all.size();
    all.values().removeIf(sides -> sides.difference().signum() == 0);
    Listing listing = new Listing("strategy symbol books broker difference", gaps);
    all.forEach(
        (place, sides) ->
            listing.add(
                place.strategy.isEmpty() ? null : place.strategy,
                place.symbol,
                sides.books,
                sides.broker,
                sides.difference()));
    String message =
        "%d of %d positions differ.".formatted(all.size(), compared)
            + (all.isEmpty() || openOrders == 0
                ? ""
                : " Orders are open, so the books may be newer than the file.");
    Reply table =
        listing.reply("differences", Map.of("compared", compared, "message", message), message);
    boolean agree = table.good() && all.isEmpty();
    return new Reply(table.value(), agree ? () -> List.of(message) : table.lines(), agree);
  }
}
