package dev.twinlane.gateway.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.gateway.state.login.Holding;
import dev.twinlane.gateway.state.login.Login;
import dev.twinlane.gateway.state.login.Outgoing;
import dev.twinlane.gateway.state.order.OrderBytes;
import dev.twinlane.io.Site;
import dev.twinlane.io.Versions;
import dev.twinlane.wire.CancelScope;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.VenueMessage;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RouterTest extends StateStories {
  RouterTest() {
    super(Versions.OWN.newest());
  }

  @Test
  void aLateOrderTakesOnlyItsLegsAndChangesAlongAndKeepsItsEpoch() {
    submit(quote(1));
    submit(leg(2));
    apply(cancel(3, 99));
    submit(1, 4);
    submit(leg(5));
    apply(cancel(6, 1));
    numbered.clear();
    apply(new Input.Withdraw(A, 0, 4));

    assertThat(answers).containsExactly(new VenueMessage.TooLate(0, 1, 1));
    assertThat(requests()).extracting(Outgoing.Request::id).containsExactly(text(4), text(5));
    accept(4);
    accept(5);
    assertThat(reports()).filteredOn(Report.Type.REJECTED::equals).hasSize(2);
  }

  @Test
  void anOrderThatAMassCancelHasCoveredIsNotQueuedAgain() {
    submit(quote(1));
    submit(1, 2);
    apply(new Input.Halt(0, CancelScope.ALL), new Input.Withdraw(A, 0, 4));
    assertThat(answers).containsExactly(new VenueMessage.Revoked(0, 1));
    assertThat(unanswered()).isZero();
  }

  @Test
  void settlingALaterOrderDoesNotPassOverAHedgeThatThenDies() {
    submit(1, 1);
    submit(1, 2);
    reconnect();
    pass(3 * SECOND);
    apply(new Input.Settle(text(2), false));
    openAt(4);
    fence(2);
    assertThat(reports()).contains(Report.Type.REJECTED);
    assertThat(inherited.getLast().overtakes(intent(Order.Kind.NEW, 1, 1))).isFalse();
  }

  @Test
  void anUnansweredRequestTakesNoNewOrderPastTheCapOnReports() {
    submit(1, 1);
    for (int epoch = 2; epoch <= ReportStream.MOST_KEPT; epoch++) {
      state.apply(Site.NORTH, new Input.Fence(0, 0, epoch, 1, "maker", List.of(1L)));
    }
    submit(ReportStream.MOST_KEPT, 2);
    assertThat(unanswered()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void manyCancelsGoAtTheVenuesPaceUnderOneEpoch(boolean byTheClose) {
    int orders = 5 * Login.WINDOW;
    for (long id = 1; id <= orders; id++) {
      state.apply(Site.NORTH, new Input.Submit(1, OrderBytes.of(quote(id))));
      state.apply(Site.NORTH, new Input.Received(A, id, id + 1, 0, Optional.of(acceptance(id))));
    }
    for (long id = 1; id <= orders; id++) {
      state.apply(Site.NORTH, byTheClose ? new Input.CloseDay(1, false) : cancel(orders + id, id));
    }
    assertThat(unanswered()).isEqualTo(Login.WINDOW);
    for (int step = 0; step < 10; step++) {
      pass(SECOND * 6 / 10);
      apply(new Input.Echoed(A));
    }
    assertThat(unanswered()).isEqualTo(orders);
    assertThat(answers).isEmpty();
  }

  @Test
  void aMassCancelThatComesLateSparesWhatWasDecidedSince() {
    pass(1000);
    submit(quote(1));
    accept(1);
    pass(SECOND);
    submit(quote(2));
    Order queued = quote(3);
    queued.kind = Order.Kind.REPLACE;
    queued.rootId = 2;
    submit(queued);
    apply(new Input.Halt(0, CancelScope.ALL, 2000));
    accept(2);
    accept(3);
    assertThat(cancelled()).containsExactly(text(1));
    assertThat(answers).isEmpty();
  }

  @Test
  void pullingQuotesSparesEveryLeg() {
    submit(quote(1));
    submit(leg(2));
    submit(quote(3));
    accept(1);
    accept(2);
    accept(3);
    apply(new Input.Halt(0, CancelScope.QUOTES));
    assertThat(cancelled()).containsExactly(text(3));
  }

  private List<String> cancelled() {
    return requests().stream()
        .filter(one -> one.intent().kind == Order.Kind.CANCEL)
        .map(one -> one.order().acceptedId())
        .toList();
  }

  private Order quote(long id) {
    Order order = intent(Order.Kind.NEW, id, id);
    order.causeTimeNs = state.timeNs();
    order.maxAgeNs = SECOND / 2;
    return order;
  }

  private Order leg(long id) {
    Order order = quote(id);
    order.linked = true;
    return order;
  }

  @Test
  void aCutThatACopyOnAnotherLoginHasOvertakenStopsNothing() {
    apply(new Input.Connect("B", B, 0, false), new Input.Cut(B, 1), test(B), new Input.Opened(B));
    submit(1, 1);
    reconnect();
    apply(new Input.Received(B, 1, 2, 0, Optional.of(acceptance(1))), new Input.Cut(connection, 4));
    assertThat(state.holding("A").isFree()).isTrue();

    apply(new Input.Connect("A", ++connection, 0, false), new Input.Cut(connection, 4));
    assertThat(state.holding("A").stage()).isEqualTo(Holding.Stage.STOPPED);
  }

  @Test
  void whatALostHolderMayHaveWrittenLateCountsAgainstItsSuccessorsRate() {
    pass(SECOND);
    pass(2 * SECOND);
    apply(new Input.Echoed(A));
    state.login("A").throttle.setRate(10);
    for (long id = 1; id <= 8; id++) {
      submit(1, id);
    }
    pass(1);
    pass(SECOND * 7 / 10);
    reconnect();
    openAt(state.login("A").nextOutgoing() - 2);
    pass(SECOND / 2);
    assertThat(state.login("A").isThrottled()).isTrue();
    pass(SECOND * 11 / 10);
    assertThat(state.login("A").isThrottled()).isFalse();
  }

  @Test
  void aDeadOrderLeavesNoQuestionThatAMemberWithASummaryWouldLack() {
    pass(SECOND);
    reconnect();
    openAt(state.login("A").nextOutgoing() - 2);
    long number = state.login("A").nextOutgoing() + 1;
    LongStream.rangeClosed(1, 3).forEach(id -> submit(1, id));
    accept(1);
    accept(3);
    pass(3 * SECOND);

    log(new Input.Withdraw(connection, 0, number));
    numbered.clear();
    state.moveTo(state.position(), state.timeNs() + SECOND);
    log(new Input.Pulse(0, state.timeNs()));

    assertThat(numbered)
        .anyMatch(one -> one instanceof Outgoing.StatusRequest asked && asked.id().equals(text(3)));
  }
}
