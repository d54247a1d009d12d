package dev.twinlane.gateway.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Reason;
import dev.twinlane.api.Side;
import dev.twinlane.io.Site;
import dev.twinlane.io.Versions;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.VenueMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/**
 * The rules of testing/models/gateway.pml, one story each. The state goes through its summary after
 * every input, so a field that the summary lacks fails these too.
 */
class TakeoverTest implements Effects {
  private static final long A = 1000;
  private static final long B = 2000;

  private final List<Outgoing> numbered = new ArrayList<>();
  private final List<VenueMessage.Answer> answers = new ArrayList<>();
  private final ArrayDeque<VenueMessage.Inherited> inherited = new ArrayDeque<>();
  private GatewayState state = new GatewayState(new byte[0], this);

  /** The present connection of the login A, which is open. Its next number is 4. */
  private long connection = A;

  TakeoverTest() {
    state.join(
        Site.NORTH,
        1,
        new Input.Join(
            0, Versions.OWN, List.of(new Input.Join.Venue("broker", List.of("A", "B"), 0))));
    apply(
        new Input.OpenDay(1),
        new Input.Connect("A", A, 0, false),
        new Input.Cut(A, 1),
        test(A),
        new Input.Opened(A));
    fence(1);
  }

  @Test
  void aLogonLeavesOneNumberUnused() {
    submit(1, 1);
    reconnect();
    assertThat(numbered).last().as("the Logon behind order 4").isEqualTo(new Outgoing.Logon(6, 1));
  }

  @Test
  void ordersFromTheCutOnAreDeadAndEarlierOnesAreAwaited() {
    submit(1, 1);
    submit(1, 2);
    reconnect();
    apply(new Input.Cut(connection, 5), test(connection), new Input.Opened(connection));
    assertThat(unanswered()).as("unanswered orders").isEqualTo(1);
    assertThat(answers)
        .as("word of the dead order")
        .containsExactly(new VenueMessage.Revoked(0, 1));
  }

  @Test
  void aLostConnectionAloneMakesNoOrderDead() {
    submit(1, 1);
    reconnect();
    assertThat(unanswered()).as("unanswered orders").isEqualTo(1);
  }

  @Test
  void aLaterCutBelowTheHoleShowsThatALateOrderWasConsumed() {
    submit(1, 1);
    reconnect();
    apply(new Input.Cut(connection, 4));
    reconnect();
    apply(new Input.Cut(connection, 5), test(connection), new Input.Opened(connection));
    assertThat(unanswered()).as("unanswered orders").isEqualTo(1);
  }

  @Test
  void aLaterCutAboveTheHoleShowsOnlyThatTheGapFillTookEffect() {
    submit(1, 1);
    reconnect();
    apply(new Input.Cut(connection, 4));
    reconnect();
    apply(new Input.Cut(connection, 7), test(connection), new Input.Opened(connection));
    assertThat(unanswered()).as("unanswered orders").isZero();
  }

  @Test
  void anOlderConnectionsCutIsVoid() {
    submit(1, 1);
    reconnect();
    reconnect();
    apply(new Input.Cut(connection - 1, 4));
    assertThat(numbered).as("a GapFill for the old cut").last().isInstanceOf(Outgoing.Logon.class);
  }

  @Test
  void aCutBelowAnAnsweredOrderStopsTheLogin() {
    submit(1, 1);
    accept(1);
    reconnect();
    apply(new Input.Cut(connection, 4));
    assertThat(state.holding("A").stage()).as("the login").isEqualTo(Holding.Stage.STOPPED);
  }

  @Test
  void nothingButTheGapFillFollowsTheLogon() {
    reconnect();
    apply(new Input.Say(connection, Outgoing.Word.HEARTBEAT, ""), new Input.Cut(connection, 4));
    assertThat(numbered)
        .as("what follows the Logon")
        .endsWith(new Outgoing.Logon(5, 1), new Outgoing.GapFill(4, 6));
  }

  @Test
  void aChangeGetsNoNumberBeforeItsLoginIsOpen() {
    submit(1, 1);
    accept(1);
    reconnect();
    apply(new Input.Cut(connection, 5), cancel(2, 1));
    assertThat(unanswered()).as("unanswered orders").isZero();
    apply(test(connection), new Input.Opened(connection));
    assertThat(unanswered()).isEqualTo(1);
  }

  @Test
  void anOrderOfAnOlderEpochGetsNoNumber() {
    fence(2);
    fence(1);
    submit(1, 1);
    assertThat(unanswered()).as("unanswered orders").isZero();
  }

  @Test
  void aNewEpochIsToldAtOnceWhatAwaitsItsAnswer() {
    submit(1, 1);
    submit(1, 2);
    accept(2);
    apply(cancel(4, 3));
    fence(2);
    assertThat(reports()).endsWith(Report.Type.ACCEPTED, Report.Type.FENCED);
    assertThat(inherited.getLast().unanswered()).as("inherited intents").containsExactly(1, 4);
    assertThat(inherited.getLast().lastTaken()).containsExactly(4);
  }

  @Test
  void anInheritedOrderThatDiesEndsTheEpochThatSkippedIt() {
    submit(1, 1);
    fence(2);
    submit(2, 2);
    reconnect();
    apply(new Input.Cut(connection, 4), test(connection), new Input.Opened(connection));
    assertThat(answers).containsExactly(new VenueMessage.Revoked(0, 2));
    fence(3);
    submit(3, 1);
    assertThat(inherited.getLast().unanswered()).isEmpty();
    assertThat(unanswered()).isEqualTo(1);
  }

  @Test
  void aRefusalWaitsForEveryEarlierAnswer() {
    submit(1, 2);
    apply(cancel(3, 1));
    assertThat(reports()).as("reports before the answer").containsExactly(Report.Type.FENCED);
  }

  @Test
  void aRefusalDiesWithAnEarlierOrder() {
    submit(1, 2);
    apply(cancel(3, 1), new Input.Withdraw(A, 0, 4));
    assertThat(reports()).as("reports behind a dead order").containsExactly(Report.Type.FENCED);
  }

  @Test
  void reportsAreNotCompleteBeyondAnUnansweredRequestWhateverElseTheVenueSends() {
    state.moveTo(1, 1000);
    submit(1, 1);
    apply(new Input.Received(A, 1, 2, 9000, Optional.empty()), new Input.Pulse(0, 0));
    assertThat(state.reports().completeUpToNs()).isEqualTo(1000);
  }

  @Test
  void aStrategyHasUnansweredOrdersOnOneLoginAtATime() {
    submit(1, 1);
    accept(1);
    reconnect();
    apply(new Input.Connect("B", B, 0, false), new Input.Cut(B, 1), test(B), new Input.Opened(B));
    submit(1, 2);
    apply(
        new Input.Cut(connection, 5), test(connection), new Input.Opened(connection), cancel(3, 1));
    assertThat(state.logins())
        .extracting(Login::unansweredCount)
        .as("unanswered orders by login")
        .containsExactly(0, 1);
  }

  @Test
  void newOrdersDoNotFollowAChangeBackToTheLoginThatTheirStrategyHasLeft() {
    submit(1, 1);
    accept(1);
    reconnect();
    apply(new Input.Connect("B", B, 0, false), new Input.Cut(B, 1), test(B), new Input.Opened(B));
    apply(new Input.Mark(B, 4, 0));
    submit(1, 2);
    apply(new Input.Received(B, 1, 2, 0, Optional.of(acceptance(2))));
    apply(
        new Input.Cut(connection, 5), test(connection), new Input.Opened(connection), cancel(3, 1));
    submit(1, 4);
    assertThat(state.logins()).extracting(Login::unansweredCount).containsExactly(1, 0);
  }

  @Test
  void aMessageOutOfTurnIsNotBooked() {
    submit(1, 1);
    apply(new Input.Received(A, 2, 3, 0, Optional.of(acceptance(1))));
    assertThat(reports())
        .as("reports of a message out of turn")
        .containsExactly(Report.Type.FENCED);
  }

  @Test
  void aWithdrawalMakesTheStrategysLaterOrdersDead() {
    submit(1, 1);
    submit(1, 2);
    submit(1, 3);
    apply(new Input.Withdraw(A, 0, 5));
    assertThat(unanswered()).as("unanswered orders").isEqualTo(1);
  }

  @Test
  void aQueueThatWaitsForASecondGoesBackToItsEmitter() {
    reconnect();
    submit(1, 1);
    state.moveTo(1, 1_000_000_001);
    apply(new Input.Pulse(0, 0));
    assertThat(answers).containsExactly(new VenueMessage.Revoked(0, 1));
    fence(2);
    assertThat(reports()).as("while no login is open").hasSize(1);
  }

  @Test
  void reportsThatALaneLacksAreKeptAndTooManyHoldNewOrders() {
    for (int epoch = 2; epoch <= ReportStream.MOST_KEPT; epoch++) {
      state.apply(Site.NORTH, new Input.Fence(0, 0, epoch, 1, "maker", List.of(1L)));
    }
    submit(ReportStream.MOST_KEPT, 1);
    assertThat(unanswered()).isZero();
    apply(new Input.Pulse(10, 0));
    assertThat(unanswered()).isEqualTo(1);
    assertThat(state.reports().firstKept()).isEqualTo(10);
  }

  private void apply(Input... inputs) {
    for (Input input : inputs) {
      state.apply(Site.NORTH, Input.CODEC.fromBytes(Input.CODEC.toBytes(input)));
      state = new GatewayState(state.summary().get(), this);
    }
  }

  private static Input test(long onConnection) {
    return new Input.Say(onConnection, Outgoing.Word.TEST_REQUEST, "open");
  }

  private void reconnect() {
    apply(
        new Input.Disconnect(connection, "lost", false),
        new Input.Connect("A", ++connection, 0, false));
  }

  private void fence(long epoch) {
    apply(new Input.Fence(0, 0, epoch, 1, "maker", List.of(1L)));
  }

  private void submit(long epoch, long id) {
    apply(new Input.Submit(epoch, OrderBytes.of(intent(Order.Kind.NEW, id, id))));
  }

  private static Input cancel(long id, long rootId) {
    return new Input.Submit(1, OrderBytes.of(intent(Order.Kind.CANCEL, id, rootId)));
  }

  private static Order intent(Order.Kind kind, long id, long rootId) {
    Order order = new Order();
    order.kind = kind;
    order.id = id;
    order.rootId = rootId;
    order.quantity = 100;
    order.maxAgeNs = Order.NEVER_EXPIRES;
    return order;
  }

  private void accept(long id) {
    long next = state.logins().iterator().next().nextIncoming();
    apply(new Input.Received(connection, next, next + 1, 0, Optional.of(acceptance(id))));
  }

  private static Execution acceptance(long id) {
    return new Execution(
        Execution.Kind.ACCEPTED,
        OrderIds.text(1, 0, 0, id),
        "",
        0,
        0,
        false,
        0,
        Side.BUY,
        0,
        0,
        0,
        100,
        Reason.NONE,
        Report.Details.NONE,
        Execution.Facts.NONE);
  }

  private int unanswered() {
    return state.logins().stream().mapToInt(Login::unansweredCount).sum();
  }

  private List<Report.Type> reports() {
    List<Report.Type> types = new ArrayList<>();
    for (long sequence = 0; sequence < state.reports().next(); sequence++) {
      byte[] bytes = Objects.requireNonNull(state.reports().report(sequence));
      Report report = new Report();
      report.read(new UnsafeBuffer(bytes), 0, bytes.length);
      types.add(report.type);
    }
    return types;
  }

  @Override
  public void onNumbered(long forConnection, Outgoing message) {
    numbered.add(message);
  }

  @Override
  public void onAnswer(VenueMessage.Answer answer) {
    if (answer instanceof VenueMessage.Inherited latest) {
      inherited.add(latest);
    } else {
      answers.add(answer);
    }
  }

  @Override
  public void onTicks(byte[] run) {}

  @Override
  public void onNote(String text) {}

  @Override
  public void onAlarm(String text) {}
}
