package dev.twinlane.desk;

import dev.twinlane.admin.client.SymbolNames;
import dev.twinlane.admin.health.Health.StrategyHealth;
import dev.twinlane.admin.health.StrategyState;
import dev.twinlane.desk.InventoryCache.Stock;
import dev.twinlane.desk.http.Reply;
import dev.twinlane.desk.http.Request;
import dev.twinlane.desk.http.Route;
import dev.twinlane.desk.http.TextTable;
import dev.twinlane.engine.orders.Holding;
import dev.twinlane.engine.orders.Inventory;
import dev.twinlane.engine.orders.Valuation;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Strategies, their positions and their open orders, as the workers have them now. */
final class BookRoutes {
  private final Desk desk;
  private final InventoryCache inventoryCache;

  BookRoutes(Desk desk, InventoryCache inventoryCache) {
    this.desk = desk;
    this.inventoryCache = inventoryCache;
  }

  List<Route> routes() {
    return List.of(
        Route.report("/api/strategies", this::strategies, "strategy", "fresh"),
        Route.report("/api/positions", this::positions, "strategy", "fresh"),
        Route.report("/api/open-orders", this::orders, "strategy", "fresh"));
  }

  private Stock stock(Request request) {
    return inventoryCache.of(request.text("strategy"), request.flag("fresh"));
  }

  private Reply strategies(Request request) {
    Stock stock = stock(request);
    Listing listing =
        new Listing(
            "strategy state lane worker home emitter epoch standbyLagMs hashes openOrders netShares dayPnl pnl denials cancelledUnsent code note",
            stock.gaps());
    for (StrategyHealth one : stock.strategies()) {
      Book book = stock.books().get(one.number());
      Valuation value = book == null ? null : book.valuation();
      listing.add(
          one.name(),
          one.state().label(),
          one.lane(),
          one.worker(),
          one.home(),
          one.emitter().isEmpty() ? null : one.emitter(),
          one.epoch(),
          one.standbyLagNs() < 0 ? null : one.standbyLagNs() / 1_000_000,
          one.hashes(),
          value == null ? null : value.openOrders(),
          value == null ? null : value.netShares(),
          value == null ? null : Listing.moneySum(value.dayPnl()),
          value == null ? null : Listing.moneySum(value.realizedPnl() + value.unrealizedPnl()),
          one.risk().denials(),
          one.cancelledUnsent(),
          one.code().isEmpty() ? null : one.code(),
          note(one, value));
    }
    return listing.reply(
        "strategies", Map.of("ageMs", Math.max(stock.ageMs(), stock.stateAgeMs())));
  }

  private static String note(StrategyHealth one, @Nullable Valuation value) {
    String state = one.state() == StrategyState.HALTED ? "halted " + one.detail() : one.detail();
    return value == null || value.unpriced() == 0
        ? state
        : (state.isEmpty() ? "" : state + "; ")
            + "the profit of "
            + value.unpriced()
            + " positions is not at the market's price";
  }

  private Reply positions(Request request) throws IOException {
    Stock stock = stock(request);
    SymbolNames symbols = desk.symbols();
    Listing listing =
        new Listing("strategy symbol quantity cost mark realizedPnl unrealizedPnl", stock.gaps());
    Marks marks = stock.marks();
    Set<String> old = new TreeSet<>();
    for (Book book : stock.books().values()) {
      if (book.valuation().unpriced() > 0) {
        book.inventory(desk.operator()).positions().stream()
            .filter(marks::isOld)
            .forEach(position -> old.add(symbols.name(position.holding().symbolId())));
      }
      listing
          .parts()
          .add(
              () ->
                  book.inventory(desk.operator()).positions().stream()
                      .map(position -> row(book, position.holding(), marks.of(position), symbols))
                      .toList());
    }
    Map<String, Object> more = Map.of("ageMs", stock.ageMs(), "oldMarks", old);
    return old.isEmpty()
        ? listing.reply("positions", more)
        : listing.reply("positions", more, "OLD PRICE: " + Marks.describeOld(old));
  }

  private static @Nullable Object[] row(Book book, Holding held, long mark, SymbolNames symbols) {
    return Listing.row(
        book.name(),
        symbols.name(held.symbolId()),
        held.quantity(),
        Listing.money(held.paid()),
        mark == 0 ? null : held.pricing().decimal(mark),
        Listing.money(held.realized()),
        mark == 0 ? null : Listing.money(held.unrealized(mark)));
  }

  private Reply orders(Request request) {
    Stock stock = stock(request);
    Listing listing =
        new Listing("orderId strategy symbol side leaves price state created", stock.gaps());
    for (Book book : stock.books().values()) {
      if (book.valuation().openOrders() > 0) {
        listing.parts().add(() -> openOrders(book.inventory(desk.operator())));
      }
    }
    return listing.reply("orders", Map.of("ageMs", stock.ageMs()));
  }

  private List<@Nullable Object[]> openOrders(Inventory inventory) {
    SymbolNames symbols = desk.symbols();
    int clusterId = desk.config().topology().clusterId();
    return inventory.orders().stream()
        .map(
            order ->
                Listing.row(
                    inventory.orderId(clusterId, order.id()),
                    inventory.name(),
                    symbols.name(order.symbolId()),
                    order.side().name().toLowerCase(Locale.ROOT),
                    order.leaves(),
                    order.pricing().decimal(order.price()),
                    order.cancelling() ? "cancelling" : order.pending() ? "pending" : "resting",
                    TextTable.time(order.createdNs() / 1_000_000)))
        .toList();
  }
}
