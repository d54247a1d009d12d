package dev.twinlane.desk;

import dev.twinlane.admin.client.SymbolNames;
import dev.twinlane.admin.health.Health.StrategyHealth;
import dev.twinlane.admin.health.StrategyState;
import dev.twinlane.desk.Stocktaking.Stock;
import dev.twinlane.desk.http.Reply;
import dev.twinlane.desk.http.Request;
import dev.twinlane.desk.http.Route;
import dev.twinlane.desk.http.TextTable;
import dev.twinlane.engine.orders.Holding;
import dev.twinlane.engine.orders.Inventory;
import dev.twinlane.engine.orders.Valuation;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Strategies, their positions and their open orders, as the workers have them now. */
final class BookRoutes {
  private final Desk desk;
  private final Stocktaking stocktaking;

  BookRoutes(Desk desk, Stocktaking stocktaking) {
    this.desk = desk;
    this.stocktaking = stocktaking;
  }

  List<Route> routes() {
    return List.of(
        Route.report("/api/strategies", this::strategies, "strategy", "fresh"),
        Route.report("/api/positions", this::positions, "strategy", "fresh"),
        Route.report("/api/open-orders", this::orders, "strategy", "fresh"));
  }

  private Stock stock(Request request) {
    return stocktaking.of(request.text("strategy"), request.flag("fresh"));
  }

  private Reply strategies(Request request) {
    Stock stock = stock(request);
    Listing listing =
        new Listing(
            "strategy state lane worker home emitter epoch standbyLagMs hashes openOrders netShares dayPnl pnl denials cancelledUnsent code note",
            stock.gaps());
    for (StrategyHealth one : stock.strategies()) {
      Inventory inventory = stock.inventories().get(one.number());
      Valuation value = inventory == null ? null : inventory.valuation();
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

  private Reply positions(Request request) {
    Stock stock = stock(request);
    SymbolNames symbols = desk.symbols();
    Listing listing =
        new Listing("strategy symbol quantity cost mark realizedPnl unrealizedPnl", stock.gaps());
    Marks marks = stock.marks();
    Set<String> old = new TreeSet<>();
    for (Inventory inventory : stock.inventories().values()) {
      for (Inventory.Marked position : inventory.positions()) {
        Holding held = position.holding();
        long mark = marks.of(position);
        boolean priced = mark != 0;
        if (marks.isOld(position)) {
          old.add(symbols.name(held.symbolId()));
        }
        listing.add(
            inventory.name(),
            symbols.name(held.symbolId()),
            held.quantity(),
            Listing.money(held.cost()),
            priced ? Listing.money(mark) : null,
            Listing.money(held.realizedPnl()),
            priced ? Listing.money(held.unrealizedPnl(mark)) : null);
      }
    }
    Map<String, Object> more = Map.of("ageMs", stock.ageMs(), "oldMarks", old);
    return old.isEmpty()
        ? listing.reply("positions", more)
        : listing.reply("positions", more, "OLD PRICE: " + Marks.describeOld(old));
  }

  private Reply orders(Request request) {
    Stock stock = stock(request);
    SymbolNames symbols = desk.symbols();
    int clusterId = desk.config().topology().clusterId();
    Listing listing =
        new Listing("orderId strategy symbol side leaves price state created", stock.gaps());
    for (Inventory inventory : stock.inventories().values()) {
      for (Inventory.Open order : inventory.orders()) {
        listing.add(
            inventory.orderId(clusterId, order.id()),
            inventory.name(),
            symbols.name(order.symbolId()),
            order.side().name().toLowerCase(Locale.ROOT),
            order.leaves(),
            Listing.money(order.price()),
            order.cancelling() ? "cancelling" : order.pending() ? "pending" : "resting",
            TextTable.time(order.createdNs() / 1_000_000));
      }
    }
    return listing.reply("orders", Map.of("ageMs", stock.ageMs()));
  }
}
