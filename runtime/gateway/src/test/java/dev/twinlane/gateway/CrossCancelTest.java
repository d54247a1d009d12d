package dev.twinlane.gateway;

import static dev.twinlane.gateway.Rig.MS;
import static dev.twinlane.gateway.Rig.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.gateway.GatewayControl.LoginStage;
import dev.twinlane.io.Site;
import dev.twinlane.wire.CancelScope;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.Report;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Strategy 0 has orders on the login A, which the venue keeps busy once South is silent. */
class CrossCancelTest {
  private final Rig rig =
      Rig.scripted(SessionRules.NONE.with(new Failover(false, true, false)), "A", "B");

  @ParameterizedTest
  @ValueSource(longs = {0, 700 * MS})
  void aHaltLeavesNothingRestingOnTheLostLogin(long sinceLossNs) {
    answer();
    List<String> ids =
        Stream.generate(() -> rig.save(Order.Kind.NEW, "", 100)).limit(1200).toList();
    rig.await(() -> rig.lane.outcomes.size() == ids.size());
    loseSouth(sinceLossNs);
    halt();
    rig.world.runFor(300 * MS);
    assertThat(rig.market().restingOrders()).isZero();
    assertThat(rig.status(Site.NORTH).restingOrders()).isZero();
    assertThat(rig.lane.strategy(0).leaves).isEmpty();
    assertThat(rig.session("B").heard("F")).hasSameSizeAs(ids);
    awaitTakeover();
    assertThat(rig.session("A").heard("F")).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"CANCEL", "REPLACE"})
  void anOrderThatCannotBeChangedIsCancelled(Order.Kind change) {
    answer();
    String order = rig.place(Order.Kind.NEW, "", 100);
    rig.world.runFor(20 * MS);
    loseSouth(50 * MS);
    long root = OrderIds.parse(order).id();
    String id = FakeLane.text(rig.lane.save(0, change, root, 200, rig.timeNs(), 500 * MS));
    rig.world.runFor(100 * MS);
    assertThat(rig.lane.outcomes).containsEntry(id, Report.Type.REJECTED);
    assertThat(rig.market().restingOrders()).isZero();
    assertThat(rig.lane.strategy(0).leaves).isEmpty();
  }

  @Test
  void anOrderWithAnUnseenFillStaysInTheBooksUntilItsLoginTellsOfThat() {
    String order = rig.resting();
    loseSouth(200 * MS);
    rig.send("A", "8", "11=" + order + "|17=F1|150=F|32=30|31=100|14=30|151=70|");
    halt();
    rig.send("B", "8", "11=" + lastCrossCancel() + "|41=" + order + "|150=4|39=4|14=30|151=0|");
    rig.send("A", "8", "11=" + order + "|150=4|39=4|14=30|151=0|");
    rig.world.runFor(SECOND);
    assertThat(rig.lane.strategy(0).leaves).hasSize(1);
    assertThat(rig.session("B").heard("F")).hasSize(1);
    awaitTakeover();
    assertThat(rig.lane.strategy(0).leaves).isEmpty();
    assertThat(rig.lane.filled.values()).extracting(Math::abs).containsExactly(30L);
  }

  @Test
  void aRefusedCancelEndsNothingAndIsRepeatedUntilTheLoginIsBack() {
    String order = rig.resting();
    loseSouth(200 * MS);
    halt();
    rig.send("B", "9", "11=" + lastCrossCancel() + "|41=" + order + "|39=0|102=2|");
    rig.world.runFor(600 * MS);
    assertThat(rig.session("B").heard("F")).hasSize(2);
    rig.send("B", "9", "11=" + lastCrossCancel() + "|41=" + order + "|39=8|102=1|");
    awaitTakeover();
    assertThat(rig.lane.strategy(0).leaves).hasSize(1);
    assertThat(rig.session("A").heard("F")).extracting(one -> one.get(41)).containsExactly(order);
  }

  @ParameterizedTest
  @ValueSource(strings = {"confirmed", "unconfirmed", "forgotten"})
  void aLateFillMayBearOnlyTheIdOfTheCancel(String how) {
    String order = rig.resting();
    loseSouth(200 * MS);
    halt();
    String cancel = lastCrossCancel();
    if (!how.equals("unconfirmed")) {
      confirm(cancel, order);
    }
    awaitTakeover();
    if (how.equals("forgotten")) {
      rig.grant(0, Site.NORTH);
      rig.market().answering = true;
      rig.market().rejectRatio = 1;
      Stream.generate(() -> rig.save(Order.Kind.NEW, "", 1)).limit(1030).forEach(id -> {});
      rig.await(() -> rig.lane.strategy(0).outbox.isEmpty());
    }
    for (int copy = 0; copy < 2; copy++) {
      rig.send("A", "8", "11=" + cancel + "|55=AAA|17=F1|150=F|39=4|32=40|31=99|14=40|151=0|");
    }
    rig.world.runFor(4 * SECOND);
    assertThat(rig.login("A").stage()).isEqualTo(LoginStage.OPEN);
    assertThat(Math.abs(rig.lane.filled.getOrDefault(order, 0L))).isEqualTo(40);
  }

  @Test
  void aConfirmationEndsItsOrderOnceTheReplaceInDoubtProvesUnsent() {
    String order = changeAsSouthIsLost(Order.Kind.REPLACE);
    halt();
    confirm(lastCrossCancel(), order);
    assertThat(rig.lane.strategy(0).leaves).hasSize(1);
    awaitTakeover();
    assertThat(rig.status(Site.NORTH).restingOrders()).isZero();
    assertThat(rig.lane.story).contains("CANCELLED NEW, leaves 0");
    assertThat(rig.session("A").heard("F")).isEmpty();
  }

  @Test
  void aCancelThatWasOnItsWayAtTheLossGoesThroughTheOtherLogin() {
    String order = changeAsSouthIsLost(Order.Kind.CANCEL);
    assertThat(rig.session("B").heard("F")).extracting(one -> one.get(41)).containsExactly(order);
    confirm(lastCrossCancel(), order);
    assertThat(rig.status(Site.NORTH).restingOrders()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"37=NONE|39=8|102=1|", "39=4|102=0|"})
  void eachIdThatTheOrderMayHaveIsTriedUntilItHasEnded(String refusal) {
    rig.session("A").refusal = "down";
    String order = changeAsSouthIsLost(Order.Kind.REPLACE);
    halt();
    for (int tries = 1; tries <= 4; tries++) {
      int count = tries;
      rig.await(() -> rig.session("B").heard("F").size() == count);
      rig.send("B", "9", "11=" + lastCrossCancel() + "|" + refusal);
    }
    assertThat(rig.session("B").heard("F"))
        .extracting(one -> one.get(41).equals(order))
        .containsExactly(true, false, true, false);
  }

  @Test
  void repeatsLeaveTheRateToTheSurvivingLoginsOwnCancels() {
    SessionRules rules = new SessionRules(20, List.of(), List.of(), TradingCalendar.NONE, false);
    Rig slow = Rig.scripted(rules.with(new Failover(false, true, false)), "A", "B");
    slow.market().answering = true;
    slow.market().fillRatio = 0;
    slow.market().crossCancel = false;
    for (int placed = 0; placed < 80; placed++) {
      if (placed == 50) {
        slow.session("A").refusal = "down";
        slow.node(Site.SOUTH).pause();
        slow.grant(0, Site.NORTH);
        slow.world.runFor(300 * MS);
      }
      slow.place(Order.Kind.NEW, "", 100);
      slow.world.runFor(150 * MS);
    }
    slow.command(new GatewayControl.Recall("*", CancelScope.ALL));
    slow.world.runFor(8 * SECOND);
    assertThat(slow.market().restingOrders()).as("those of the lost login").isEqualTo(50);
  }

  /** Returns an order whose change has its number on the login A, and never reaches the venue. */
  private String changeAsSouthIsLost(Order.Kind change) {
    String order = rig.resting();
    rig.world.network().cut("south.log", Rig.VENUE);
    rig.save(change, order, 50);
    rig.await(() -> rig.login("A").unanswered() == 1);
    rig.node(Site.SOUTH).pause();
    rig.grant(0, Site.NORTH);
    rig.world.runFor(300 * MS);
    return order;
  }

  private void confirm(String cancel, String order) {
    rig.send("B", "8", "11=" + cancel + "|41=" + order + "|150=4|39=4|14=0|151=0|");
  }

  private void answer() {
    rig.market().answering = true;
    rig.market().fillRatio = 0;
  }

  private void loseSouth(long sinceLossNs) {
    rig.node(Site.SOUTH).pause();
    rig.grant(0, Site.NORTH);
    rig.world.runFor(sinceLossNs);
  }

  private void halt() {
    rig.command(new GatewayControl.Recall("*", CancelScope.ALL));
  }

  private String lastCrossCancel() {
    rig.await(() -> !rig.session("B").heard("F").isEmpty());
    return rig.session("B").heard("F").get(rig.session("B").heard("F").size() - 1).get(11);
  }

  private void awaitTakeover() {
    rig.await(
        () -> rig.login("A").holder().equals("north") && rig.login("A").stage() == LoginStage.OPEN);
    rig.world.runFor(50 * MS);
  }
}
