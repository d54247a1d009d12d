package dev.twinlane.gateway;

import static dev.twinlane.gateway.Rig.MS;
import static dev.twinlane.gateway.Rig.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.gateway.GatewayControl.LoginStage;
import dev.twinlane.gateway.GatewayControl.LoginStatus;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.wire.CancelScope;
import dev.twinlane.wire.Order;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** South holds the login A. North holds B and the data, and leads the log. */
class SeizureTest {
  private static final Failover EVICTS = new Failover(true, false, false);

  private static Rig rig(Failover failover) {
    Rig rig = Rig.scripted(SessionRules.NONE.with(failover), "A", "B");
    rig.world.network().delay("south.log", "north.log", MS, 0);
    rig.world.network().delay("south.log", Names.WITNESS, 5 * MS, 0);
    rig.world.network().delay("north.log", Names.WITNESS, 5 * MS, 0);
    rig.world.runFor(200 * MS);
    return rig;
  }

  @ParameterizedTest
  @EnumSource
  void theSurvivorHasEveryLoginOpenSoonAfterTheFailureTimeout(Site lost) {
    Rig rig = rig(EVICTS);
    rig.node(lost).crashSilently();
    rig.world.runFor(120 * MS);
    assertThat(rig.status(lost.other()).logins())
        .filteredOn(login -> login.stage() == LoginStage.OPEN)
        .extracting(LoginStatus::holder)
        .hasSize(3)
        .containsOnly(lost.other().label());
  }

  @ParameterizedTest
  @ValueSource(longs = {45, 55, 65, 80, 100, 200})
  void aFalseAlarmLosesAndRepeatsNothing(long pauseMs) {
    Rig rig = rig(EVICTS);
    rig.market().answering = true;
    rig.world.network().hiccup("south.log", Rig.VENUE, pauseMs * MS);
    List<String> ids = new ArrayList<>();
    for (int ms = 0; ms < 400; ms++) {
      ids.add(rig.save(Order.Kind.NEW, "", 100));
      if (ms == 10) {
        rig.node(Site.SOUTH).pause();
        rig.world.after(pauseMs * MS, rig.node(Site.SOUTH)::resume);
      }
      rig.world.runFor(MS);
    }
    rig.world.runFor(SECOND);
    rig.grant(0, Site.SOUTH);
    rig.await(() -> rig.lane.outcomes.size() == ids.size());
    assertThat(rig.market().consumed).extracting(one -> one.get(11)).isEqualTo(ids);
    rig.market().fillRatio = 0;
    rig.world.runFor(100 * MS);
    assertThat(rig.lane.filled).isEqualTo(rig.market().filled);
    assertThat(rig.session("A").heard("A").size()).isGreaterThan(pauseMs > 60 ? 1 : 0);
  }

  @Test
  void requestsThatNeverArrivedGoAgainInTheirOrderWithNoNewEpoch() {
    Rig rig = rig(EVICTS);
    List<String> ids = loseSouthWithTwoRequests(rig);
    rig.world.runFor(120 * MS);
    assertThat(rig.market().consumed).extracting(one -> one.get(11)).isEqualTo(ids);
    assertThat(rig.lane.strategy(0).released).isFalse();
  }

  @Test
  void aHaltKeepsThemFromGoingAgain() {
    Rig rig = rig(EVICTS);
    loseSouthWithTwoRequests(rig);
    rig.command(new GatewayControl.Recall("*", CancelScope.NONE));
    rig.world.runFor(300 * MS);
    assertThat(rig.login("A").stage()).isEqualTo(LoginStage.OPEN);
    assertThat(rig.market().consumed).isEmpty();
  }

  private static List<String> loseSouthWithTwoRequests(Rig rig) {
    rig.world.network().cut("south.log", Rig.VENUE);
    List<String> ids =
        List.of(rig.save(Order.Kind.NEW, "", 100), rig.save(Order.Kind.NEW, "", 100));
    rig.await(() -> rig.login("A").unanswered() == 2);
    rig.node(Site.SOUTH).crashSilently();
    return ids;
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aHolderThatIsToldToFallSilentShowsHowLongTheVenueKeepsItsLogin(boolean evicts) {
    Rig rig = rig(evicts ? EVICTS : Failover.NONE);
    rig.command(new GatewayControl.Silence("A"));
    long sinceNs = rig.world.nowNs();
    rig.await(() -> rig.login("A").stage() == LoginStage.OPEN);
    assertThat(rig.world.nowNs() - sinceNs)
        .isBetween(evicts ? 0 : 1800 * MS, evicts ? 50 * MS : 3 * SECOND);
  }

  @Test
  void aLoginThatWasJustHandedToTheLostSiteComesBackAtOnce() {
    Rig rig = rig(EVICTS);
    rig.node(Site.SOUTH).pause();
    rig.world.runFor(200 * MS);
    rig.node(Site.SOUTH).resume();
    rig.await(() -> rig.login("A").stage() != LoginStage.OPEN);
    rig.node(Site.SOUTH).crashSilently();
    rig.world.runFor(150 * MS);
    assertThat(rig.login("A").stage()).isEqualTo(LoginStage.OPEN);
    assertThat(rig.login("A").holder()).isEqualTo("north");
  }

  @Test
  void aSiteThatCannotReachTheVenueSeizesNothing() {
    Rig rig = rig(EVICTS);
    rig.world.network().cut("north.log", Rig.VENUE);
    rig.node(Site.SOUTH).pause();
    rig.world.runFor(200 * MS);
    rig.node(Site.SOUTH).resume();
    rig.world.network().healAll();
    rig.world.runFor(SECOND);
    assertThat(rig.session("A").heard("A")).hasSize(1);
  }

  @Test
  void aSiteThatTheWitnessStillHearsKeepsItsLogin() {
    Rig rig = rig(EVICTS);
    rig.world.network().cut("north.log", "south.log");
    rig.world.runFor(200 * MS);
    assertThat(rig.session("A").heard("A")).hasSize(1);
    assertThat(rig.session("B").heard("A")).hasSize(1);
  }

  @Test
  void atABusyVenueOnlyTheDataMovesEarly() {
    Rig rig = rig(Failover.NONE);
    rig.node(Site.NORTH).pause();
    rig.world.runFor(200 * MS);
    assertThat(rig.status(Site.SOUTH).logins())
        .filteredOn(login -> login.stage() == LoginStage.OPEN)
        .extracting(login -> login.name() + " " + login.holder())
        .containsExactly("A south", "B north", "DATA2 south");
  }
}
