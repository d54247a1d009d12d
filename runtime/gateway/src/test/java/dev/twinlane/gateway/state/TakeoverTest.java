package dev.twinlane.gateway.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.gateway.state.login.Holding;
import dev.twinlane.gateway.state.login.Outgoing;
import dev.twinlane.io.Site;
import dev.twinlane.io.Versions;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.VenueMessage;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** The rules of testing/models/gateway.pml, one story each. */
class TakeoverTest extends StateStories {
  TakeoverTest() {
    super(Versions.OWN.newest());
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
    submit(1, 3);
    apply(cancel(5, 4));
    fence(2);
    assertThat(reports()).endsWith(Report.Type.ACCEPTED, Report.Type.FENCED);
    assertThat(inherited.getLast().unanswered()).as("inherited intents").containsExactly(1, 3, 5);
    assertThat(inherited.getLast().lastTaken()).containsExactly(5);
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
    apply(cancel(3, 1));
    reconnect();
    apply(new Input.Cut(connection, 4), test(connection), new Input.Opened(connection));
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
        .extracting(login -> login.requests.count())
        .as("unanswered orders by login")
        .containsExactly(0, 1);
  }

  @Test
  void newOrdersDoNotFollowAChangeBackToTheLoginThatTheirStrategyHasLeft() {
    submit(1, 1);
    accept(1);
    reconnect();
    apply(new Input.Connect("B", B, 0, false), new Input.Cut(B, 1), test(B), new Input.Opened(B));
    submit(1, 2);
    apply(new Input.Received(B, 1, 2, 0, Optional.of(acceptance(2))));
    apply(
        new Input.Cut(connection, 5), test(connection), new Input.Opened(connection), cancel(3, 1));
    submit(1, 4);
    assertThat(state.logins()).extracting(login -> login.requests.count()).containsExactly(1, 0);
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
    fence(2);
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
}
