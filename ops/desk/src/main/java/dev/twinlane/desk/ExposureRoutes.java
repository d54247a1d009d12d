package dev.twinlane.desk;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.twinlane.admin.client.LogSeen;
import dev.twinlane.admin.client.Operator;
import dev.twinlane.admin.client.SymbolNames;
import dev.twinlane.desk.InventoryCache.Stock;
import dev.twinlane.desk.http.Reply;
import dev.twinlane.desk.http.Request;
import dev.twinlane.desk.http.Route;
import dev.twinlane.desk.http.TextTable;
import dev.twinlane.engine.orders.Holding;
import dev.twinlane.engine.orders.Inventory;
import dev.twinlane.engine.orders.UnevenLeg;
import dev.twinlane.io.BadInputException;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Pricing;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** What the firm is exposed to, and the state in which strategies may only shrink that. */
public final class ExposureRoutes {
  /**
   * {@code strategy} is a name, or {@code *} for all. {@code seen} has each lane's position when
   * the user looked. A {@code timeoutSeconds} of 0 means 30.
   */
  public record ReduceOnly(
      String strategy,
      @JsonProperty(required = true) boolean on,
      boolean cancelOrders,
      List<Long> seen,
      int timeoutSeconds) {}

  /** The positions of some strategies in one symbol. A mark of 0 is unknown. */
  private record Shares(long bought, long sold, long mark, Pricing pricing, int strategies) {
    static Shares of(Holding held, long mark) {
      long quantity = held.quantity();
      return new Shares(Math.max(0, quantity), Math.max(0, -quantity), mark, held.pricing(), 1);
    }

    Shares plus(Shares more) {
      return new Shares(
          bought + more.bought,
          sold + more.sold,
          mark == 0 ? more.mark : mark,
          pricing,
          strategies + more.strategies);
    }
  }

  private final Desk desk;
  private final InventoryCache inventoryCache;

  ExposureRoutes(Desk desk, InventoryCache inventoryCache) {
    this.desk = desk;
    this.inventoryCache = inventoryCache;
  }

  List<Route> routes() {
    return List.of(
        Route.restraining("/api/reduce-only", ReduceOnly.class, ReduceOnly::on, this::reduceOnly),
        Route.report("/api/exposure", this::exposure, "strategy", "fresh"),
        Route.report("/api/unhedged", this::unhedged, "strategy", "fresh"));
  }

  private Reply reduceOnly(ReduceOnly body, String user) throws IOException {
    Duration timeout = Timeouts.of(body.timeoutSeconds, 30);
    if (body.strategy.isEmpty() || (body.cancelOrders && !body.on)) {
      throw new BadInputException(
          "name a strategy or *, and cancel orders only when turning reduce-only on");
    }

    Entry order = new Entry.ReduceOnly(body.strategy, body.on, body.cancelOrders, user);
    boolean all = body.strategy.equals(Entry.Halt.ALL);
    Operator operator = desk.operator();
    LogSeen seen = body.on ? null : SeenParameter.required(desk, body.seen);
    if (all && seen == null) {
      operator.commandAllLanes(order, timeout);
    } else if (seen == null) {
      operator.command(laneOf(body.strategy), List.of(order), timeout);
    } else if (all) {
      operator.commandAllLanes(order, seen, timeout);
    } else {
      operator.command(Map.of(laneOf(body.strategy), List.of(order)), seen, timeout);
    }
    String who = all ? "Every strategy" : body.strategy;
    if (!body.on) {
      return Reply.message(who + " is no longer reduce-only.");
    }
    return Reply.message(
        who
            + " may send only hedges and orders that shrink a position. "
            + (body.cancelOrders
                ? "Open orders are being cancelled."
                : "Open orders stay, and can still fill."));
  }

  private int laneOf(String strategy) throws IOException {
    return desk.views().fresh().strategy(strategy, desk.config().topology()).lane();
  }

  private Reply exposure(Request request) throws IOException {
    Stock stock = inventoryCache.of(request.text("strategy"), request.flag("fresh"));
    SymbolNames symbols = desk.symbols();
    Map<String, Shares> bySymbol = new TreeMap<>();
    Marks marks = stock.marks();
    Set<String> old = new TreeSet<>();
    for (Book book : stock.books().values()) {
      Inventory inventory = book.inventory(desk.operator());
      for (Inventory.Marked held : inventory.positions()) {
        if (held.holding().quantity() != 0) {
          String symbol = symbols.name(held.holding().symbolId());
          bySymbol.merge(symbol, Shares.of(held.holding(), marks.of(held)), Shares::plus);
          if (marks.isOld(held)) {
            old.add(symbol);
          }
        }
      }
    }
    Listing listing =
        new Listing(
            "symbol net long short mark netValue strategies", new ArrayList<>(stock.gaps()));
    if (!old.isEmpty()) {
      listing.gaps().add(Marks.describeOld(old));
    }
    bySymbol.forEach(
        (symbol, shares) ->
            listing.parts().add(() -> Collections.singletonList(row(symbol, shares))));
    return listing.reply("symbols", Map.of("ageMs", stock.ageMs()));
  }

  private static @Nullable Object[] row(String symbol, Shares shares) {
    long net = shares.bought - shares.sold;
    BigDecimal mark = shares.mark == 0 ? null : shares.pricing.decimal(shares.mark);
    return Listing.row(
        symbol,
        net,
        shares.bought,
        shares.sold,
        mark,
        mark == null
            ? null
            : Listing.money(
                mark.multiply(BigDecimal.valueOf(net)).multiply(shares.pricing.exactMultiplier())),
        shares.strategies);
  }

  private Reply unhedged(Request request) throws IOException {
    Stock stock = inventoryCache.of(request.text("strategy"), request.flag("fresh"));
    SymbolNames symbols = desk.symbols();
    int clusterId = desk.config().topology().clusterId();
    Listing listing =
        new Listing(
            "strategy group orderId symbol side quantity filled open missing created",
            new ArrayList<>(stock.gaps()));
    for (Book book : stock.books().values()) {
      Inventory inventory = book.inventory(desk.operator());
      for (UnevenLeg leg : inventory.uneven()) {
        listing.add(
            inventory.name(),
            inventory.orderId(clusterId, leg.groupId()),
            inventory.orderId(clusterId, leg.orderId()),
            symbols.name(leg.symbolId()),
            leg.side().name().toLowerCase(Locale.ROOT),
            leg.quantity(),
            leg.filled(),
            leg.open(),
            leg.missing(),
            TextTable.time(leg.createdNs() / 1_000_000));
      }
      if (inventory.groupsForgotten() > 0) {
        listing
            .gaps()
            .add(
                inventory.name()
                    + " had no room to follow "
                    + inventory.groupsForgotten()
                    + " older groups");
      }
    }
    return listing.reply("legs", Map.of("ageMs", stock.ageMs()));
  }
}
