package dev.twinlane.harness;

import dev.twinlane.api.Reason;
import dev.twinlane.api.Side;
import dev.twinlane.api.TickKind;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The exchange's side of a test. It accepts what it can, and fills only when it is told to. */
final class Counterparty {
  private final Map<Long, Resting> resting = new LinkedHashMap<>();
  private final Consumer<Report> reports;
  private int toReject;

  /** By order, the fills that stand, latest last. */
  private final Map<Long, ArrayDeque<Report>> fills = new HashMap<>();

  /** Today's latest price of each symbol and kind of tick. */
  private final Map<List<?>, Long> prices = new HashMap<>();

  private final BooleanSupplier atDawn;
  private boolean open;

  /** {@code atDawn} says whether a session's open is near enough to take orders for its auction. */
  Counterparty(Consumer<Report> reports, BooleanSupplier atDawn) {
    this.atDawn = atDawn;
    this.reports = reports;
  }

  void rejectNext() {
    toReject++;
  }

  void setOpen(boolean nowOpen) {
    if (nowOpen && !open) {
      prices.clear();
    }
    open = nowOpen;
  }

  void onTick(TickKind kind, int symbol, long price, long size) {
    prices.compute(List.of(symbol, kind), (key, former) -> size == 0 ? null : price);
  }

  void take(Order request) {
    Resting root = resting.get(request.rootId);
    if (toReject > 0 || (root == null && request.kind != Order.Kind.NEW)) {
      toReject = Math.max(0, toReject - 1);
      reports.accept(report(Report.Type.REJECTED, request, root == null ? 0 : root.leaves));
      return;
    }
    Reason objection = objection(request, root == null ? request : root.order);
    if (objection != Reason.NONE) {
      Report rejection = report(Report.Type.REJECTED, request, root == null ? 0 : root.leaves);
      rejection.reason = objection;
      reports.accept(rejection);
      return;
    }
    if (root == null) {
      root = new Resting();
      root.order.copyFrom(request);
      resting.put(request.id, root);
      Resting before = request.linked ? resting.get(request.id - 1) : null;
      if (before != null) {
        before.leadsLegs = true;
      }
    }
    root.price = request.price;
    leave(root, request.kind == Order.Kind.CANCEL ? 0 : request.quantity);
    reports.accept(report(Report.Type.ACCEPTED, request, root.leaves));
    if (root.leaves > 0 && meetsOwnFirst(root)) {
      cancel(root, Reason.SELF_TRADE);
    }
  }

  private boolean awaitsOpen(Order root) {
    return !open && root.auction == Order.Auction.OPEN && atDawn.getAsBoolean();
  }

  /** Returns whether the exchange cancels an order as soon as time moves. */
  boolean mayNotRest(Resting one) {
    return one.order.immediate || (!open && !awaitsOpen(one.order));
  }

  private Reason objection(Order request, Order root) {
    Long facing = facing(root);
    boolean traded = prices.containsKey(List.of(root.symbol, TickKind.TRADE));
    if (request.kind == Order.Kind.CANCEL) {
      return Reason.NONE;
    } else if (request.auction != Order.Auction.NONE
        && !awaitsOpen(root)
        && (!open || (traded && request.auction == Order.Auction.OPEN))) {
      return Reason.AUCTION_OVER;
    } else if (root.postOnly
        && facing != null
        && root.side.sign() * (request.price - facing) >= 0) {
      return Reason.WOULD_TAKE;
    }
    return request.kind == Order.Kind.REPLACE && meetsOwn(root, request.price)
        ? Reason.SELF_TRADE
        : Reason.NONE;
  }

  private @Nullable Long facing(Order order) {
    return prices.get(List.of(order.symbol, order.side == Side.BUY ? TickKind.ASK : TickKind.BID));
  }

  /** An order of its own that lies behind the market's quote is not in the way. */
  private boolean meetsOwnFirst(Resting root) {
    Long facing = facing(root.order);
    return meetsOwn(root.order, root.price) && (facing == null || meetsOwn(root.order, facing));
  }

  private boolean meetsOwn(Order order, long price) {
    return order.selfTradeGroup != 0
        && order.auction == Order.Auction.NONE
        && resting.values().stream()
            .filter(
                other ->
                    other.order.selfTradeGroup == order.selfTradeGroup
                        && other.order.auction == Order.Auction.NONE
                        && !other.order.immediate)
            .filter(other -> other.order.symbol == order.symbol && other.order.side != order.side)
            .anyMatch(other -> price == 0 || order.side.sign() * (price - other.price) >= 0);
  }

  boolean hasOrdersToCancel() {
    return resting.values().stream().anyMatch(this::mayNotRest);
  }

  Resting resting(SentOrder order) {
    Resting root = resting.get(order.orderId());
    if (root == null) {
      throw new AssertionError(order + " is not open");
    }
    return root;
  }

  void fill(Resting root, long quantity, long price) {
    if (quantity <= 0 || quantity > root.leaves || price <= 0) {
      throw new IllegalArgumentException(
          "a fill needs a price above 0 and a quantity from 1 to " + root.leaves);
    }
    if (root.order.fillOrKill && quantity != root.leaves) {
      throw new IllegalArgumentException("a fill-or-kill order fills in full or not at all");
    }
    leave(root, root.leaves - quantity);
    keep(tell(Report.Type.FILL, Reason.NONE, root.order, quantity, price));
  }

  /** Takes back an order's latest fill that stands, and returns the order. */
  Order bust(SentOrder order, Reason reason) {
    Report fill = fills.getOrDefault(order.orderId(), new ArrayDeque<>()).pollLast();
    if (fill == null) {
      throw new AssertionError(order + " has no fill");
    }
    return tell(Report.Type.BUSTED, reason, fill.order, fill.fillQuantity, fill.fillPrice).order;
  }

  void correct(SentOrder order, long quantity, long price) {
    requirePositive(quantity, price);
    keep(
        tell(Report.Type.FILL, Reason.CORRECTION, bust(order, Reason.CORRECTION), quantity, price));
  }

  void restate(Resting root, long quantity, long price) {
    requirePositive(quantity, price);
    root.price = price;
    leave(root, quantity);
    tell(Report.Type.RESTATED, Reason.NONE, root.order, 0, price);
  }

  void cancelAll(Predicate<Resting> which) {
    List.copyOf(resting.values()).stream().filter(which).forEach(root -> cancel(root, Reason.NONE));
  }

  private void cancel(Resting root, Reason reason) {
    leave(root, 0);
    tell(Report.Type.CANCELLED, reason, root.order, 0, 0);
  }

  private static void requirePositive(long quantity, long price) {
    if (quantity <= 0 || price <= 0) {
      throw new IllegalArgumentException("the quantity and the price must be above 0");
    }
  }

  private void keep(Report fill) {
    fills.computeIfAbsent(fill.order.id, id -> new ArrayDeque<>()).add(fill);
  }

  private Report tell(Report.Type type, Reason reason, Order order, long quantity, long price) {
    Resting root = resting.get(order.id);
    Report report = report(type, order, root == null ? 0 : root.leaves);
    report.reason = reason;
    report.fillQuantity = quantity;
    report.fillPrice = price;
    reports.accept(report);
    return report;
  }

  private void leave(Resting root, long quantity) {
    root.leaves = quantity;
    if (quantity == 0) {
      resting.remove(root.order.id);
    }
  }

  static Report report(Report.Type type, Order order, long leaves) {
    Report report = new Report();
    report.type = type;
    report.order.copyFrom(order);
    report.leavesQuantity = leaves;
    return report;
  }

  /** An order that can still fill. */
  static final class Resting {
    final Order order = new Order();
    long price;
    long leaves;
    boolean leadsLegs;
  }
}
