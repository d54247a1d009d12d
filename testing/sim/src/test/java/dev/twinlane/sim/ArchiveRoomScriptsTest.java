package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.fakes.World.SECOND_NS;
import static dev.twinlane.sim.Script.NORTH_LOG;
import static dev.twinlane.sim.Script.NORTH_WORKER;
import static dev.twinlane.sim.Script.SOUTH_LOG;
import static dev.twinlane.sim.Script.SOUTH_WORKER;
import static dev.twinlane.sim.SmallDisks.DISK_BYTES;
import static dev.twinlane.sim.SmallDisks.LOGS;
import static dev.twinlane.sim.SmallDisks.fillArchives;
import static dev.twinlane.sim.SmallDisks.onSmallDisks;
import static dev.twinlane.sim.SmallDisks.ordersIn;
import static dev.twinlane.sim.SmallDisks.shrinkDisks;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.admin.health.WitnessRoom;
import dev.twinlane.fakes.FakeDisk;
import dev.twinlane.fakes.FakeVolume;
import dev.twinlane.fakes.KnownBug;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.node.admin.StatusMessage;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Trading lasts for as long as the archives have room, and what is in them counts. */
class ArchiveRoomScriptsTest {

  @Seeds
  void survivorTradesOnWhileItsArchiveAndTheWitnessHaveRoom(long seed) {
    Script script = onSmallDisks(setting(seed));
    script.powerOff(60_000, NORTH_LOG, NORTH_WORKER);
    script.runMs(20_000);

    assertThat(ordersIn(script, 2000)).as("orders 20 s after North died").isGreaterThan(100);
  }

  @Seeds
  void siteThatReturnsGetsAllOfItsLogFromTheOtherSitesArchive(long seed) {
    Script script = onSmallDisks(setting(seed));
    long lastHeld = script.lane(NORTH_LOG).member().lastPosition();
    script.node(NORTH_LOG).pauseFor(15 * SECOND_NS);
    script.runMs(14_000);
    assertThat(script.lane(SOUTH_LOG).member().firstPosition()).isGreaterThan(lastHeld + 1000);
    script.finish();

    assertThat(script.node(NORTH_LOG).notes()).noneMatch(note -> note.contains("starting again"));
  }

  @Seeds
  void witnessKeepsWhatTheSurvivorArchivesAlone(long seed) {
    Script script = onSmallDisks(setting(seed));
    long lastHeld = script.lane(NORTH_LOG).member().lastPosition();
    script.powerOff(18_000, NORTH_LOG, NORTH_WORKER);
    script.runMs(12_000);
    script.node(SOUTH_LOG).crash();
    script.runMs(4000);

    var witness =
        (StatusMessage.WitnessStatus) script.ask(Names.WITNESS, new StatusMessage.GetStatus(false));
    assertThat(script.lane(SOUTH_LOG).member().firstPosition()).isGreaterThan(lastHeld + 1000);
    assertThat(witness.lanes().get(0).firstPosition()).isLessThan(lastHeld + 1000);
  }

  @ParameterizedTest
  @CsvSource({"wiped, false", "wiped, true", "rotten, false", "rotten, true", "away, false"})
  void siteThatReturnsGetsFromTheWitnessWhatTheSurvivorsArchiveCannotGive(
      String harm, boolean rebooted) throws IOException {
    Script script = onSmallDisks(setting(1));
    long lastHeld = script.lane(NORTH_LOG).member().lastPosition();
    if (rebooted) {
      script.powerOff(18_000, NORTH_LOG, NORTH_WORKER);
    } else {
      script.node(NORTH_LOG).pauseFor(18 * SECOND_NS);
    }
    script.runMs(12_000);
    assertThat(script.lane(SOUTH_LOG).member().firstPosition()).isGreaterThan(lastHeld + 1000);
    FakeDisk archive = script.firstLane(SOUTH_LOG).archive();
    switch (harm) {
      case "wiped" -> archive.deleteAll("lane0-");
      case "rotten" ->
          segmentsInSouthsArchive(script).stream()
              .filter(name -> Long.parseLong(name.split("-at|-to", -1)[1]) > lastHeld + 200)
              .forEach(name -> archive.flipBit(name, 5000, 0));
      default -> script.node(SOUTH_LOG).takeArchiveAway(true);
    }
    script.runMs(6_000);
    script.finish();
    script.runMs(3000);

    assertThat(script.node(NORTH_LOG).notes()).noneMatch(note -> note.contains("starting again"));
    SecondCopyScriptsTest.assertWhole(script, NORTH_LOG);
  }

  @Test
  void siteThatReturnsTakesASummaryIfTheWitnessHasLostThatLogToo() {
    Script script = onSmallDisks(setting(1));
    script.node(NORTH_LOG).pauseFor(18 * SECOND_NS);
    script.runMs(12_000);
    script.firstLane(SOUTH_LOG).archive().deleteAll("lane0-");
    script.runMs(3000);
    script.powerOff(100, Names.WITNESS);
    script.node(Names.WITNESS).data().wipe();
    script.runMs(3000);

    script.finish();
  }

  @Test
  void fullArchiveGivesUpNothingThatTheAbsentSiteLacks() {
    Script script = onSmallDisks(setting(1));
    FakeVolume archive = script.node(SOUTH_LOG).archive();
    archive.setCapacityBytes(archive.usedBytes() + DISK_BYTES);
    script.node(NORTH_LOG).pauseFor(25 * SECOND_NS);
    script.runMs(24_000);
    archive.setCapacityBytes(1L << 30);
    script.finish();

    assertThat(script.node(NORTH_LOG).notes()).noneMatch(note -> note.contains("starting again"));
  }

  /** It copies South's snapshots, so that it need not count on South's log. */
  @Test
  void siteWhoseArchiveIsFullCatchesUpWithMoreLogThanItsDiskHolds() {
    Script script = onSmallDisks(setting(1));
    script.node(SOUTH_LOG).data().setCapacityBytes(1L << 30);
    script.node(NORTH_LOG).data().setCapacityBytes(2 * DISK_BYTES);
    SmallDisks.fill(script.node(NORTH_LOG).archive());
    script.runMs(1000);
    script.node(NORTH_LOG).pauseFor(15 * SECOND_NS);
    script.runMs(15_000 + 20_000);

    assertNorthIsLevel(script);
  }

  /** Its backlog takes the room for copies before it has seen that its archive is full. */
  @Test
  void siteWithNoRoomForCopiesKeepsItsLogWhileTheOtherTrades() {
    Script script = onSmallDisks(setting(1));
    script.node(SOUTH_LOG).data().setCapacityBytes(1L << 30);
    SmallDisks.fill(script.node(NORTH_LOG).archive());
    script.node(NORTH_LOG).pauseFor(15 * SECOND_NS);
    // Or its worker would read from South meanwhile, and need none of the backlog.
    script.network.cut(Script.NORTH_WORKER, SOUTH_LOG);
    script.runMs(15_000 + 8000);
    assertThat(script.lane(NORTH_LOG).retention().unrestorable()).isEmpty();
    assertThat(ordersIn(script, 2000)).isGreaterThan(100);

    script.node(NORTH_LOG).archive().setCapacityBytes(1L << 30);
    script.runMs(15_000);
    assertNorthIsLevel(script);
  }

  @Test
  @ExpectedToFail(
      value = "SE14: a site with no room for its backlog or for copies waits for an operator",
      withExceptions = KnownBug.class)
  void siteWithNoRoomForCopiesCatchesUpByItself() {
    Script script = onSmallDisks(setting(1));
    script.node(SOUTH_LOG).data().setCapacityBytes(1L << 30);
    SmallDisks.fill(script.node(NORTH_LOG).archive());
    script.node(NORTH_LOG).pauseFor(15 * SECOND_NS);
    // Or its worker would read from South meanwhile, and need none of the backlog.
    script.network.cut(Script.NORTH_WORKER, SOUTH_LOG);
    script.runMs(15_000 + 20_000);

    assertThat(ordersIn(script, 2000)).isGreaterThan(100);
    assertThat(script.lane(NORTH_LOG).retention().unrestorable()).isEmpty();
    KnownBug.shows("North's last position", () -> assertNorthIsLevel(script));
  }

  @Test
  @ExpectedToFail(
      value = "S11: ticks pause once one site's disks are full of log that a strategy needs",
      withExceptions = KnownBug.class)
  void oneFullSiteDoesNotStopTheOther() {
    Setting setting = setting(1);
    setting.snapshotIntervalMs = Integer.MAX_VALUE;
    Script script = new Script(setting);
    script.node(NORTH_LOG).data().setCapacityBytes(DISK_BYTES);
    SmallDisks.fill(script.node(NORTH_LOG).archive());
    script.runMs(15_000);
    int whileFull = ordersIn(script, 2000);

    script.node(NORTH_LOG).archive().setCapacityBytes(1L << 30);
    script.runMs(5000);
    assertThat(ordersIn(script, 2000)).as("orders once there is room").isGreaterThan(100);
    KnownBug.shows(
        "orders while North is full",
        () -> assertThat(whileFull).as("orders while North is full").isGreaterThan(100));
  }

  private static void assertNorthIsLevel(Script script) {
    assertThat(script.lane(NORTH_LOG).member().lastPosition())
        .as("North's last position")
        .isGreaterThan(script.lane(SOUTH_LOG).member().lastPosition() - 1000);
  }

  @Seeds
  void oneStuckReplicaCostsNoMoreThanADeadWorker(long seed) {
    Script script = onSmallDisks(setting(seed));
    LOGS.stream()
        .map(log -> script.node(log).archive())
        .forEach(archive -> archive.setCapacityBytes(archive.usedBytes() + (2 << 20)));
    LOGS.forEach(log -> SmallDisks.addRoomForCopies(script, log));
    script.stage.checks.replicas().slow(Site.NORTH, 1, 100 * MILLISECOND_NS);
    script.runMs(25_000);

    assertThat(ordersIn(script, 2000)).as("orders of all four strategies").isGreaterThan(100);
  }

  @Seeds
  void segmentThatFailedToExpireStillCounts(long seed) {
    Setting setting = setting(seed);
    setting.snapshotIntervalMs = Integer.MAX_VALUE;
    Script script = new Script(setting);
    shrinkDisks(script);
    script.powerOff(60_000, SOUTH_WORKER);
    script.runMs(8000);
    FakeVolume archive = script.node(SOUTH_LOG).archive();
    List<String> before = segmentsInSouthsArchive(script);
    assertThat(before).anyMatch(name -> name.startsWith("lane0-at1-to"));

    script.node(SOUTH_LOG).data().setCapacityBytes(1L << 30);
    script.runMs(300);
    archive.setCapacityBytes(1L << 30);
    archive.setForeignBytes(1L << 30);
    script.runMs(700);
    archive.setForeignBytes(0);
    script.runMs(3000);

    assertThat(segmentsInSouthsArchive(script)).containsAll(before);
    assertThat(script.lane(SOUTH_LOG).retention().unrestorable()).isEmpty();
  }

  @Test
  void laneWhoseTicksPauseForMinutesStopsNoLogNode() {
    Setting setting = setting(7);
    setting.workers = 2;
    setting.marketNs = 150 * SECOND_NS;
    setting.snapshotIntervalMs = Integer.MAX_VALUE;
    Script script = new Script(setting);
    shrinkDisks(script);
    fillArchives(script);
    List<FakeVolume> disks =
        List.of(script.node(NORTH_WORKER).data(), script.node(SOUTH_WORKER).data());
    disks.forEach(disk -> disk.setCapacityBytes(disk.usedBytes() + 1));
    script.runMs(120_000);
    disks.forEach(disk -> disk.setCapacityBytes(1L << 30));
    script.powerOff(100, NORTH_WORKER, SOUTH_WORKER);

    script.finish();
    assertThat(script.count("stopped by its disk")).isZero();
  }

  @Test
  void forecastForASiteThatIsDownUsesTheSmallestRoom() {
    Script script = onSmallDisks(setting(1));
    script.node(SOUTH_LOG).archive().setCapacityBytes(4 << 20);
    script.runMs(3000);

    WitnessRoom room = script.health().witness();
    assertThat(room.limitedBy()).isEqualTo(SOUTH_LOG);
    assertThat(room.lastsSeconds()).isBetween(10L, 120L);
  }

  private static List<String> segmentsInSouthsArchive(Script script) {
    return script.firstLane(SOUTH_LOG).archive().sizes().keySet().stream()
        .filter(name -> name.contains(".archive"))
        .toList();
  }

  private static Setting setting(long seed) {
    Setting setting = Setting.northTrades(seed);
    setting.marketNs = 40 * SECOND_NS;
    return setting;
  }
}
