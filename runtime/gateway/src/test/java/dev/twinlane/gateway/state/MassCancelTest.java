package dev.twinlane.gateway.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Reason;
import dev.twinlane.api.Side;
import dev.twinlane.gateway.state.login.Login;
import dev.twinlane.gateway.state.login.Outgoing;
import dev.twinlane.gateway.state.order.OrderBytes;
import dev.twinlane.gateway.state.report.Execution;
import dev.twinlane.io.Versions;
import dev.twinlane.wire.CancelScope;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The venue has a throttle, and refuses one cancel in fifty. Strategy 1 trades all the while. */
class MassCancelTest extends StateStories {
  private static final int ORDERS = 150_000;
  private static final int RATE = 5000;
  private static final long STEP_NS = SECOND / 100;

  private final Set<String> resting = new HashSet<>();
  private final ArrayDeque<Long> arrivalsNs = new ArrayDeque<>();
  private long cancels;

  MassCancelTest() {
    super(Versions.OWN.newest());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyOrderEnds(boolean byTheClose) {
    log(new Input.Fence(0, 1, 1, 1, "other", List.of(1L)));
    for (long id = 1; id <= ORDERS; id++) {
      place(0, id);
      answer();
    }
    for (int step = 0; step < 200; step++) {
      step();
    }
    state.login("A").throttle.setRate(RATE);
    assertThat(state.restingOrders()).isEqualTo(ORDERS);

    log(byTheClose ? new Input.CloseDay(1, false) : new Input.Recall("maker", CancelScope.ALL));
    long others = 0;
    long endNs = state.timeNs() + ((byTheClose ? 1 : 2) * ORDERS / RATE + 15) * SECOND;
    while (state.timeNs() < endNs) {
      if (!byTheClose) {
        place(1, ++others);
      }
      step();
      assertThat(arrivalsNs.size()).isLessThanOrEqualTo(RATE);
    }
    assertThat(answers)
        .as("what came too late, or was given back")
        .noneMatch(one -> one.strategy() == 1);
    assertThat(state.uncancelled()).isEmpty();
    assertThat(state.restingOrders()).isEqualTo(resting.size()).isEqualTo(others);
  }

  @Test
  void anotherStrategysBacklogStarvesNoHalt() {
    log(new Input.Fence(0, 1, 1, 1, "other", List.of(1L)));
    place(0, 1);
    answer();
    for (long id = 1; id <= 2 * Login.WINDOW; id++) {
      place(1, id);
    }
    log(new Input.Recall("maker", CancelScope.ALL));

    assertThat(requests()).anyMatch(one -> one.intent().kind == Order.Kind.CANCEL);
  }

  private void place(int strategy, long id) {
    Order order = intent(Order.Kind.NEW, id, id);
    order.strategy = strategy;
    order.causeTimeNs = state.timeNs();
    order.maxAgeNs = SECOND / 2;
    log(new Input.Submit(1, OrderBytes.of(order)));
  }

  private void step() {
    state.moveTo(state.position() + 1, state.timeNs() + STEP_NS);
    log(new Input.Pulse(0, state.timeNs() + STEP_NS));
    while (!arrivalsNs.isEmpty() && arrivalsNs.element() < state.timeNs() - SECOND) {
      arrivalsNs.remove();
    }
    answer();
  }

  private void answer() {
    List<Outgoing> arrived = List.copyOf(numbered);
    numbered.clear();
    for (Outgoing message : arrived) {
      arrivalsNs.add(state.timeNs());
      if (!(message instanceof Outgoing.Request request)) {
        log(new Input.Echoed(A));
      } else if (request.intent().kind == Order.Kind.NEW) {
        resting.add(request.id());
        say(Execution.Kind.ACCEPTED, request, 100);
      } else if (++cancels % 50 == 0) {
        say(Execution.Kind.CHANGE_REJECTED, request, 100);
      } else {
        resting.remove(request.order().acceptedId());
        say(Execution.Kind.CANCELLED, request, 0);
      }
    }
    state.reports().dropBelow(state.reports().next());
  }

  private void say(Execution.Kind kind, Outgoing.Request request, long leaves) {
    Execution news =
        new Execution(
            kind,
            request.id(),
            "",
            0,
            state.timeNs(),
            false,
            0,
            Side.BUY,
            0,
            0,
            0,
            leaves,
            Reason.NONE,
            Report.Details.NONE,
            Execution.Facts.NONE);
    long number = state.login("A").nextIncoming();
    log(new Input.Received(A, number, number + 1, state.timeNs(), Optional.of(news)));
  }
}
