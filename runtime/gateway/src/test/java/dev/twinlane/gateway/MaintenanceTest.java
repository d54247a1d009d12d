package dev.twinlane.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.gateway.fix.FixVersion;
import dev.twinlane.io.Site;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MaintenanceTest {
  @Test
  void aSiteWhoseDiskIsInItsReserveGivesUpItsLogins() {
    Rig low = Rig.scripted("A", "B");
    long capacityBytes = 256 << 20;
    low.node(Site.SOUTH).data().setCapacityBytes(capacityBytes);
    low.node(Site.SOUTH).data().setForeignBytes(capacityBytes - (20 << 20));
    low.world.runFor(4 * Rig.SECOND);
    assertThat(low.status(Site.NORTH).logins())
        .filteredOn(one -> one.holder().equals("north"))
        .as("both order logins, and the data")
        .hasSize(3);
  }

  @Test
  void theLogAndEachLoginMoveOneAtATime() {
    Rig rig = Rig.scripted("A", "B");
    rig.await(() -> openAtNorth(rig) == 2 && leads(rig, Site.NORTH));
    rig.lane.inMaintenance = List.of(Site.NORTH);

    rig.await(() -> leads(rig, Site.SOUTH));
    rig.world.runFor(100 * Rig.MS);
    assertThat(openAtNorth(rig)).isEqualTo(2);

    rig.await(() -> openAtNorth(rig) < 2);
    rig.world.runFor(100 * Rig.MS);
    assertThat(openAtNorth(rig)).isOne();

    rig.await(() -> openAtNorth(rig) == 0);
  }

  @Test
  void theLeadSettlesThoughTheOtherSiteIsSlowByTurns() {
    Rig rig = Rig.scripted("A", "B");
    rig.lane.inMaintenance = List.of(Site.NORTH);
    rig.await(() -> openAtNorth(rig) == 0);

    long term = rig.status(Site.NORTH).member().term();
    for (int turn = 0; turn < 16; turn++) {
      rig.node(Site.SOUTH).slowRounds(70 * Rig.MS);
      rig.world.runFor(400 * Rig.MS);
      rig.node(Site.SOUTH).slowRounds(0);
      rig.world.runFor(1500 * Rig.MS);
    }
    assertThat(rig.status(Site.NORTH).member().term() - term)
        .as("elections")
        .isLessThanOrEqualTo(6);

    rig.world.runFor(10 * Rig.SECOND);
    rig.await(() -> leads(rig, Site.SOUTH) && openAtNorth(rig) == 0);
  }

  @ParameterizedTest
  @CsvSource({"0, 40", "15, 70", "100, 260"})
  void aLoginOpensSoonAfterTheVenueHasWoundItUp(long windingUpMs, long mostMs) {
    Rig rig = leavingNorth(windingUpMs * Rig.MS);
    long leftNs = rig.world.nowNs();

    rig.await(() -> isOpenAt(rig, Site.SOUTH));
    assertThat(rig.world.nowNs() - leftNs).isLessThan(mostMs * Rig.MS);
    assertThat(rig.node(Site.SOUTH).alarms()).isEmpty();
  }

  @Test
  void aRefusalIsTriedAgainAtOnceOnlyOnce() {
    Rig rig = leavingNorth(0);
    int logons = rig.session("A").heard("A").size();
    rig.session("A").refusal = "wrong password";

    rig.world.runFor(Rig.SECOND);
    assertThat(rig.session("A").heard("A")).hasSize(logons + 2);
  }

  @Test
  void theSiteInMaintenanceTriesTooIfTheOthersLogonsAreDropped() {
    Rig rig = leavingNorth(10 * Rig.SECOND);

    rig.world.runFor(2 * Rig.SECOND);
    assertThat(login(rig, Site.SOUTH).failsHere()).isTrue();
    assertThat(login(rig, Site.NORTH).failsHere()).isFalse();

    rig.world.runFor(3 * Rig.SECOND);
    assertThat(login(rig, Site.NORTH).failsHere()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLoginMovesOnlyOnceItsNextLogonIsAllowed(boolean heirIsRestarted) {
    Rig rig = Rig.scripted(Rig.rules(FixVersion.FIX_4_4, 15 * Rig.SECOND, false, ""), "A");
    rig.world.runFor(6 * Rig.SECOND);
    if (heirIsRestarted) {
      rig.restart(Site.NORTH, OrderSettings.STANDARD);
    }
    assertThat(isOpenAt(rig, Site.SOUTH)).isTrue();
    rig.lane.inMaintenance = List.of(Site.SOUTH);

    rig.await(() -> !isOpenAt(rig, Site.SOUTH));
    rig.world.runFor(200 * Rig.MS);
    assertThat(isOpenAt(rig, Site.NORTH)).isTrue();
  }

  /** Returns once North has begun to log out of its one login. */
  private static Rig leavingNorth(long windingUpNs) {
    Rig rig = Rig.scripted("A");
    rig.lane.inMaintenance = List.of(Site.SOUTH);
    rig.await(() -> isOpenAt(rig, Site.NORTH));
    rig.world.runFor(Rig.SECOND);
    rig.session("A").windingUpNs = windingUpNs;
    rig.lane.inMaintenance = List.of(Site.NORTH);
    rig.await(() -> !isOpenAt(rig, Site.NORTH));
    return rig;
  }

  private static boolean isOpenAt(Rig rig, Site site) {
    GatewayControl.LoginStatus login = login(rig, site);
    return login.stage() == GatewayControl.LoginStage.OPEN && login.holder().equals(site.label());
  }

  private static GatewayControl.LoginStatus login(Rig rig, Site site) {
    return rig.status(site).logins().get(0);
  }

  private static boolean leads(Rig rig, Site site) {
    return rig.status(site).member().role().equals("leader");
  }

  private static long openAtNorth(Rig rig) {
    return rig.status(Site.SOUTH).logins().stream()
        .filter(login -> login.stage() == GatewayControl.LoginStage.OPEN)
        .filter(login -> login.holder().equals(Site.NORTH.label()))
        .count();
  }
}
