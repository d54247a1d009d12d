package dev.twinlane.gateway;

import static dev.twinlane.gateway.Rig.MS;
import static dev.twinlane.gateway.Rig.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.KnownBug;
import dev.twinlane.fakes.World;
import dev.twinlane.gateway.fix.FixValues;
import dev.twinlane.io.Agent;
import dev.twinlane.io.Site;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class GatewayClockTest {
  private final World world = new World(1);
  private final GatewayClock clock =
      world.start("north.log", env -> new Reader(new GatewayClock(env))).agent().clock;
  private final long startNs = clock.readingNs();

  GatewayClockTest() {
    clock.onReading(startNs, 0, false);
  }

  private record Reader(GatewayClock clock) implements Agent {
    @Override
    public long poll(long nowNs) {
      clock.timeNs();
      return nowNs + MS;
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {-3_600_000, -50, 50, 3_600_000})
  void itIgnoresAJumpOfTheWallClock(long jumpMs) {
    world.node("north.log").jumpWallClock(jumpMs);
    world.runFor(SECOND);
    assertThat(clock.timeNs() - startNs).isBetween(999 * MS, 1001 * MS);
  }

  @ParameterizedTest
  @CsvSource({
    "NORTH, 30, false",
    "SOUTH, -30, false",
    "NORTH, 30, true",
    "SOUTH, 30, true",
    "NORTH, -30, true"
  })
  void oneWrongClockAtAStartCostsAnAlarmAndNoMore(Site wrong, long days, boolean bothStart) {
    Rig rig = Rig.scripted("A", "B");
    rig.node(wrong).crash();
    rig.node(wrong).jumpWallClock(days * 86_400_000);
    if (bothStart) {
      rig.node(wrong.other()).crash();
      rig.world.runFor(10 * SECOND);
      rig.node(wrong.other()).restart();
    }
    rig.node(wrong).restart();
    rig.awaitLogins();
    rig.world.runFor(SECOND);
    rig.node(wrong.other()).crash();
    rig.world.runFor(3 * SECOND);
    assertThat(rig.status(wrong).timeNs() - rig.timeNs()).isBetween(-50 * MS, MS);
    assertThat(rig.node(wrong).alarms()).anyMatch(alarm -> alarm.contains("wall clock is"));
  }

  @Test
  void noWorkerIsToldATimeThatNothingHasConfirmed() {
    Rig rig = Rig.scripted("A");
    for (Site site : Site.values()) {
      rig.world.network().cut(site.label() + ".log", Rig.VENUE);
      rig.node(site).crash();
      rig.node(site).jumpWallClock((site.ordinal() + 1) * 86_400_000L);
    }
    rig.world.runFor(10 * SECOND);
    Stream.of(Site.values()).forEach(site -> rig.node(site).restart());
    rig.world.runFor(3 * SECOND);
    assertThat(rig.worker(Site.NORTH).connected()).isFalse();

    rig.world.network().healAll();
    rig.await(rig.worker(Site.NORTH)::connected);
  }

  @Test
  void theVenueOutvotesTwoClocksThatDisagree() {
    Rig rig = Rig.scripted("A");
    for (Site site : Site.values()) {
      rig.node(site).crash();
      rig.node(site).jumpWallClock((site.ordinal() + 1) * 86_400_000L);
      rig.node(site).restart();
    }
    rig.awaitLogins();
    assertThat(rig.status(Site.NORTH).timeNs()).isLessThanOrEqualTo(rig.timeNs());
  }

  @Test
  @ExpectedToFail(
      value = "CK4: two wall clocks that agree are believed for good, whatever the venue says",
      withExceptions = KnownBug.class)
  void andTwoThatAreEquallyFast() {
    Rig rig = Rig.scripted("A");
    for (Site site : Site.values()) {
      rig.world.network().cut(site.label() + ".log", Rig.VENUE);
      rig.node(site).crash();
      rig.node(site).jumpWallClock(600_000);
      rig.node(site).restart();
    }
    rig.world.runFor(5 * SECOND);
    for (Site site : Site.values()) {
      rig.node(site).jumpWallClock(-600_000);
      rig.world.network().heal(site.label() + ".log", Rig.VENUE);
    }
    rig.awaitLogins();
    long timeNs = rig.status(Site.NORTH).timeNs();
    KnownBug.shows(
        "to be less than or equal to", () -> assertThat(timeNs).isLessThanOrEqualTo(rig.timeNs()));
  }

  @Test
  void aTransactTimeBeyondItsMessageMovesNoClock() {
    Rig rig = Rig.scripted("A");
    String id = rig.resting();
    rig.send(
        "A",
        "8",
        "11="
            + id
            + "|150=4|14=0|151=0|60="
            + FixValues.timestampText(rig.timeNs() + 900 * MS)
            + "|");
    assertThat(rig.status(Site.NORTH).timeNs() - rig.timeNs()).isLessThan(10 * MS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void bothSitesKeepAPullOnlyWhileTheVenueBearsItOut(boolean mended) {
    Rig rig = Rig.scripted("A");
    rig.world.node(Rig.VENUE).jumpWallClock(900);
    rig.world.runFor(SECOND);
    assertThat(rig.status(Site.NORTH).timeNs() - rig.timeNs()).isGreaterThan(850 * MS);
    rig.world.node(Rig.VENUE).jumpWallClock(mended ? -900 : 0);
    rig.world.runFor(3 * SECOND);
    for (Site site : Site.values()) {
      assertThat(rig.status(site).timeNs() - rig.timeNs() - (mended ? 0 : 900 * MS))
          .isBetween(-20 * MS, 20 * MS);
    }
  }

  @Test
  void aVenueThatIsAheadPullsItAlongButOnlySoFar() {
    clock.onReached(clock.believe(startNs + 30 * MS));
    assertThat(clock.timeNs()).isEqualTo(startNs + 30 * MS);
    for (int i = 0; i < 10; i++) {
      clock.onReached(clock.believe(startNs + 3600 * SECOND));
    }
    assertThat(clock.timeNs()).isEqualTo(startNs + SECOND);
  }

  @ParameterizedTest
  @ValueSource(longs = {SECOND, 5 * SECOND})
  void aReadingThatWaitedOutAPauseDoesNotOutvoteTheWallClock(long ageNs) {
    GatewayClock woken =
        world.start("south.log", env -> new Reader(new GatewayClock(env))).agent().clock;
    woken.onReading(startNs - ageNs, ageNs, true);
    assertThat(woken.readingNs()).isEqualTo(startNs);
  }

  @Test
  void aStepOfTheWallClockDuringAPauseIsNoDrift() {
    world.node("north.log").pauseFor(10 * SECOND);
    world.node("north.log").jumpWallClock(1000);
    world.runFor(11 * SECOND);
    assertThat(clock.timeNs() - startNs).isBetween(10_999 * MS, 11_001 * MS);
  }

  @Test
  void aReadingThatWaitedOutAPauseDoesNotMakeAFastWallClockTrusted() {
    GatewayClock fast =
        world.start("south.log", env -> new Reader(new GatewayClock(env))).agent().clock;
    world.node("south.log").jumpWallClock(1000);
    world.runFor(SECOND);
    fast.onReading(clock.timeNs(), 0, true);
    world.runFor(2 * SECOND);
    fast.onReading(clock.timeNs(), 2 * SECOND, true);
    assertThat(fast.timeNs() - clock.timeNs()).isBetween(-MS, MS);
  }

  @Test
  void afterASuspensionItDoesNotStaySlowByTheWayOfTheTimeThatBoreItOut() {
    world.node("north.log").jumpWallClock(1500);
    world.runFor(20 * MS);
    clock.onReached(startNs + (1520 - 7) * MS);
    world.runFor(SECOND);
    assertThat(clock.timeNs() - startNs).isBetween(2519 * MS, 2521 * MS);
  }

  @Test
  void messagesThatAreOnlyDelayedTakeNoLeadBack() {
    Rig rig = Rig.scripted("A");
    rig.world.node(Rig.VENUE).jumpWallClock(600);
    rig.world.runFor(3 * SECOND);
    for (Site site : Site.values()) {
      rig.world.network().slowOneWay(Rig.VENUE, site.label() + ".log", 300 * MS);
    }
    for (int step = 0; step < 40; step++) {
      rig.world.runFor(100 * MS);
      assertThat(rig.status(Site.NORTH).timeNs() - rig.timeNs()).isGreaterThan(550 * MS);
    }
  }
}
