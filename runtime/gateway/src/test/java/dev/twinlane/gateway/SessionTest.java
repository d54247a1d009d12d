package dev.twinlane.gateway;

import static dev.twinlane.gateway.Rig.MS;
import static dev.twinlane.gateway.Rig.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.FakeNode;
import dev.twinlane.fakes.fix.FakeFixMessage;
import dev.twinlane.fakes.fix.FakeFixSession;
import dev.twinlane.gateway.GatewayControl.LoginStage;
import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Order;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The ways in which FIX sessions go wrong, each played against the login A. */
class SessionTest {
  private static final String WHOLE_FILL = "|17=E1|150=F|32=100|31=100.01|14=100|151=0|";

  private final Rig rig = Rig.scripted("A", "B");
  private final FakeFixSession venue = rig.session("A");

  private void reconnect() {
    int logons = venue.heard("A").size();
    rig.venue.call(agent -> venue.disconnect());
    rig.await(() -> venue.heard("A").size() > logons);
    rig.awaitLogins();
  }

  private List<String> sinceLastLogon() {
    List<FakeFixMessage> logons = venue.heard("A");
    return venue.heard.stream()
        .skip(venue.heard.lastIndexOf(logons.get(logons.size() - 1)))
        .map(FakeFixMessage::type)
        .toList();
  }

  private void awaitStop(String cause) {
    rig.await(() -> rig.login("A").stage() == LoginStage.STOPPED);
    assertThat(rig.login("A").problem()).contains(cause);
    assertThat(rig.login("B").stage()).isEqualTo(LoginStage.OPEN);
  }

  @Test
  void whenBothEndsFindAGapTheirsIsFilledFirstAndOursIsAskedForOnce() {
    String id = rig.resting();
    rig.venue.call(agent -> venue.disconnect());
    rig.venue.call(agent -> venue.send("8", "11=" + id + WHOLE_FILL));
    reconnect();
    assertThat(sinceLastLogon()).containsExactly("A", "4", "2", "1");
    assertThat(rig.lane.story).containsExactly("ACCEPTED NEW, leaves 100", "FILL 100, leaves 0");
  }

  @Test
  void theMessageAfterAGapFillCarriesExactlyItsNewNumber() {
    reconnect();
    int at = venue.heard.lastIndexOf(venue.heard("4").get(1));
    assertThat(venue.heard.get(at).get(123)).isEqualTo("Y");
    assertThat(venue.heard.get(at).whole(36))
        .isEqualTo(venue.heard.get(at - 1).number() + 1)
        .isEqualTo(venue.heard.get(at + 1).number());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 1000})
  void aLaterResendRequestForWhatIsAnsweredDrawsOneGapFillThatUsesNoNumber(int last) {
    rig.resting();
    long next = rig.login("A").nextOutgoing();
    rig.send("A", "2", "7=1|16=" + last + "|");
    FakeFixMessage fill = venue.heard.get(venue.heard.size() - 1);
    assertThat(fill.text()).contains("35=4|", "|34=1|", "|36=" + (last == 2 ? 3 : next) + "|");
    rig.place(Order.Kind.NEW, "", 100);
    assertThat(venue.heard("D")).extracting(FakeFixMessage::number).containsExactly(next - 1, next);
    assertThat(venue.heard("A")).hasSize(1);
  }

  @Test
  void anOrderThatTheVenueMissedIsWrittenAgainUnderItsNumber() {
    String id = rig.place(Order.Kind.NEW, "", 100);
    askAgainFromTheOrder();
    FakeFixMessage first = venue.heard("D").get(0);
    assertThat(rig.market().consumed)
        .singleElement()
        .asString()
        .contains("|34=" + first.number() + "|", "|43=Y|122=" + first.get(52) + "|", "|11=" + id);
    assertThat(venue.heard("A")).hasSize(1);
  }

  @Test
  void anOrderThatIsTooOldToBeWrittenAgainIsSettledByATakeover() {
    rig.lane.save(0, Order.Kind.NEW, 0, 100, rig.timeNs(), 100 * MS);
    rig.world.runFor(200 * MS);
    askAgainFromTheOrder();
    rig.await(() -> rig.lane.strategy(0).released);
    assertThat(venue.heard("D")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anOrderThatTheVenueMayHaveIsNeverWrittenAgain(boolean answerIsLost) {
    String id = rig.place(Order.Kind.NEW, "", 100);
    venue.losing =
        message -> answerIsLost && message.type().equals("8") && message.get(43).isEmpty();
    rig.send("A", "8", "11=" + id + "|150=A|");
    askAgainFromTheOrder();
    rig.world.runFor(SECOND);
    assertThat(venue.heard("D")).as("the orders written").hasSize(1);
  }

  /** As if the order had been garbled on its way. */
  private void askAgainFromTheOrder() {
    rig.market().consumed.clear();
    venue.expected = venue.heard("D").get(0).number();
    rig.send("A", "2", "7=" + venue.expected + "|16=0|");
  }

  @Test
  void aVenueThatSendsButDoesNotHearLosesItsHolder() {
    rig.resting();
    rig.world.network().cutOneWay("south.log", Rig.VENUE);
    rig.save(Order.Kind.NEW, "", 100);
    for (int i = 0; i < 55; i++) {
      rig.send("A", "0", "");
    }
    assertThat(rig.login("A").stage()).isEqualTo(LoginStage.CONNECTING);
  }

  @Test
  void withNoMarketDataAnEchoAtTheOtherSiteShowsThatAWayIsSlow() {
    Rig noData = new Rig(1, "A", "B");
    noData.session("DATA1").refusal = "no data";
    noData.session("DATA2").refusal = "no data";
    noData.awaitLogins();
    noData.command(new GatewayControl.Open(1));
    noData.grant(0, Site.SOUTH);
    noData.world.network().delay("south.log", Rig.VENUE, 350 * MS, 0);
    noData.save(Order.Kind.NEW, "", 100);
    noData.await(() -> noData.login("A").holder().equals("north"));
  }

  @Test
  void aSlowWayToTheVenueIsAvoidedAndThenGivenUp() {
    rig.market().answering = true;
    rig.grant(1, Site.NORTH);
    rig.world.network().delay("south.log", Rig.VENUE, 350 * MS, 0);
    for (int i = 0; i < 40; i++) {
      rig.save(Order.Kind.NEW, "", 100);
      rig.world.runFor(20 * MS);
    }
    Order other = rig.lane.save(1, Order.Kind.NEW, 0, 100, rig.timeNs(), 50 * MS);
    rig.world.runFor(20 * MS);
    assertThat(rig.session("B").heard("D"))
        .extracting(one -> one.get(11))
        .containsOnlyOnce(FakeLane.text(other));
    rig.await(() -> rig.login("A").holder().equals("north"));
  }

  @Test
  void aVenueThatIsSlowToReportMovesNoOrderToAnotherLogin() {
    rig.grant(1, Site.SOUTH);
    rig.place(Order.Kind.NEW, "", 100);
    rig.world.runFor(300 * MS);
    rig.lane.save(1, Order.Kind.NEW, 0, 100, rig.timeNs(), 50 * MS);
    rig.world.runFor(20 * MS);
    assertThat(venue.heard("D")).hasSize(2);
  }

  @Test
  void aPasswordThatARejectQuotesReachesNoReport() {
    rig.place(Order.Kind.NEW, "", 100);
    rig.send("A", "3", "45=" + venue.heard("D").get(0).number() + "|58=554=" + Rig.PASSWORD + "|");
    assertThat(rig.lane.reports.get(0).details)
        .asString()
        .contains("554=***")
        .doesNotContain(Rig.PASSWORD);
  }

  @Test
  void aReplayThatWasAskedForOnALostConnectionIsAskedForAgain() {
    String id = rig.resting();
    venue.losing = message -> message.type().equals("8");
    rig.send("A", "8", "11=" + id + WHOLE_FILL);
    rig.await(() -> venue.heard("2").size() == 2);
    venue.losing = message -> false;
    reconnect();
    assertThat(venue.heard("2")).as("twice on the first connection, then once").hasSize(3);
    assertThat(sinceLastLogon()).containsOnlyOnce("2");
    assertThat(rig.lane.filled).containsKey(id);
  }

  @Test
  void aLogoutBeyondAGapIsNotConfirmedAndTheGapIsFetched() {
    String id = rig.resting();
    venue.losing = message -> message.type().equals("8") && message.get(43).isEmpty();
    rig.venue.call(
        agent -> {
          venue.send("8", "11=" + id + WHOLE_FILL);
          venue.send("5", "58=good night|");
        });
    rig.await(() -> rig.lane.filled.containsKey(id));
    assertThat(venue.heard("5")).isEmpty();
  }

  @Test
  void aLogoutInTurnIsConfirmed() {
    rig.send("A", "5", "58=good night|");
    assertThat(venue.heard("5")).hasSize(1);
    assertThat(rig.node(Site.SOUTH).alarms())
        .contains("the login A is not connected: the venue logged out: good night");
  }

  @Test
  void aRejectThatWaitsBeyondAGapOutlivesTheGapFillOverIt() {
    rig.place(Order.Kind.NEW, "", 100);
    venue.losing = message -> message.get(112).equals("lost");
    rig.venue.call(
        agent -> {
          venue.send("0", "112=lost|");
          venue.send("3", "45=" + venue.heard("D").get(0).number() + "|58=bad tag|");
        });
    rig.await(() -> !rig.lane.story.isEmpty());
    assertThat(rig.lane.story).containsExactly("REJECTED NEW, leaves 0");
    assertThat(venue.heard("A")).hasSize(1);
  }

  @Test
  void aFillThatAGapFillHidesShowsInTheNextCumQty() {
    String id = rig.resting();
    rig.venue.call(agent -> venue.next++);
    rig.send("A", "8", "11=" + id + "|17=E2|150=F|32=10|31=100|14=40|151=60|");
    awaitStop("a fill is missing");
    assertThat(rig.lane.story).endsWith("FILL 10, leaves 60");
  }

  @Test
  void whatAFrozenHolderReadsOnWakingIsNotBookedAgain() {
    String id = rig.resting();
    rig.node(Site.SOUTH).pause();
    rig.send("A", "8", "11=" + id + WHOLE_FILL);
    rig.await(() -> rig.lane.filled.containsKey(id));
    rig.node(Site.SOUTH).resume();
    rig.world.runFor(2 * SECOND);
    assertThat(rig.lane.story).containsExactly("ACCEPTED NEW, leaves 100", "FILL 100, leaves 0");
    assertThat(rig.login("A").stage()).isEqualTo(LoginStage.OPEN);
  }

  @Test
  void numbersAndOrdersSurviveARestartOfAllOnAnotherDay() {
    String id = rig.resting();
    rig.world.runFor(12 * SECOND);
    assertThat(rig.status(Site.NORTH).member().firstPosition()).as("trimmed").isGreaterThan(1);
    for (FakeNode node : rig.world.nodes()) {
      node.jumpWallClock(86_400_000);
    }
    Stream.of(Site.values()).map(rig::node).forEach(FakeNode::restart);
    rig.awaitLogins();
    rig.send("A", "8", "11=" + id + WHOLE_FILL);
    assertThat(venue.heard("A"))
        .extracting(FakeFixMessage::number)
        .isSorted()
        .doesNotHaveDuplicates();
    assertThat(venue.heard("A")).allMatch(logon -> logon.get(141).isEmpty());
    rig.await(() -> rig.lane.filled.containsKey(id));
  }

  @Test
  void aSiteWithAnEmptyDiskCatchesUpAndTakesOver() {
    String id = rig.resting();
    rig.node(Site.NORTH).powerLoss();
    rig.node(Site.NORTH).data().wipe();
    rig.world.runFor(12 * SECOND);
    rig.node(Site.NORTH).restart();
    rig.awaitLogins();
    rig.world.runFor(SECOND);
    rig.node(Site.SOUTH).crash();
    rig.send("A", "8", "11=" + id + WHOLE_FILL);
    rig.await(() -> rig.lane.filled.containsKey(id));
  }

  @Test
  void aVenueThatForgetsWhatItConsumedStopsTheLogin() {
    rig.resting();
    venue.expected = 1;
    rig.venue.call(agent -> venue.disconnect());
    awaitStop("the venue has lost its numbers");
  }

  @Test
  void anOperatorRestartsALoginThatTheVenueHasReset() {
    venue.expected = 1;
    venue.next = 1;
    rig.venue.call(agent -> venue.disconnect());
    awaitStop("the venue has lost its numbers");
    venue.next = 1;
    rig.command(new GatewayControl.Restart("A", 1, 1));
    rig.awaitLogins();
    rig.resting();
    assertThat(rig.lane.story).containsExactly("ACCEPTED NEW, leaves 100");
  }

  @ParameterizedTest
  @CsvSource({"39=8|102=1|, 0", "39=4|102=0|, 0", "39=2|102=1|, 1", "39=0|102=99|, 1"})
  void newNumbersHaveWhatRestsCancelledAndEndWhatTheVenueNoLongerHas(String answer, int left) {
    String id = rig.resting();
    venue.expected = 1;
    rig.venue.call(agent -> venue.disconnect());
    awaitStop("the venue has lost its numbers");
    venue.next = 1;
    rig.command(new GatewayControl.Restart("A", 1, 1));
    rig.await(() -> rig.market().consumed.size() == 2);
    var cancel = rig.market().consumed.get(1);
    assertThat(cancel.text()).contains("35=F|", "|41=" + id + "|");
    rig.send("A", "9", "11=" + cancel.get(11) + "|41=" + id + "|" + answer);
    rig.world.runFor(3 * SECOND);
    assertThat(rig.status(Site.NORTH).restingOrders()).isEqualTo(left);
    assertThat(rig.lane.story).filteredOn(line -> line.startsWith("CANCELLED")).hasSize(1 - left);
  }

  @Test
  void aResetThatSkipsTheVenuesMessagesStopsTheLogin() {
    rig.send("A", "4", "36=" + (venue.next + 5) + "|");
    awaitStop("reports may be lost");
  }

  @ParameterizedTest
  @CsvSource({
    "32=ten|31=100|14=10|151=90|, is no whole number",
    "32=10|14=10|151=90|, lacks the field 31",
    "32=10|31=1e999999999|14=10|151=90|, is no price",
    "32=20|31=100|14=10|151=90|, above its CumQty"
  })
  void aMalformedFillStopsItsLoginAloneUntilAnOperatorSkipsIt(String fields, String cause) {
    String id = rig.resting();
    rig.send("A", "8", "11=" + id + "|150=F|" + fields);
    awaitStop(cause);
    rig.command(new GatewayControl.Restart("A", 0, rig.login("A").nextIncoming() + 1));
    rig.awaitLogins();
    assertThat(rig.lane.filled).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"5000, a value of over 4096 bytes", "300000, longer than 262144 bytes"})
  void anOversizedMessageStopsItsLoginAloneAndIsNamed(int length, String cause) {
    long number = venue.next;
    rig.send("A", "8", "37=" + "x".repeat(length) + "|");
    awaitStop(cause);
    assertThat(rig.login("A").problem()).contains("message " + number + " on,");
    rig.command(new GatewayControl.Restart("A", 0, number + 1));
    rig.awaitLogins();
  }

  @Test
  void anOversizedMessageThatDoesNotComeAgainCostsOnlyItsConnection() {
    rig.send("A", "0", "58=" + "x".repeat(300_000) + "|");
    assertThat(rig.node(Site.SOUTH).alarms())
        .singleElement()
        .asString()
        .contains("login A", "longer than");
    rig.awaitLogins();
  }

  @Test
  void noBytesFromTheVenueStopANode() {
    RandomGenerator random = rig.world.random();
    String id = rig.resting();
    for (int i = 0; i < 300; i++) {
      byte[] bytes = venue.headed("8", venue.next, "11=" + id + WHOLE_FILL).toBytes();
      bytes[random.nextInt(random.nextBoolean() ? 16 : bytes.length)] =
          (byte) "\u0001=-9A\0".charAt(random.nextInt(6));
      bytes[bytes.length - 2] = 'x';
      rig.venue.call(agent -> venue.write(bytes));
      rig.world.runFor(10 * MS);
    }
    reconnect();
    assertThat(rig.lane.filled).isEmpty();
  }

  @Test
  void aPasswordReachesOnlyTheVenueAndARefusedLogonIsTriedLessAndLess() {
    venue.refusal = "wrong password " + Rig.PASSWORD;
    rig.venue.call(agent -> venue.disconnect());
    rig.world.runFor(10 * SECOND);
    assertThat(venue.heard("A"))
        .hasSizeBetween(3, 10)
        .allMatch(logon -> logon.get(554).equals(Rig.PASSWORD));
    assertThat(rig.login("A").problem())
        .isEqualTo("the venue refused the Logon: wrong password ***");
    for (FakeNode node : rig.world.nodes()) {
      assertThat(Stream.concat(node.notes().stream(), node.alarms().stream()))
          .noneMatch(line -> line.contains(Rig.PASSWORD));
    }
  }

  @Test
  void anOrderThatArrivesBetweenTheCutAndTheGapFillIsNotGivenBack() {
    rig.venue.agent().oneLineOnly = false;
    rig.world.network().cutOneWay("south.log", Rig.VENUE);
    rig.save(Order.Kind.NEW, "", 100);
    rig.world.runFor(20 * MS);
    rig.node(Site.SOUTH).pause();
    rig.world.runUntil(() -> venue.heard("A").size() == 2, 5 * SECOND);
    rig.world.network().hiccup("north.log", Rig.VENUE, 100 * MS);
    rig.world.network().healAll();
    rig.await(() -> rig.login("A").stage() == LoginStage.OPEN);
    assertThat(rig.market().consumed).hasSize(1);
    assertThat(rig.login("A").unanswered()).as("unanswered orders").isEqualTo(1);
  }

  @Test
  void aSideWithoutAMajoritySoonWritesNothingAndClosesItsSockets() {
    for (String other : List.of("north.log", Names.WITNESS)) {
      rig.world.network().cut("south.log", other);
    }
    rig.world.runFor(10 * MS);
    String id = rig.save(Order.Kind.NEW, "", 100);
    rig.await(
        () -> rig.login("A").holder().equals("north") && rig.login("A").stage() == LoginStage.OPEN);
    assertThat(rig.market().consumed).isEmpty();
    assertThat(rig.worker(Site.SOUTH).connected()).isFalse();
    rig.grant(0, Site.NORTH);
    rig.await(() -> !rig.market().consumed.isEmpty());
    assertThat(rig.market().consumed).extracting(order -> order.get(11)).containsExactly(id);
  }

  @Test
  void aSiteThatReturnsGetsALoginThatHasNoOrders() {
    rig.resting();
    rig.node(Site.NORTH).crash();
    rig.world.runFor(SECOND);
    rig.node(Site.NORTH).restart();
    rig.awaitLogins();
    assertThat(rig.login("B").holder()).isEqualTo("south");
    rig.await(() -> rig.login("B").holder().equals("north"));
    assertThat(rig.session("B").heard("5")).hasSize(1);
    assertThat(venue.heard("A")).as("the Logons of the login in use").hasSize(1);
  }

  @Test
  void otherStrategiesAvoidALoginOnWhichTheVenueOwesAnAnswerAndIsSilent() {
    rig.grant(1, Site.NORTH);
    rig.world.network().cut("south.log", Rig.VENUE);
    rig.save(Order.Kind.NEW, "", 100);
    rig.world.runFor(120 * MS);
    rig.lane.save(1, Order.Kind.NEW, 0, 100, rig.timeNs(), 50 * MS);
    rig.world.runFor(20 * MS);
    assertThat(rig.session("B").heard("D")).hasSize(1);
  }

  @Test
  void theStatusSoonNamesAStrategyWhoseRequestIsOnALostLogin() {
    rig.place(Order.Kind.NEW, "", 100);
    rig.node(Site.SOUTH).pause();
    rig.grant(0, Site.NORTH);
    rig.grant(1, Site.NORTH);
    rig.world.runFor(600 * MS);
    assertThat(rig.status(Site.NORTH).held()).containsExactly(new GatewayState.Held(0, 0));
    assertThat(rig.status(Site.NORTH).overdue()).isEmpty();
  }

  @Test
  void aStrategyWithNothingUnansweredGoesOnAtTheSecondLogin() {
    rig.node(Site.SOUTH).pause();
    rig.world.runFor(120 * MS);
    rig.grant(0, Site.NORTH);
    rig.place(Order.Kind.NEW, "", 100);
    assertThat(rig.session("B").heard("D")).hasSize(1);
    assertThat(rig.login("A").holder()).as("not yet taken over").isEqualTo("south");
  }

  @ParameterizedTest
  @CsvSource({"E1", "E2"})
  void aReportThatAReplayLeavesOutIsAskedForAgainAtOnce(String lost) {
    String id = rig.resting();
    rig.venue.call(agent -> venue.disconnect());
    for (int i = 1; i <= 3; i++) {
      String fill =
          "11=%s|17=E%d|150=F|32=10|31=99|14=%d|151=%d|".formatted(id, i, 10 * i, 100 - 10 * i);
      rig.venue.call(agent -> venue.send("8", fill));
    }
    venue.losing = message -> message.get(17).equals(lost) && venue.heard("2").size() == 1;
    reconnect();
    assertThat(sinceLastLogon()).containsExactly("A", "4", "2", "1", "2");
    assertThat(rig.lane.story).endsWith("FILL 10, leaves 80", "FILL 10, leaves 70");
  }

  @Test
  void aStrategyIsNotCalledHeldWhileItsOrdersStillGoOut() {
    Rig deaf = Rig.scripted("A");
    deaf.session("A").losing = message -> true;
    for (int i = 0; i < 8; i++) {
      deaf.place(Order.Kind.NEW, "", 1);
      deaf.world.runFor(100 * Rig.MS);
      assertThat(deaf.status(Site.NORTH).held()).isEmpty();
    }
    deaf.world.runFor(200 * Rig.MS);
    assertThat(deaf.status(Site.NORTH).held()).containsExactly(new GatewayState.Held(0, 0));
  }
}
