package dev.twinlane.gateway.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Reason;
import dev.twinlane.api.Side;
import dev.twinlane.gateway.former.EarlyWrites;
import dev.twinlane.gateway.state.login.Outgoing;
import dev.twinlane.gateway.state.order.OrderBytes;
import dev.twinlane.gateway.state.report.Execution;
import dev.twinlane.io.Site;
import dev.twinlane.io.Versions;
import dev.twinlane.wire.CancelScope;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Report;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** North runs release 0.4, and writes early from the number 4 on. South follows it. */
class EarlyWritesTest extends StateStories {
  EarlyWritesTest() {
    super(3);
    apply(new Input.Mark(A, 4, 0));
    pass(1000);
  }

  @Test
  void whatTheLogNumberedMeanwhileMovesBehindAnEarlyWrite() {
    submit(1, 1);
    apply(wrote(4, 2));
    reconnect();
    openAt(5);
    fence(2);
    assertThat(inherited.getLast().unanswered()).containsExactly(2);
  }

  @Test
  void aFenceWaitsUntilALivingHolderHasSeenIt() {
    declareAndFence(2, order(1));
    assertThat(inherited).hasSize(1);
    apply(wrote(4, 1), new Input.Mark(A, 5, state.position()));
    assertThat(inherited.getLast().unanswered()).containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void anUnloggedOrderIsBookedByItsAnswerHoweverLateAndNeverSentAgain(int versionByThen) {
    takeOver(5);
    apply(new Input.Finalize(versionByThen, "any"));
    assertThat(state.mayLackWrites()).isTrue();
    declareAndFence(2, order(1), order(2));
    pass(SECOND);
    assertThat(state.waits().held()).as("held").containsExactly(new GatewayState.Held(0, 0));
    accept(1);
    assertThat(reports()).endsWith(Report.Type.ACCEPTED, Report.Type.FENCED);
    assertThat(inherited.getLast().lastTaken()).containsExactly(1);
    assertThat(state.mayLackWrites()).isEqualTo(versionByThen == 3);
  }

  @Test
  void theHoleLiesAboveAllThatCanBeUnloggedAndWhatNeverArrivedIsSentAgain() {
    takeOver(4);
    assertThat(numbered).contains(new Outgoing.Logon(5 + EarlyWrites.MOST_UNLOGGED, 1));
    declareAndFence(2, order(1));
    submit(2, 1);
    assertThat(requests()).extracting(Outgoing.Request::id).containsExactly(text(1));
  }

  @Test
  void anOrderThatADivergedTwinLacksIsInDoubtOnceThatIsRebuilt() {
    takeOver(5);
    declareAndFence(2);
    declareAndFence(3, order(1));
    assertThat(inherited.getLast().epoch()).isEqualTo(2);
    accept(1);
    assertThat(inherited.getLast().lastTaken()).containsExactly(1);
    assertThat(requests()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anOrderThatNoEmitterDeclaresTrulyIsBookedAsReportedAndCancelled(boolean declaredAsASale) {
    takeOver(5);
    Order twins = order(declaredAsASale ? 1 : 2);
    twins.side = Side.SELL;
    declareAndFence(2, twins);
    accept(1);
    assertThat(reports()).contains(Report.Type.ACCEPTED);
    assertThat(requests())
        .singleElement()
        .matches(
            one -> one.intent().kind == Order.Kind.CANCEL && one.order().root().side == Side.BUY);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aHaltOrTheCloseCancelsAnUnloggedOrderWithNoEmitter(boolean byHalt) {
    takeOver(5);
    accept(1);
    apply(byHalt ? new Input.Recall("maker", CancelScope.ALL) : new Input.CloseDay(1, false));
    pass(1000);
    pass(1000);
    assertThat(requests())
        .extracting(one -> one.order().acceptedId())
        .as("cancels")
        .containsExactly(text(1));
  }

  @Test
  void anIntentInDoubtIsSettledOnlyWhenOverdueAndARefusalChangesNothing() {
    takeOver(5);
    apply(new Input.Finalize(4, "any"));
    declareAndFence(2, order(1));
    byte[] before = state.summary().get();
    assertThat(state.apply(Site.SOUTH, new Input.Settle(text(1), false))).contains("a moment ago");
    assertThat(state.summary().get()).isEqualTo(before);

    pass(3 * SECOND);
    assertThat(state.waits().overdue()).hasSize(1);
    apply(new Input.Settle(text(1), false));
    assertThat(reports()).endsWith(Report.Type.REJECTED, Report.Type.FENCED);
  }

  @Test
  void aRebuiltTwinWaitsForWhatALivingHolderHasNotLogged() {
    declareAndFence(2);
    declareAndFence(3, order(1));
    assertThat(inherited.getLast().epoch()).isEqualTo(2);
    apply(wrote(4, 1), new Input.Mark(A, 5, state.position()));
    assertThat(inherited.getLast().epoch()).isEqualTo(3);
    assertThat(inherited.getLast().unanswered()).containsExactly(1);
  }

  @Test
  void anAnswerWaitsForTheNextEmitterAndAHaltMeanwhileCancelsItsOrder() {
    takeOver(5);
    hear(Execution.Kind.ACCEPTED, text(1), "", 0, 0);
    apply(new Input.Halt(0, CancelScope.ALL));
    pass(6 * SECOND);
    assertThat(reports()).containsExactly(Report.Type.FENCED);
    declareAndFence(2, order(1));
    pass(1000);
    assertThat(requests()).extracting(one -> one.order().acceptedId()).containsExactly(text(1));
    assertThat(reports()).containsOnlyOnce(Report.Type.ACCEPTED);
  }

  @Test
  void theGatewaysCancelThatAnEarlyReplaceHasPassedIsRepeated() {
    apply(wrote(4, 1));
    accept(1);
    apply(new Input.Halt(0, CancelScope.ALL));
    apply(new Input.Wrote(A, 5, text(2), 1, OrderBytes.of(intent(Order.Kind.REPLACE, 2, 1))));
    hear(Execution.Kind.ACCEPTED, text(2), text(1), 0, 0);
    hear(Execution.Kind.CHANGE_REJECTED, requests().get(0).id(), text(1), 0, 0);
    assertThat(requests())
        .extracting(one -> one.order().acceptedId())
        .containsExactly(text(1), text(2));
  }

  @Test
  void aFillOfAnEarlierLostConnectionsOrderBalancesNoLaterCount() {
    takeOver(5);
    accept(1);
    long generation = state.tenure(Site.NORTH).generation();
    state.join(Site.NORTH, 1, new Input.Join(generation, new Versions("any", 3, 3), List.of()));
    long unused = numbered.get(numbered.size() - 1).number() + 1;
    reconnect();
    openAt(unused);
    long next = numbered.get(numbered.size() - 1).number() + 1;
    apply(new Input.Mark(connection, next, 0), new Input.Fence(0, 2, 1, 1, "other", List.of(1L)));
    pass(1000);
    takeOver(next + 1);
    Order second = order(2);
    second.strategy = 2;
    apply(
        new Input.Declare(2, OrderBytes.of(second)),
        new Input.Fence(0, 2, 2, 1, "other", List.of(1L)));
    hear(Execution.Kind.FILL, text(1), "", 0, 10);
    pass(SECOND / 2);
    assertThat(inherited.getLast().epoch()).isOne();
    hear(Execution.Kind.ACCEPTED, OrderIds.text(1, 0, 2, 2), "", 0, 0);
    assertThat(inherited.getLast().lastTaken()).containsExactly(2);
  }

  @Test
  void aRefusedQuestionBalancesNoCount() {
    apply(wrote(4, 1));
    accept(1);
    apply(new Input.Halt(0, CancelScope.ALL));
    takeOver(6);
    declareAndFence(2, order(2));
    pass(3 * SECOND);
    var question =
        (Outgoing.StatusRequest)
            numbered.stream()
                .filter(Outgoing.StatusRequest.class::isInstance)
                .findFirst()
                .orElseThrow();
    hear(Execution.Kind.MESSAGE_REJECTED, "", "", question.number(), 0);
    pass(SECOND / 2);
    assertThat(inherited.getLast().epoch()).isOne();
    accept(2);
    assertThat(inherited.getLast().lastTaken()).containsExactly(2);
  }

  /** The venue tells of an order of 100, and names no symbol. */
  private void hear(Execution.Kind kind, String id, String originalId, long refused, long filled) {
    var news =
        new Execution(
            kind,
            id,
            originalId,
            refused,
            0,
            false,
            -1,
            Side.BUY,
            filled,
            filled,
            filled,
            100 - filled,
            Reason.NONE,
            Report.Details.NONE,
            Execution.Facts.NONE);
    long next = state.login("A").nextIncoming();
    apply(new Input.Received(connection, next, next + 1, 0, Optional.of(news)));
  }

  private static Order order(long id) {
    return intent(Order.Kind.NEW, id, id);
  }

  private static Input wrote(long number, long id) {
    return new Input.Wrote(A, number, text(id), 1, OrderBytes.of(order(id)));
  }

  private void takeOver(long firstUnconsumed) {
    state.apply(Site.SOUTH, new Input.Evict(state.tenure(Site.NORTH).generation()));
    state.apply(Site.SOUTH, new Input.Connect("A", ++connection, 0, false));
    openAt(firstUnconsumed);
  }

  private void declareAndFence(long epoch, Order... outbox) {
    for (Order intent : outbox) {
      apply(new Input.Declare(epoch, OrderBytes.of(intent)));
    }
    fence(epoch);
  }
}
