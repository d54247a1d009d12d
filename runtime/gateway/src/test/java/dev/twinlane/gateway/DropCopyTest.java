package dev.twinlane.gateway;

import static dev.twinlane.gateway.Rig.MS;
import static dev.twinlane.gateway.Rig.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.fix.FakeFixSession;
import dev.twinlane.gateway.GatewayControl.LoginStage;
import dev.twinlane.gateway.fix.FixValues;
import dev.twinlane.gateway.fix.FixVersion;
import dev.twinlane.gateway.state.GatewayState;
import dev.twinlane.gateway.state.fill.KeptCopies;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.wire.CancelScope;
import dev.twinlane.wire.Order;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** South holds the order login A and the drop copy C1. North holds B and C2. */
class DropCopyTest {
  private static final Failover COPIES = new Failover(false, true, false, List.of("C1", "C2"));

  private final Rig rig = Rig.scripted(SessionRules.NONE.with(COPIES), "A", "B");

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
  void soIsOneThatCameLongBeforeTheLoginWasKnownToBeLost() {
    String order = partlyFilled("F1");
    rig.world.network().cutOneWay(Rig.VENUE, Names.logNode(Site.SOUTH));
    tell(fill(order, "F2", 20));
    rig.world.runFor(700 * MS);
    assertThat(rig.lane.story).endsWith("FILL 10, leaves 90");
    rig.node(Site.SOUTH).pause();
    rig.world.runFor(200 * MS);
    assertThat(rig.lane.story).endsWith("FILL 10, leaves 80");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "17=F1|150=F|39=1|32=10|31=101|14=10|151=90|",
        "17=F1|150=F|39=1|32=15|31=100|14=15|151=85|",
        "17=B1|19=F0|150=H|39=0|14=0|151=100|",
        "17=B1|19=F1|150=H|39=0|32=7|31=100|14=3|151=97|",
        "17=F2|150=F|39=1|32=10|31=100|151=80|"
      })
  void aTradeThatTheBooksHaveOtherwiseRaisesAnAlarm(String copy) {
    String order = partlyFilled("F1");
    rig.send("C2", "8", "11=" + order + "|" + copy);
    rig.world.runFor(7 * SECOND);
    assertThat(rig.status(Site.NORTH).covers().get(0).difference()).contains(order, "books lack");
    assertThat(rig.lane.story).endsWith("FILL 10, leaves 90");
  }

  @Test
  void thatAlertEndsOnceTheBooksHaveTheFill() {
    String order = partlyFilled("F1");
    rig.send("C2", "8", fill(order, "F2", 20));
    rig.world.runFor(7 * SECOND);
    assertThat(difference()).contains("F2");
    rig.send("A", "8", fill(order, "F2", 20));
    rig.world.runFor(100 * MS);
    assertThat(difference()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "17=B1|19=F1|150=H|39=0|14=0|151=100|, 0, 100",
    "17=B1|19=F1|150=H|39=1|14=0|151=0|, 0, 90",
    "17=B1|19=F1|150=G|39=1|32=4|31=99|14=4|151=90|, 4, 90",
    "17=B1|19=F1|150=G|39=1|32=15|31=99|14=15|151=85|, 15, 85"
  })
  void aBustThatOnlyTheDropCopiesTellIsBookedOnce(String bust, long filled, long leaves) {
    String order = partlyFilled("F1");
    rig.send("C1", "8", fill(order, "F1", 10));
    rig.send("C2", "8", "11=" + order + "|" + bust);
    rig.send("C1", "8", "11=" + order + "|" + bust);
    assertThatItSettlesAt(order, filled, leaves);
    assertThat(rig.lane.story).filteredOn(line -> line.startsWith("BUSTED")).hasSize(1);
  }

  @Test
  void soIsOneThatComesWhileTheVenueKeepsAnotherOrdersReplacePending() {
    String order = partlyFilled("F1");
    String replace = rig.place(Order.Kind.REPLACE, rig.resting(), 50);
    rig.send("A", "8", "11=" + replace + "|150=E|39=E|14=0|151=100|");
    rig.send("C2", "8", "11=" + order + "|17=B1|19=F1|150=H|39=0|14=0|151=100|");
    rig.world.runFor(4 * SECOND);
    assertThat(filled(order)).isZero();
  }

  @Test
  void soIsOneOfAnOrderWhoseLoginIsLost() {
    String order = partlyFilled("F1");
    rig.node(Site.SOUTH).pause();
    tell("11=" + order + "|17=B1|19=F1|150=H|39=0|14=0|151=100|");
    tell(fill(order, "F2", 10));
    tell(fill(order, "F3", 20));
    rig.world.runFor(200 * MS);
    assertThat(rig.lane.story).endsWith("FILL 10, leaves 90", "FILL 10, leaves 80");
    awaitTakeover();
    assertThatItSettlesAt(order, 20, 80);
  }

  @Test
  void aFilledOrderThatACopiedBustLetsRestAgainIsCancelled() {
    String order = rig.resting();
    String time = "60=" + FixValues.timestampText(rig.timeNs()) + "|";
    tell("11=" + order + "|17=F1|150=F|39=1|32=40|31=100|14=40|151=60|" + time);
    tell("11=" + order + "|17=F2|150=F|39=2|32=60|31=100|14=100|151=0|");
    rig.send("C2", "8", "11=" + order + "|17=B1|19=F1|150=H|39=1|14=60|151=40|" + time);
    rig.world.runFor(2 * SECOND);
    assertThat(filled(order)).isEqualTo(60);
    assertThat(rig.session("A").heard("F")).extracting(one -> one.get(41)).containsExactly(order);
  }

  /** The second fill has the first one's totals, so it looks like a repeat under a new ID. */
  @Test
  void aFillThatOvertakesACopiedBustWaitsForIt() {
    String order = partlyFilled("F1");
    String time = "60=" + FixValues.timestampText(rig.timeNs()) + "|";
    rig.world.runFor(10 * MS);
    rig.send("A", "8", fill(order, "F2", 10));
    rig.world.runFor(SECOND);
    assertThat(filled(order)).isEqualTo(10);
    rig.send("C2", "8", "11=" + order + "|17=B1|19=F1|150=H|39=0|14=0|151=100|" + time);
    rig.send("C2", "8", fill(order, "F2", 10));
    assertThatItSettlesAt(order, 10, 90);
    tell(fill(order, "F3", 20));
    assertThatItSettlesAt(order, 20, 80);
  }

  @Test
  void aBustThatTheBooksHaveRaisesNone() {
    tell("11=" + partlyFilled("F1") + "|17=B1|19=F1|150=H|39=0|14=0|151=100|");
    rig.world.runFor(7 * SECOND);
    assertThat(rig.status(Site.NORTH).covers().get(0).difference()).isEmpty();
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

  /**
   * North holds C2 until it restarts too. After a bust, only its ID shows a fill to be a repeat.
   */
  @Test
  void theyStayCopiesWhenTheSettingsDropTheirLogin() {
    String order = partlyFilled("OTHER1");
    rig.send("A", "8", "11=" + order + "|17=B1|19=F1|150=H|39=0|14=0|151=100|");
    rig.send("A", "8", fill(order, "F2", 10));
    rig.send("C2", "8", fill(order, "OTHER2", 10));
    rig.world.runFor(SECOND);
    rig.restart(Site.SOUTH, venue -> venue.with(SessionRules.NONE));
    rig.send("C2", "8", fill(order, "OTHER3", 10));
    rig.world.runFor(8 * SECOND);
    assertThat(filled(order)).isEqualTo(10);
  }

  @Test
  void anExecIdOfAnotherOrderMakesNoCopyBelieved() {
    String first = rig.resting();
    rig.send("A", "8", fill(first, "1", 10));
    String order = rig.resting();
    rig.send("A", "8", fill(order, "2", 10));
    rig.send("C2", "8", fill(order, "1", 10));
    rig.world.runFor(SECOND);
    rig.node(Site.SOUTH).pause();
    rig.send("C2", "8", fill(order, "C3", 20));
    rig.world.runFor(SECOND);
    assertThat(filled(order)).isEqualTo(10);
  }

  /** Each session counts for itself, so only the first fill has one ID on both. */
  @Test
  void aFillCountsOnceThoughItsCopyBoreAnotherExecId() {
    String order = partlyFilled("F1");
    rig.node(Site.SOUTH).pause();
    rig.send("A", "8", fill(order, "F2", 20));
    rig.send("C2", "8", fill(order, "OTHER2", 20));
    rig.world.runFor(200 * MS);
    assertThat(filled(order)).isEqualTo(20);
    awaitTakeover();
    assertThatItSettlesAt(order, 20, 80);
    rig.send("A", "8", "11=" + order + "|17=B1|19=F2|150=H|39=1|14=10|151=80|");
    assertThatItSettlesAt(order, 10, 80);
  }

  @Test
  void aCopyWithTheExecIdOfAnEarlierOrderIsNoRepeat() {
    partlyFilled("F1");
    String order = rig.resting();
    rig.node(Site.SOUTH).pause();
    tell(fill(order, "F1", 10));
    rig.world.runFor(200 * MS);
    assertThat(filled(order)).isEqualTo(10);
  }

  @Test
  void aKeptCopyOutlastsARestartFromTheSummary() {
    String order = partlyFilled("F1");
    rig.node(Site.SOUTH).pause();
    rig.send("C2", "8", fill(order, "F3", 30));
    rig.world.runFor(200 * MS);
    GatewayState state = Objects.requireNonNull(rig.gateways.get(Site.NORTH)).agent().state();
    KeptCopies.Saved kept = state.keptCopies(0).saved();
    assertThat(kept.copies()).hasSize(1);
    assertThat(new GatewayState(state.summary().get(), null).keptCopies(0).saved()).isEqualTo(kept);
    rig.send("C2", "8", fill(order, "F2", 20));
    rig.world.runFor(50 * MS);
    assertThat(filled(order)).isEqualTo(30);
  }

  @Test
  void aStrangersTradeThatCannotBeReadStopsNothing() {
    rig.send("C2", "8", "11=BY-PHONE|17=F9|150=F|39=2|55=ZZZ|32=5|14=5|151=0|");
    rig.world.runFor(SECOND);
    assertThat(difference()).contains("F9 in ZZZ", "did not make", "cannot be read");
    assertThat(rig.login("C2").stage()).isEqualTo(LoginStage.OPEN);
  }

  @Test
  void aVenueThatForgetsSessionMessagesIsNotAskedForCheckedCopiesAgain() {
    Rig forgetful = Rig.scripted(Rig.rules(FixVersion.FIX_4_4, 0, true, "").with(COPIES), "A", "B");
    FakeFixSession copies = forgetful.session("C2");
    copies.failsOverAtLogon = true;
    String order = forgetful.resting();
    forgetful.send("C2", "8", "11=" + order + "|37=V1|150=0|14=0|151=100|");
    forgetful.world.runFor(SECOND);
    forgetful.command(new GatewayControl.Restart("C2", 0, 0));
    forgetful.world.runFor(3 * SECOND);
    assertThat(forgetful.login("C2").stage()).isEqualTo(LoginStage.OPEN);
    assertThat(copies.heard("2")).isEmpty();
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
  void aMemberThatIsBehindTheLogDoesNotCallANewOrderAStrangers() {
    rig.resting();
    // While a login is lost, each copy is looked at as soon as it comes.
    rig.command(new GatewayControl.Silence("A"));
    rig.grant(0, Site.NORTH);
    rig.world.runFor(300 * MS);
    String south = Names.logNode(Site.SOUTH);
    rig.world.network().cutOneWay(Names.logNode(Site.NORTH), south);
    rig.world.network().cutOneWay(Names.WITNESS, south);
    rig.world.runFor(200 * MS);
    String order = rig.place(Order.Kind.NEW, "", 100);
    rig.send("B", "8", fill(order, "F1", 10));
    rig.send("C1", "8", fill(order, "F1", 10));
    rig.world.network().healAll();
    rig.world.runFor(12 * SECOND);
    assertThat(rig.lane.filled).containsOnlyKeys(order);
    assertThat(rig.node(Site.SOUTH).alarms()).noneMatch(alarm -> alarm.contains(order));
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
    rig.world.runFor(SECOND);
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

  private long filled(String order) {
    return Math.abs(rig.lane.filled.getOrDefault(order, 0L));
  }

  private String difference() {
    return rig.status(Site.NORTH).covers().get(0).difference();
  }

  private void assertThatItSettlesAt(String order, long filled, long leaves) {
    rig.world.runFor(7 * SECOND);
    assertThat(filled(order)).isEqualTo(filled);
    assertThat(rig.lane.strategy(0).leaves.values()).containsExactly(leaves);
    assertThat(alarms()).noneMatch(alarm -> alarm.contains(order));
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
