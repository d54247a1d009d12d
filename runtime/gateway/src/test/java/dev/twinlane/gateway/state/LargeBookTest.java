package dev.twinlane.gateway.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Reason;
import dev.twinlane.api.Side;
import dev.twinlane.gateway.state.login.Outgoing;
import dev.twinlane.gateway.state.order.OrderBytes;
import dev.twinlane.gateway.state.report.Execution;
import dev.twinlane.io.Site;
import dev.twinlane.io.Versions;
import dev.twinlane.wire.CancelScope;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.assertj.core.data.Offset;
import org.junit.jupiter.api.Test;

/**
 * A firm's book: 400 strategies have 100,000 orders resting in 10,000 symbols. The stories count
 * the work of each step. One that walked the book or the requests for each message would not end.
 */
class LargeBookTest extends StateStories {
  private static final int STRATEGIES = 400;
  private static final int SYMBOLS = 10_000;
  private static final int ORDERS = 100_000;
  private static final long STEP_NS = SECOND / 100;

  private final List<Order> resting = new ArrayList<>();
  private long lastId;

  LargeBookTest() {
    super(Versions.OWN.newest());
    for (int strategy = 1; strategy < STRATEGIES; strategy++) {
      log(new Input.Fence(0, strategy, 1, 1, "maker-" + strategy, List.of(1L)));
    }
    for (int i = 0; i < ORDERS; i++) {
      resting.add(place(i));
      answerAll();
    }
    pulse(STEP_NS);
    answerAll();
  }

  @Test
  void allAreCancelledAtOnceWhileTheVenueStalls() {
    for (Order order : resting) {
      cancel(order);
      if (lastId % 1000 == 0) {
        pulse(STEP_NS);
      }
    }
    List<Outgoing> cancels = List.copyOf(numbered);
    numbered.clear();
    for (int step = 0; step < 500; step++) {
      pulse(STEP_NS);
      assertThat(numbered).as("one pulse's questions").hasSizeLessThan(100);
      numbered.clear();
    }
    numbered.addAll(cancels);
    answerAll();

    assertThat(state.restingOrders()).isZero();
    assertThat(state.isIdle()).isTrue();
  }

  @Test
  void aSummaryIsPreparedInStepsAndLaterChangesLeaveItAlone() {
    int steps = 0;
    while (!state.saveOrders(1000, true)) {
      steps++;
    }
    assertThat(steps).isCloseTo(ORDERS / 1000, Offset.offset(1));
    Supplier<byte[]> summary = state.summary();
    place(ORDERS);
    answerAll();
    assertThat(state.saveOrders(1, true)).as("only what has changed is saved anew").isTrue();

    log(new Input.Recall(Entry.Halt.ALL, CancelScope.ALL));
    assertThat(state.saveOrders(3000, true)).as("one step of a halt changes few").isTrue();
    state = new GatewayState(state.summary().get(), this);
    assertThat(state.uncancelled())
        .hasSize(STRATEGIES)
        .allMatch(one -> one.count() >= ORDERS / STRATEGIES);
    endAll();

    state = new GatewayState(summary.get(), this);
    assertThat(state.restingOrders()).isEqualTo(ORDERS);
    assertThat(state.uncancelled()).isEmpty();
    assertThat(state.saveOrders(0, true)).as("what was loaded is saved already").isTrue();
    log(new Input.CloseDay(1, false));
    assertThat(state.saveOrders(3000, true)).as("and one of a close").isTrue();
    endAll();
    assertThat(state.apply(Site.NORTH, new Input.OpenDay(2))).isEmpty();
  }

  @Test
  void afterATakeoverTheVenueEndsEachByItsOwnNameAlone() {
    log(new Input.Disconnect(connection, "lost", false));
    logOn();
    assertThat(state.saveOrders(ORDERS, true)).isTrue();
    pulse(3 * SECOND);
    assertThat(numbered).anyMatch(Outgoing.StatusRequest.class::isInstance);
    assertThat(state.saveOrders(1000, true)).as("a pulse surveys only a few").isTrue();

    for (int i = ORDERS - 1; i >= 0; i--) {
      say(Execution.Kind.CANCELLED, "", resting.get(i), 0);
    }
    assertThat(state.restingOrders()).isZero();
  }

  @Test
  void cancelsThatHaveWaitedForTheirLoginGoAFewAtATime() {
    log(new Input.Disconnect(connection, "lost", false));
    resting.forEach(this::cancel);
    logOn();
    assertThat(numbered).hasSizeBetween(100, 1000);
    endAll();
  }

  private void logOn() {
    long unused = state.login("A").nextOutgoing();
    log(new Input.Connect("A", ++connection, 0, false));
    log(new Input.Cut(connection, unused));
    log(test(connection));
    log(new Input.Opened(connection));
  }

  private void cancel(Order order) {
    Order cancel = intent(Order.Kind.CANCEL, ++lastId, order.id);
    cancel.strategy = order.strategy;
    cancel.symbol = order.symbol;
    log(new Input.Submit(1, OrderBytes.of(cancel)));
  }

  private void endAll() {
    for (int step = 0; step < 1000 && !state.isIdle(); step++) {
      pulse(STEP_NS);
      answerAll();
    }
    assertThat(state.restingOrders()).isZero();
    assertThat(state.uncancelled()).isEmpty();
  }

  private Order place(int number) {
    Order order = intent(Order.Kind.NEW, ++lastId, lastId);
    order.strategy = number % STRATEGIES;
    order.symbol = number % SYMBOLS;
    log(new Input.Submit(1, OrderBytes.of(order)));
    return order;
  }

  private void pulse(long afterNs) {
    state.moveTo(state.position() + 1, state.timeNs() + afterNs);
    log(new Input.Pulse(state.reports().next(), state.timeNs() + STEP_NS));
  }

  private void answerAll() {
    List<Outgoing> arrived = List.copyOf(numbered);
    numbered.clear();
    for (Outgoing message : arrived) {
      if (message instanceof Outgoing.Request request) {
        boolean isNew = request.intent().kind == Order.Kind.NEW;
        say(
            isNew ? Execution.Kind.ACCEPTED : Execution.Kind.CANCELLED,
            request.id(),
            request.order().root(),
            isNew ? 100 : 0);
      } else {
        log(new Input.Echoed(connection));
      }
    }
    state.reports().dropBelow(state.reports().next());
  }

  private void say(Execution.Kind kind, String id, Order root, long leaves) {
    var facts =
        new Execution.Facts(
            Execution.Status.UNSTATED,
            "",
            List.of(new Execution.Bearer(root.symbol, 0)),
            false,
            false,
            false,
            false,
            false,
            false,
            false,
            false,
            Execution.Facts.NONE.clues());
    Execution news =
        new Execution(
            kind,
            id,
            "",
            0,
            state.timeNs(),
            false,
            root.symbol,
            Side.BUY,
            0,
            0,
            0,
            leaves,
            Reason.NONE,
            new Report.Details("", "", "", "V" + root.id, "", "", "", ""),
            facts);
    long number = state.login("A").nextIncoming();
    log(new Input.Received(connection, number, number + 1, state.timeNs(), Optional.of(news)));
  }
}
