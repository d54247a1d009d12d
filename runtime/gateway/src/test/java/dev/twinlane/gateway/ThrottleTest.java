package dev.twinlane.gateway;

import static dev.twinlane.gateway.Rig.MS;
import static dev.twinlane.gateway.Rig.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.fix.FakeFixMessage;
import dev.twinlane.io.Site;
import dev.twinlane.wire.CancelScope;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Report;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ThrottleTest {
  private static final int RATE = 20;

  private static Rig limited(String... logins) {
    Rig rig =
        Rig.scripted(
            new SessionRules(RATE, List.of(), List.of(), TradingCalendar.NONE, false), logins);
    rig.market().answering = true;
    rig.market().fillRatio = 0;
    rig.grant(1, Site.SOUTH);
    rig.grant(2, Site.NORTH);
    rig.world.runFor(2 * SECOND);
    return rig;
  }

  private static void save(Rig rig, int strategy, int count, long maxAgeNs) {
    for (int i = 0; i < count; i++) {
      rig.lane.save(strategy, Order.Kind.NEW, 0, 100, rig.timeNs(), maxAgeNs);
    }
    rig.world.runFor(100 * MS);
  }

  private static List<Integer> senders(Rig rig) {
    return rig.market().consumed.stream()
        .map(one -> OrderIds.parse(one.get(11)).strategy())
        .toList();
  }

  @Test
  void queuesTakeTurnsAndOneWithAHedgeGoesFirstInItsOwnOrder() {
    Rig rig = limited("A");
    save(rig, 2, RATE - 1, Order.NEVER_EXPIRES);
    rig.market().consumed.clear();
    save(rig, 0, 4, 5 * SECOND);
    save(rig, 1, 2, 5 * SECOND);
    save(rig, 2, 1, 5 * SECOND);
    save(rig, 2, 1, Order.NEVER_EXPIRES);
    rig.world.runFor(SECOND);
    assertThat(senders(rig)).containsExactly(2, 2, 0, 1, 0, 1, 0, 0);
    assertThat(rig.market().consumed.subList(0, 2))
        .extracting(one -> OrderIds.parse(one.get(11)).id())
        .isSorted();
  }

  @Test
  void aHedgeFindsRoomThatOrdinaryOrdersCannotUseAndTheseExpire() {
    Rig rig = limited("A");
    save(rig, 0, 2 * RATE, 300 * MS);
    save(rig, 1, 1, Order.NEVER_EXPIRES);
    assertThat(senders(rig)).endsWith(0, 1);
    rig.world.runFor(200 * MS);
    assertThat(rig.lane.outcomes).hasSize(2 * RATE + 1).containsValue(Report.Type.CANCELLED_UNSENT);
  }

  @Test
  void noSecondHasMoreThanTheRateEvenAtTheClose() {
    Rig rig = limited("A");
    for (int i = 0; i < 3 * RATE; i++) {
      save(rig, 0, 1, SECOND);
    }
    assertThat(rig.market().restingOrders()).isEqualTo(3 * RATE);
    rig.command(new GatewayControl.Close(1));
    rig.await(() -> rig.market().restingOrders() == 0);
    List<FakeFixMessage> heard = rig.session("A").heard;
    for (int i = RATE; i < heard.size(); i++) {
      assertThat(heard.get(i).timeNs(52) - heard.get(i - RATE).timeNs(52)).isGreaterThan(SECOND);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"nothing", "a TestRequest", "a lost connection", "a move"})
  void theSessionsMessagesCountWhileHedgesFillTheRate(String upset) {
    Rig rig = limited("A");
    for (int step = 0; step < 3; step++) {
      save(rig, 2, 2 * RATE, Order.NEVER_EXPIRES);
      switch (upset) {
        case "a TestRequest" -> rig.send("A", "1", "112=there|");
        case "a lost connection" -> rig.venue.call(venue -> venue.session("A").disconnect());
        case "a move" -> rig.lane.inMaintenance = List.of(Site.values()[step % 2]);
        default -> {}
      }
      rig.world.runFor(3 * SECOND);
      rig.grant(2, Site.NORTH);
    }
    rig.await(() -> rig.lane.strategy(2).outbox.isEmpty());

    List<FakeFixMessage> heard = rig.session("A").heard;
    for (int i = RATE; i < heard.size(); i++) {
      assertThat(heard.get(i).timeNs(52) - heard.get(i - RATE).timeNs(52))
          .isGreaterThanOrEqualTo(SECOND);
    }
  }

  @Test
  void aHolderThatHearsOfTwoWindowsAtOnceKeepsTheRate() {
    Rig rig = limited("A");
    rig.world.network().hiccup("north.log", "south.log", 400 * MS);
    rig.world.network().hiccup("witness", "south.log", 400 * MS);
    save(rig, 2, RATE * 3 / 2, Order.NEVER_EXPIRES);
    rig.await(() -> rig.market().consumed.size() > RATE);
    List<FakeFixMessage> orders = rig.market().consumed;
    assertThat(orders.get(RATE).timeNs(52) - orders.get(0).timeNs(52))
        .isGreaterThanOrEqualTo(SECOND);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void questionsAndRepeatsKeepTheRate(boolean askedAgain) {
    Rig rig = limited("A");
    rig.market().answering = false;
    for (int second = 0; second < 4; second++) {
      save(rig, 0, RATE * 3 / 4, Order.NEVER_EXPIRES);
      if (askedAgain && second == 0) {
        rig.session("A").expected = rig.session("A").heard("D").get(0).number();
        rig.send("A", "2", "7=" + rig.session("A").expected + "|16=0|");
      }
      rig.world.runFor(SECOND);
    }
    rig.await(() -> rig.session("A").heard("H").size() >= RATE * 3 / 4);
    List<FakeFixMessage> heard =
        rig.session("A").heard.stream().filter(one -> "DH".contains(one.type())).toList();
    for (int i = RATE; i < heard.size(); i++) {
      assertThat(heard.get(i).timeNs(52) - heard.get(i - RATE).timeNs(52))
          .isGreaterThanOrEqualTo(SECOND);
    }
  }

  @Test
  void cancelsThatTheVenueKeepsRefusingLeaveTheRateToOthers() {
    Rig rig = limited("A");
    rig.market().answering = false;
    String id = rig.resting();
    for (int step = 0, refused = 0; step < 100; step++) {
      if (rig.lane.strategy(0).outbox.isEmpty()) {
        rig.save(Order.Kind.CANCEL, id, 0);
      }
      rig.world.runFor(20 * MS);
      for (List<FakeFixMessage> cancels = rig.session("A").heard("F");
          refused < cancels.size();
          refused++) {
        rig.send("A", "9", "11=" + cancels.get(refused).get(11) + "|41=" + id + "|39=0|102=99|");
      }
    }
    assertThat(rig.session("A").heard("F")).hasSizeBetween(4, 7);
  }

  @Test
  void aSecondLoginTakesWhatTheFirstHasNoRoomFor() {
    Rig rig = limited("A", "B");
    save(rig, 0, RATE * 3 / 2, 300 * MS);
    assertThat(rig.market().consumed).hasSize(RATE * 3 / 2);
  }

  @Test
  void aHedgeDoesNotWaitForAPendingCancelOnTheLoginThatABurstHasLeft() {
    Rig rig = limited("A", "B");
    String first = rig.place(Order.Kind.NEW, "", 100);
    save(rig, 0, RATE, SECOND);
    rig.world.runFor(2 * SECOND);
    rig.market().answering = false;
    rig.place(Order.Kind.CANCEL, first, 0);
    String hedge = rig.save(Order.Kind.NEW, "", 100);
    rig.world.runFor(300 * MS);
    assertThat(rig.market().consumed).extracting(one -> one.get(11)).endsWith(hedge);
  }

  @Test
  void norForACancelOnTheOtherLoginThatWaitsBehindThat() {
    Rig rig = limited("A", "B");
    String first = rig.place(Order.Kind.NEW, "", 100);
    save(rig, 0, RATE, SECOND);
    rig.world.runFor(2 * SECOND);
    String newest = rig.place(Order.Kind.NEW, "", 100);
    rig.market().answering = false;
    rig.place(Order.Kind.CANCEL, first, 0);
    rig.save(Order.Kind.CANCEL, newest, 0);
    String hedge = rig.save(Order.Kind.NEW, "", 100);
    rig.world.runFor(400 * MS);
    assertThat(rig.market().consumed).extracting(one -> one.get(11)).contains(hedge);
  }

  @Test
  void aReplaceThatOnlyTheRateHasDelayedIsSent() {
    Rig rig = limited("A", "B");
    long first = OrderIds.parse(rig.place(Order.Kind.NEW, "", 100)).id();
    for (int i = 0; i < RATE + 6; i++) {
      rig.lane.save(
          0,
          i == RATE + 4 ? Order.Kind.REPLACE : Order.Kind.NEW,
          first,
          50,
          rig.timeNs(),
          5 * SECOND);
    }
    rig.world.network().slowOneWay(Rig.VENUE, "north.log", 250 * MS);
    rig.await(() -> rig.lane.strategy(0).outbox.isEmpty());
    assertThat(rig.lane.outcomes.values()).containsOnly(Report.Type.ACCEPTED);
  }

  @Test
  void theVenuesOwnThrottleRejectsOneOrderAndPausesItsLogin() {
    Rig rig = Rig.scripted("A");
    String id = rig.place(Order.Kind.NEW, "", 100);
    rig.send("A", "j", "372=D|379=" + id + "|380=8|");
    rig.world.runFor(200 * MS);
    rig.save(Order.Kind.NEW, "", 100);
    rig.world.runFor(700 * MS);
    assertThat(rig.lane.story).containsExactly("REJECTED NEW, leaves 0");
    assertThat(rig.market().consumed).hasSize(1);
    rig.world.runFor(200 * MS);
    assertThat(rig.market().consumed).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void theSessionsOwnMessagesLeaveATinyRateRoomForOrders(int rate) {
    Rig rig =
        Rig.scripted(
            new SessionRules(rate, List.of(), List.of(), TradingCalendar.NONE, false), "A");
    rig.market().answering = true;
    rig.market().fillRatio = 0;
    for (int order = 1; order <= 5; order++) {
      rig.world.runFor(3100 * MS);
      save(rig, 0, 1, SECOND);
      rig.world.runFor(SECOND);
      assertThat(senders(rig)).hasSize(order);
    }
  }

  @Test
  void aHaltsCancelsLeaveHalfOfTheRateToThoseWhoTradeOn() {
    Rig rig = limited("A");
    for (int second = 0; second < 10; second++) {
      save(rig, 0, RATE / 2, SECOND);
      rig.world.runFor(SECOND);
    }
    save(rig, 1, 1, 300 * MS);
    rig.command(new GatewayControl.Recall("maker-0", CancelScope.ALL));
    for (int step = 0; step < 24; step++) {
      save(rig, 1, 1, 300 * MS);
      rig.world.runFor(400 * MS);
    }
    assertThat(rig.lane.outcomes).doesNotContainValue(Report.Type.CANCELLED_UNSENT);
    assertThat(rig.market().restingOrders()).isEqualTo(25);
  }
}
