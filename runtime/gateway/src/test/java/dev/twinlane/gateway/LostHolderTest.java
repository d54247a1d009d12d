package dev.twinlane.gateway;

import static dev.twinlane.gateway.Rig.MS;
import static dev.twinlane.gateway.Rig.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.KnownBug;
import dev.twinlane.gateway.GatewayControl.LoginStage;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Strategy 0 emits at South, which holds the login A. North holds B, and leads the log. */
class LostHolderTest {
  private final Rig rig = Rig.scripted("A", "B");

  @BeforeEach
  void separateTheSites() {
    rig.world.network().delay("south.log", "north.log", 4 * MS, 0);
    rig.world.network().delay("south.log", Names.WITNESS, 5 * MS, 0);
    rig.world.network().delay("north.log", Names.WITNESS, 5 * MS, 0);
    rig.grant(1, Site.NORTH);
    rig.world.runFor(200 * MS);
  }

  @Test
  void eachSiteSendsItsOwnOrdersOnItsOwnLogin() {
    rig.save(Order.Kind.NEW, "", 100);
    saveFor(1);
    rig.world.runFor(30 * MS);
    assertThat(rig.session("A").heard("D")).hasSize(1);
    assertThat(rig.session("B").heard("D")).hasSize(1);
  }

  @Test
  void nothingIsWrittenBeforeItIsLoggedAndTheNextEmitterSendsEachOnce() {
    cutSouthFromTheLog();
    List<String> ids = Stream.generate(() -> rig.save(Order.Kind.NEW, "", 100)).limit(300).toList();
    rig.market().answering = true;
    rig.world.runFor(100 * MS);
    assertThat(consumed()).as("written and not logged").isEmpty();
    rig.grant(0, Site.NORTH);
    rig.await(() -> rig.lane.outcomes.size() == ids.size());
    assertThat(consumed()).isEqualTo(ids);
  }

  @ParameterizedTest
  @ValueSource(longs = {60 * MS, SECOND})
  void aHedgeDoesNotWaitForTheLostLoginOfACancelBeforeIt(long sinceLossNs) {
    String resting = rig.resting();
    rig.node(Site.SOUTH).pause();
    rig.world.runFor(sinceLossNs);
    rig.grant(0, Site.NORTH);
    String cancel = rig.save(Order.Kind.CANCEL, resting, 0);
    String hedge = rig.save(Order.Kind.NEW, "", 100);
    rig.world.runFor(300 * MS);
    assertThat(consumed()).containsExactly(resting, hedge);
    assertThat(rig.lane.outcomes).containsEntry(cancel, Report.Type.REJECTED);

    rig.await(() -> !rig.session("A").heard("F").isEmpty());
    assertThat(rig.session("A").heard("F")).extracting(one -> one.get(41)).containsExactly(resting);
  }

  @ParameterizedTest
  @ValueSource(longs = {150 * MS, SECOND})
  void changesToOrdersOnALostLoginHoldUpNothing(long sinceLossNs) {
    String resting = rig.resting();
    rig.market().answering = true;
    rig.market().fillRatio = 0;
    rig.node(Site.SOUTH).pause();
    rig.grant(0, Site.NORTH);
    rig.world.runFor(sinceLossNs);
    for (int round = 0; round < 5; round++) {
      String cancel = rig.save(Order.Kind.CANCEL, resting, 0);
      String order = rig.save(Order.Kind.NEW, "", 100);
      rig.world.runFor(40 * MS);
      assertThat(rig.lane.outcomes)
          .containsEntry(cancel, Report.Type.REJECTED)
          .containsEntry(order, Report.Type.ACCEPTED);
    }
  }

  @Test
  void aCancelThatHoldsUpNothingWaitsForItsLogin() {
    String resting = rig.resting();
    rig.node(Site.SOUTH).pause();
    rig.world.runFor(60 * MS);
    rig.grant(0, Site.NORTH);
    String cancel = rig.place(Order.Kind.CANCEL, resting, 0);
    assertThat(consumed()).containsExactly(resting, cancel);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aHolderThatHasCrashedLosesItsLoginAtOnceAndAPausedOneKeepsItAWhile(boolean crashes) {
    if (crashes) {
      rig.node(Site.SOUTH).crash();
    } else {
      rig.node(Site.SOUTH).pause();
    }
    rig.world.runFor(250 * MS);

    assertThat(rig.login("A").stage()).isEqualTo(LoginStage.OPEN);
    assertThat(rig.login("A").holder()).isEqualTo(crashes ? "north" : "south");
  }

  @Test
  void anOrderThatNeverArrivedIsSentOnceByTheNextEmitter() {
    rig.world.network().isolate("south.log");
    rig.world.network().heal("south.log", Names.worker(Site.SOUTH, 1));
    String id = rig.save(Order.Kind.NEW, "", 100);
    rig.world.runFor(3 * MS);
    rig.grant(0, Site.NORTH);
    rig.world.runFor(300 * MS);
    assertThat(consumed()).as("before the cut").containsExactly(id);
    awaitTakeover();
    rig.world.network().healAll();
    rig.world.runFor(SECOND);
    assertThat(consumed()).containsExactly(id);
  }

  @Test
  void aStrategyThatMovesStaysOnTheLoginWhereItsOrdersRest() {
    String id = rig.resting();
    rig.grant(0, Site.NORTH);
    String second = rig.place(Order.Kind.NEW, "", 100);
    assertThat(rig.session("A").heard("D")).hasSize(2);
    for (String ended : List.of(id, second)) {
      rig.send("A", "8", "11=" + ended + "|150=4|14=0|151=0|");
    }
    rig.place(Order.Kind.NEW, "", 100);
    assertThat(rig.session("B").heard("D")).hasSize(1);
  }

  @Test
  void whatIsDecidedAfterTheLossWaitsForNoTakeover() {
    String resting = rig.resting();
    rig.node(Site.SOUTH).pause();
    rig.world.runFor(25 * MS);
    String id = rig.save(Order.Kind.NEW, "", 100);
    rig.grant(0, Site.NORTH);
    rig.world.runFor(50 * MS);
    assertThat(consumed()).containsExactly(resting, id);
  }

  @Test
  void aNewEmitterSkipsWhatASlowSiteHasWritten() {
    rig.world.network().hiccup("south.log", "north.log", 150 * MS);
    rig.world.network().hiccup("south.log", Names.WITNESS, 150 * MS);
    String id = rig.place(Order.Kind.NEW, "", 100);
    rig.grant(0, Site.NORTH);
    rig.world.runFor(400 * MS);
    assertThat(rig.lane.strategy(0).isFenced()).isTrue();
    assertThat(consumed()).containsExactly(id);
  }

  private String saveFor(int strategy) {
    return FakeLane.text(
        rig.lane.save(strategy, Order.Kind.NEW, 0, 100, rig.timeNs(), Order.NEVER_EXPIRES));
  }

  private void cutSouthFromTheLog() {
    rig.world.network().cut("south.log", "north.log");
    rig.world.network().cut("south.log", Names.WITNESS);
  }

  private void awaitTakeover() {
    rig.await(
        () -> rig.login("A").holder().equals("north") && rig.login("A").stage() == LoginStage.OPEN);
  }

  private List<String> consumed() {
    return rig.market().consumed.stream().map(message -> message.get(11)).toList();
  }

  @Test
  @ExpectedToFail(
      value = "K405: only the lost login can show whether an earlier request will still arrive",
      withExceptions = KnownBug.class)
  void aHedgeDoesNotWaitForARequestOnALostLogin() {
    rig.place(Order.Kind.NEW, "", 100);
    rig.node(Site.SOUTH).pause();
    rig.grant(0, Site.NORTH);
    String hedge = rig.save(Order.Kind.NEW, "", 100);
    rig.world.runFor(SECOND);
    int waiting = 2 - consumed().size();
    awaitTakeover();
    rig.grant(0, Site.NORTH);
    rig.await(() -> consumed().contains(hedge));
    KnownBug.costs("hedges that waited a second", waiting, 1);
  }
}
