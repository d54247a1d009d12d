package dev.twinlane.gateway;

import static dev.twinlane.gateway.Rig.MS;
import static dev.twinlane.gateway.Rig.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.KnownBug;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Order;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** South holds the login, and its monotonic clock stands still while its machine is suspended. */
class SuspensionTest {
  private final Rig rig = Rig.scripted("A");

  @ParameterizedTest
  @EnumSource(Site.class)
  void anOrderThatWaitedForASuspendedHolderIsNotWrittenLate(Site emitter) {
    rig.grant(0, emitter);
    rig.world.runFor(SECOND);
    rig.node(Site.SOUTH).suspendFor(300 * MS);
    rig.lane.save(0, Order.Kind.NEW, 0, 100, rig.timeNs(), 100 * MS);
    rig.world.runFor(SECOND);
    assertThat(rig.session("A").heard("D")).isEmpty();
  }

  @Test
  void aHolderThatHearsNobodyOnWakingWritesNoOldOrder() {
    requireNotWrittenAfterADeafWaking(0);
  }

  @Test
  void norDoesOneWhoseWallClockStoodStillToo() {
    requireNotWrittenAfterADeafWaking(-300);
  }

  private void requireNotWrittenAfterADeafWaking(long wallClockMs) {
    wakeDeaf(wallClockMs, 30 * MS);
    assertThat(rig.session("A").heard("D")).isEmpty();
  }

  private void wakeDeaf(long wallClockMs, long stillReachedNs) {
    rig.grant(0, Site.NORTH);
    rig.world.runFor(SECOND);
    rig.node(Site.SOUTH).suspendFor(300 * MS);
    rig.node(Site.SOUTH).jumpWallClock(wallClockMs);
    rig.lane.save(0, Order.Kind.NEW, 0, 100, rig.timeNs(), 250 * MS);
    rig.world.runFor(stillReachedNs);
    for (String peer : List.of("north.log", Names.WITNESS, Rig.VENUE)) {
      rig.world.network().hiccup(peer, "south.log", 600 * MS);
    }
    rig.world.runFor(2 * SECOND);
  }

  @Test
  void aWallClockThatJumpsCostsNoOrder() {
    requireSentAfterAJump(200 * MS);
  }

  @Test
  void aWallClockThatJumpsCostsNoOrderWithATightLimit() {
    requireSentAfterAJump(50 * MS);
  }

  private void requireSentAfterAJump(long maxAgeNs) {
    rig.world.runFor(SECOND);
    rig.node(Site.SOUTH).jumpWallClock(86_400_000);
    rig.lane.save(0, Order.Kind.NEW, 0, 100, rig.timeNs(), maxAgeNs);
    rig.world.runFor(SECOND);
    assertThat(rig.session("A").heard("D")).hasSize(1);
  }

  @Test
  void suspensionsDoNotUseUpHowFarTheVenueIsBelieved() {
    rig.market().quoteRatio = 1;
    rig.node(Site.NORTH).crash();
    for (int i = 0; i < 4; i++) {
      rig.world.runFor(2 * SECOND);
      rig.node(Site.SOUTH).suspendFor(600 * MS);
    }
    rig.node(Site.SOUTH).jumpWallClock(-86_400_000);
    rig.world.runFor(3 * SECOND);
    assertThat(rig.timeNs() - rig.status(Site.SOUTH).timeNs()).isLessThan(50 * MS);
  }

  @Test
  void aLoneHolderAsksAQuietVenueForTheTime() {
    rig.node(Site.NORTH).crash();
    rig.world.runFor(3 * SECOND);
    rig.node(Site.SOUTH).suspendFor(300 * MS);
    rig.lane.save(0, Order.Kind.NEW, 0, 100, rig.timeNs(), 250 * MS);
    rig.world.network().hiccup(Rig.VENUE, "south.log", 500 * MS);
    rig.world.runFor(2 * SECOND);
    assertThat(rig.session("A").heard("D")).isEmpty();
  }

  @Test
  void aJumpCostsALoneHolderNoOrder() {
    rig.node(Site.NORTH).crash();
    rig.world.runFor(2 * SECOND);
    requireSentAfterAJump(200 * MS);
  }

  @Test
  @ExpectedToFail(
      value = "K106: nothing shows a suspension if both clocks stand, and no later time arrives",
      withExceptions = KnownBug.class)
  void norDoesOneThatWasCutOffJustAsItWasSuspended() {
    wakeDeaf(-300, 6 * MS);
    KnownBug.costs("old orders", rig.session("A").heard("D").size(), 1);
  }
}
