package dev.twinlane.harness;

import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The exchange's side of a test. It accepts what it can, and fills only when it is told to. */
final class Counterparty {
  private final Map<Long, Resting> resting = new LinkedHashMap<>();
  private final Consumer<Report> reports;
  private int toReject;

  Counterparty(Consumer<Report> reports) {
    this.reports = reports;
  }

  void rejectNext() {
    toReject++;
  }

  void take(Order request) {
    Resting root = resting.get(request.rootId);
    if (toReject > 0 || (root == null && request.kind != Order.Kind.NEW)) {
      toReject = Math.max(0, toReject - 1);
      reports.accept(report(Report.Type.REJECTED, request, root == null ? 0 : root.leaves));
      return;
    }
    if (root == null) {
      root = new Resting();
      root.order.copyFrom(request);
      resting.put(request.id, root);
    }
    root.price = request.price;
    leave(root, request.kind == Order.Kind.CANCEL ? 0 : request.quantity);
    reports.accept(report(Report.Type.ACCEPTED, request, root.leaves));
  }

  boolean hasResting() {
    return !resting.isEmpty();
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
    Report fill = report(Report.Type.FILL, root.order, root.leaves);
    fill.fillQuantity = quantity;
    fill.fillPrice = price;
    reports.accept(fill);
  }

  void cancelAll(Predicate<Resting> which) {
    for (Resting root : List.copyOf(resting.values())) {
      if (which.test(root)) {
        leave(root, 0);
        reports.accept(report(Report.Type.CANCELLED, root.order, 0));
      }
    }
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
  }
}
