package dev.twinlane.gateway;

import static dev.twinlane.gateway.Rig.MS;
import static dev.twinlane.gateway.Rig.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.gateway.GatewayControl.LoginStage;
import dev.twinlane.io.Site;
import dev.twinlane.wire.CancelScope;
import dev.twinlane.wire.Order;
import java.util.List;
import org.junit.jupiter.api.Test;

/** South holds the order login A and the drop copy C1. North holds B and C2. */
class DropCopyTest {
  private final Rig rig =
      Rig.scripted(
          SessionRules.NONE.with(new Failover(false, true, false, List.of("C1", "C2"))), "A", "B");

  @Test
  void aFillOnTheLostLoginIsBookedAtOnceAndOnlyOnce() {
    String order = partlyFilled("F1");
    rig.node(Site.SOUTH).pause();
    tell(fill(order, "F2", 20));
    rig.world.runFor(150 * MS);
    assertThat(rig.lane.story).endsWith("FILL 10, leaves 80");
    rig.send("C2", "8", fill(order, "F2", 20));
    List<String> story = List.copyOf(rig.lane.story);
    awaitTakeover();
    assertThat(rig.lane.story).isEqualTo(story);
    assertThat(alarms()).noneMatch(alarm -> alarm.contains(order));
  }

  @Test
  void aCopyFreesTheStrategyWhoseRequestItShowsAndLetsAHaltReachItsOrder() {
    String order = rig.place(Order.Kind.NEW, "", 100);
    rig.node(Site.SOUTH).pause();
    rig.world.runFor(50 * MS);
    rig.grant(0, Site.NORTH);
    String hedge = rig.save(Order.Kind.NEW, "", 100);
    tell("11=" + order + "|37=V1|17=E1|150=0|39=0|14=0|151=100|");
    rig.world.runFor(150 * MS);
    assertThat(rig.session("B").heard("D")).extracting(one -> one.get(11)).containsExactly(hedge);
    rig.command(new GatewayControl.Recall("*", CancelScope.ALL));
    rig.world.runFor(20 * MS);
    assertThat(rig.session("B").heard("F")).extracting(one -> one.get(37)).containsExactly("V1");
  }

  @Test
  void aCopyThatSkipsAStepWaitsForTheOrdersOwnLogin() {
    String order = partlyFilled("F1");
    rig.node(Site.SOUTH).pause();
    rig.send("A", "8", fill(order, "F2", 20));
    tell(fill(order, "F3", 30));
    tell("11=" + order + "|17=E4|150=4|39=4|14=30|151=0|");
    rig.world.runFor(SECOND);
    assertThat(rig.lane.story).endsWith("FILL 10, leaves 90");
    awaitTakeover();
    assertThat(rig.lane.filled.values()).extracting(Math::abs).containsExactly(30L);
    assertThat(rig.lane.strategy(0).leaves).isEmpty();
  }

  @Test
  void copiesWithExecIdsOfTheirOwnRaiseAnAlarmAndBookNothing() {
    String order = partlyFilled("OTHER1");
    rig.world.runFor(6 * SECOND);
    assertThat(alarms())
        .anyMatch(alarm -> alarm.contains("OTHER1") && alarm.contains("the books lack"));
    rig.node(Site.SOUTH).pause();
    rig.send("C2", "8", fill(order, "OTHER2", 20));
    rig.world.runFor(SECOND);
    assertThat(rig.lane.story).endsWith("FILL 10, leaves 90");
  }

  @Test
  void aTradeThatTwinlaneDidNotMakeRaisesAnAlarmAndStopsNothing() {
    rig.send("C2", "8", fill("BY-PHONE", "F9", 10));
    rig.world.runFor(SECOND);
    assertThat(alarms()).anyMatch(alarm -> alarm.contains("BY-PHONE, which Twinlane did not make"));
    assertThat(rig.status(Site.NORTH).logins())
        .noneMatch(login -> login.stage() == LoginStage.STOPPED);
    assertThat(rig.status(Site.NORTH).covers().get(0).difference()).contains("BY-PHONE");
    assertThat(rig.lane.filled).isEmpty();
    rig.resting();
  }

  @Test
  void aSiteThatReturnsGetsADropCopyBack() {
    rig.node(Site.SOUTH).crash();
    rig.await(() -> rig.login("C1").holder().equals("north"));
    rig.node(Site.SOUTH).restart();
    rig.world.runFor(2 * SECOND);
    assertThat(List.of(rig.login("C1").holder(), rig.login("C2").holder()))
        .containsExactlyInAnyOrder("north", "south");
  }

  /** Returns an order whose first fill, F1, the drop copy has shown under an ID. */
  private String partlyFilled(String copiedId) {
    String order = rig.resting();
    rig.send("A", "8", fill(order, "F1", 10));
    rig.send("C2", "8", fill(order, copiedId, 10));
    rig.world.runFor(400 * MS);
    return order;
  }

  private static String fill(String order, String id, int total) {
    return "11=%s|17=%s|150=F|39=1|32=10|31=100|14=%d|151=%d|"
        .formatted(order, id, total, 100 - total);
  }

  private void tell(String report) {
    rig.send("A", "8", report);
    rig.send("C2", "8", report);
  }

  private List<String> alarms() {
    return rig.node(Site.NORTH).alarms();
  }

  private void awaitTakeover() {
    rig.await(
        () -> rig.login("A").holder().equals("north") && rig.login("A").stage() == LoginStage.OPEN);
    rig.world.runFor(50 * MS);
  }
}
