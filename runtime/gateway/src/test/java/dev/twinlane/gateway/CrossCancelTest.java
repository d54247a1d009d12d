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
