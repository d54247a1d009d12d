package dev.twinlane.gateway.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Side;
import dev.twinlane.io.Site;
import dev.twinlane.wire.CancelScope;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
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
    assertThat(state.held()).as("held").containsExactly(new GatewayState.Held(0, 0));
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
    assertThat(state.overdue()).hasSize(1);
    apply(new Input.Settle(text(1), false));
    assertThat(reports()).endsWith(Report.Type.REJECTED, Report.Type.FENCED);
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
