package dev.twinlane.fakes.fix;

import dev.twinlane.io.Environment;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Words what a market tells of its orders. One with no quirks sends as few fields as will do. */
final class FakeFixReports {
  private static final long MOST_STRAY_NS = 900_000_000L;

  /** Those that have sent an order. */
  final Set<FakeFixSession> orderLogins = new LinkedHashSet<>();

  Consumer<String> listener = report -> {};

  private final Environment environment;
  private final Quirks quirks;
  private final FakeDropCopy dropCopy;
  private final BooleanSupplier namesOrders;
  private long executions;

  FakeFixReports(
      Environment environment, Quirks quirks, FakeDropCopy dropCopy, BooleanSupplier namesOrders) {
    this.dropCopy = dropCopy;
    this.namesOrders = namesOrders;
    this.environment = environment;
    this.quirks = quirks;
  }

  void restartIds() {
    executions = 0;
  }

  /** Returns the report's ExecID. */
  String tell(FakeFixOrder order, String execType, String more) {
    String execId = nextId(order);
    long nowNs = environment.wallClockNs();
    long strayNs =
        quirks.shows(Quirk.STRAYS_IN_TIME, 200)
            ? environment.random().nextLong(-MOST_STRAY_NS, MOST_STRAY_NS)
            : 0;
    String body = state(order, order.id, execId, execType) + more;
    if (quirks.any()) {
      body += "39=" + order.status() + "|60=" + FakeFixMessage.time(nowNs + strayNs) + "|";
    }
    FakeFixOrder.Told told = new FakeFixOrder.Told(nowNs, new FakeFixMessage(body));
    order.reports.add(told);
    listener.accept(body);
    order.session.strayNs = strayNs != 0 && environment.random().nextBoolean() ? strayNs : 0;
    if (dropCopy.leavesToTheLogin(told.body())) {
      order.session.send("8", body);
    }
    order.session.strayNs = 0;
    dropCopy.copy(body);
    for (FakeFixSession other : orderLogins) {
      if (other != order.session && execType.equals("F") && quirks.shows(Quirk.COPIES_FILLS, 1)) {
        other.send("8", body);
      }
    }
    return execId;
  }

  void tellPending(FakeFixOrder order, FakeFixMessage request) {
    String original = request.type().equals("D") ? "" : "41=" + request.get(41) + "|";
    String state = state(order, request.get(11), nextId(order), order.pending);
    order.session.send("8", state + "39=" + order.pending + "|" + original);
  }

  void tellCrossCancelled(FakeFixSession asker, FakeFixOrder order, FakeFixMessage request) {
    String state = state(order, request.get(11), nextId(order), "4");
    asker.send("8", state + "39=4|41=" + request.get(41) + "|");
  }

  void tellStatus(FakeFixSession session, FakeFixOrder order, String askedId) {
    session.send("8", state(order, askedId, "0", "I") + "39=" + order.status() + "|");
  }

  /** Sends an order's reports again, from the one at an index on. */
  void repeat(FakeFixOrder order, int from) {
    order.reports.stream()
        .skip(from)
        .filter(told -> dropCopy.leavesToTheLogin(told.body()))
        .forEach(told -> order.session.send("8", told.body().text() + "97=Y|"));
  }

  private String state(FakeFixOrder order, String id, String execId, String execType) {
    String state =
        "11=%s|17=%s|150=%s|14=%d|151=%d|"
            .formatted(id, execId, execType, order.done, order.leaves());
    String terms = "55=" + order.first.get(55) + "|54=" + order.first.get(54) + "|";
    if (quirks.any() || namesOrders.getAsBoolean()) {
      return state + terms + "37=O" + order.number + "|";
    }
    return execType.equals("G") || execType.equals("H") ? state + terms : state;
  }

  /** No order has an ID twice, since a bust could then mean either. */
  private String nextId(FakeFixOrder order) {
    String id = "E" + ++executions;
    return order.reports.stream().anyMatch(told -> told.body().get(17).equals(id))
        ? nextId(order)
        : id;
  }
}
