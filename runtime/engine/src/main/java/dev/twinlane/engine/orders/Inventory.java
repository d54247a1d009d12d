package dev.twinlane.engine.orders;

import dev.twinlane.api.Side;
import dev.twinlane.engine.Ledger;
import dev.twinlane.engine.Replica;
import dev.twinlane.engine.ReplicaFields;
import dev.twinlane.engine.insight.Unhedged;
import dev.twinlane.wire.LaneChange;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Pricing;
import java.util.ArrayList;
import java.util.List;

/**
 * What one strategy holds and has open, at one position in the log. Prices are as they are stored.
 *
 * @param positions those with shares or with a realized profit
 * @param uneven the legs of the linked groups in which one leg has ended short
 * @param groupsForgotten how many linked groups it had no room to follow
 */
public record Inventory(
    String name,
    int lane,
    int series,
    Valuation valuation,
    long position,
    List<Marked> positions,
    List<Open> orders,
    List<UnevenLeg> uneven,
    long groupsForgotten) {
  /**
   * A holding, and the price of the last tick that the strategy got in its symbol, or 0.
   *
   * @param frozen whether it has missed ticks since, having dropped the symbol or retired
   */
  public record Marked(Holding holding, long mark, boolean frozen) {}

  /**
   * An open order.
   *
   * @param pending whether the venue has yet to answer a request about it
   */
  public record Open(
      long id,
      int symbolId,
      Side side,
      long price,
      Pricing pricing,
      long leaves,
      long createdNs,
      boolean pending,
      boolean cancelling) {}

  /** Returns one of its orders' client order ID. */
  public String orderId(int clusterId, long id) {
    return OrderIds.text(OrderIds.series(clusterId, series), lane, valuation.strategy(), id);
  }

  /** Reads the replica, which no other thread may have. */
  public static Inventory of(Replica replica) {
    List<Holding> holdings = replica.listedHoldings();
    List<Marked> positions = new ArrayList<>();
    for (int symbol = 0; symbol < holdings.size(); symbol++) {
      Holding held = holdings.get(symbol);
      if (held.quantity() != 0 || held.realizedPnl() != 0) {
        boolean frozen = Valuation.isFrozen(replica, symbol);
        positions.add(new Marked(held, replica.ledger().prices.last(symbol), frozen));
      }
    }
    List<Open> orders = new ArrayList<>();
    list(replica.ledger().orders, replica, orders);
    list(replica.ledger().manual.orders, replica, orders);
    Ledger ledger = replica.ledger();
    // Whatever their ratios were, groups have left nothing behind if nothing is held or open.
    boolean flat = orders.isEmpty() && holdings.stream().allMatch(held -> held.quantity() == 0);
    List<LinkedGroup> groups = flat ? List.of() : ledger.groups().list();
    return new Inventory(
        replica.successor() == 0
            ? replica.deployment().name()
            : LaneChange.alias(replica.deployment()),
        replica.deployment().lane(),
        replica.deployment().series(),
        Valuation.of(replica),
        replica.position(),
        positions,
        orders,
        Unhedged.among(groups, replica.subscription()::symbolId),
        ledger.fields.get(ReplicaFields.Field.GROUPS_FORGOTTEN));
  }

  private static void list(OpenOrders table, Replica replica, List<Open> into) {
    OpenOrders.Row row = table.view();
    for (int i = 0; i < table.size(); i++) {
      row.at(i);
      into.add(
          new Open(
              row.orderId(),
              replica.subscription().symbolId(row.symbol()),
              row.side(),
              row.storedPrice(),
              replica.subscription().instrument(row.symbol()).pricing(),
              row.leavesQuantity(),
              row.createdNs(),
              row.isPending(),
              row.isCancelling()));
    }
  }
}
