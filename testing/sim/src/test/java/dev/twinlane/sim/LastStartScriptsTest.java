package dev.twinlane.sim;

import static dev.twinlane.fakes.World.SECOND_NS;
import static dev.twinlane.sim.Script.NORTH_LOG;
import static dev.twinlane.sim.Script.NORTH_WORKER;
import static dev.twinlane.sim.Script.SOUTH_LOG;
import static dev.twinlane.sim.Script.SOUTH_WORKER;
import static dev.twinlane.sim.SmallDisks.LOGS;
import static dev.twinlane.sim.SmallDisks.fillArchives;
import static dev.twinlane.sim.SmallDisks.shrinkDisks;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.admin.health.Alert;
import dev.twinlane.admin.health.AlertKind;
import dev.twinlane.wire.Draft;
import dev.twinlane.wire.Entry;
import java.util.List;

/** Log that is the only way to rebuild a strategy outlasts any lack of room. */
class LastStartScriptsTest {

  /** Long enough for the log to fill such a disk twice over. */
  private static final long OUTAGE_MS = 20_000;

  @Seeds
  void strategiesWithNoReplicaOutlastFullArchives(long seed) {
    Script script = onSmallDisks(seed, 40);
    fillArchives(script);
    script.powerOff(OUTAGE_MS, NORTH_WORKER, SOUTH_WORKER);
    script.runMs(OUTAGE_MS - 1000);
    List<Alert> alerts = irreplaceable(script);

    finish(script);
    assertThat(alerts).hasSize(2).allMatch(alert -> alert.text().contains(name(script, 0)));
  }

  @Seeds
  void archiveThatFillsLaterKeepsWhatItHasTaken(long seed) {
    Script script = onSmallDisks(seed, 50);
    script.powerOff(OUTAGE_MS + 10_000, NORTH_WORKER, SOUTH_WORKER);
    script.runMs(10_000);
    assertThat(script.lane(SOUTH_LOG))
        .matches(
            lane -> lane.retention().holders().get(0).position() < lane.member().firstPosition());
    // They shrink by steps, since nothing expires unless the audit trail has a little room.
    for (int second = 0; second < OUTAGE_MS / 1000 - 3; second++) {
      LOGS.stream()
          .map(log -> script.node(log).archive())
          .forEach(archive -> archive.setCapacityBytes(archive.usedBytes() * 11 / 10));
      script.runMs(1000);
    }
    script.powerOff(100, NORTH_LOG, SOUTH_LOG);

    finish(script);
  }

  /** Each replica has a hash for every checkpoint of the outage, which is more than would fit. */
  @Seeds
  void hashesOfALongReplayLeaveRoomForTheSnapshots(long seed) {
    Setting setting = setting(seed, 80);
    setting.quiet = 16;
    setting.ticksPerSecond = 30;
    Script script = SmallDisks.onSmallDisks(setting);
    fillArchives(script);
    script.powerOff(3 * OUTAGE_MS, NORTH_WORKER, SOUTH_WORKER);
    script.runMs(3 * OUTAGE_MS - 1000);
    assertThat(irreplaceable(script)).isNotEmpty();

    finish(script);
  }

  @Seeds
  void laneWhoseTicksPauseForMinutesGoesOnWhenItsWorkersReturn(long seed) {
    Setting setting = setting(seed, 150);
    // A worker that has two snapshots could write the next over one of them.
    setting.snapshotIntervalMs = Integer.MAX_VALUE;
    Script script = new Script(setting);
    shrinkDisks(script);
    fillArchives(script);
    List<String> workers = List.of(NORTH_WORKER, SOUTH_WORKER);
    workers.stream()
        .map(worker -> script.node(worker).data())
        .forEach(disk -> disk.setCapacityBytes(disk.usedBytes() + 1));
    script.runMs(120_000);
    assertThat(irreplaceable(script)).isNotEmpty();
    workers.forEach(worker -> script.node(worker).data().setCapacityBytes(1L << 30));
    script.powerOff(100, NORTH_WORKER, SOUTH_WORKER);

    finish(script);
  }

  @Seeds
  void ticksPauseForTheSiteWithTheSmallerDisk(long seed) {
    Script script = onSmallDisks(seed, 70);
    SmallDisks.addRoomForCopies(script, NORTH_LOG);
    script.node(SOUTH_LOG).data().setCapacityBytes(1L << 30);
    fillArchives(script);
    script.powerOff(2 * OUTAGE_MS, NORTH_WORKER, SOUTH_WORKER);
    script.runMs(2 * OUTAGE_MS - 3000);
    long ticks = script.lane(SOUTH_LOG).ticks();
    script.runMs(2000);

    assertThat(script.lane(SOUTH_LOG).ticks()).isEqualTo(ticks);
    assertThat(script.lane(NORTH_LOG).ticks()).isEqualTo(ticks);
    assertThat(script.lane(NORTH_LOG).retention().unrestorable()).isEmpty();
    finish(script);
  }

  @Seeds
  void retiringAStrategyThatNobodyRunsLetsTheOthersTrade(long seed) {
    Script script = onSmallDisks(seed, 45);
    script.command(new Entry.Move(0, 2));
    script.runUntil(() -> script.count("entry Moved") == 1);
    fillArchives(script);
    script.powerOff(OUTAGE_MS + 15_000, "north.worker2", "south.worker2");
    script.runMs(OUTAGE_MS + 5000);
    assertThat(irreplaceable(script))
        .isNotEmpty()
        .allMatch(alert -> alert.text().contains(name(script, 0)))
        .noneMatch(alert -> alert.text().contains(name(script, 1)));

    script.command(script.change(Draft::retire));
    script.runMs(5000);
    long retiredNs = script.nowNs();
    script.runUntil(() -> !script.tap.sentSince(retiredNs).isEmpty());
    assertThat(irreplaceable(script)).isEmpty();

    script.runUntil(() -> script.count("entry Abandon") > 0 && script.node("north.worker2").up());
    script.runMs(3000);
    assertThat(script.worker("north.worker2").loading()).isZero();
    assertThat(script.health().alerts())
        .extracting(Alert::name)
        .doesNotContain(AlertKind.LOG_HELD, AlertKind.SITE_CANNOT_BE_LOST);
  }

  private static Setting setting(long seed, long marketSeconds) {
    Setting setting = Setting.northTrades(seed);
    setting.workers = 2;
    setting.marketNs = marketSeconds * SECOND_NS;
    return setting;
  }

  private static Script onSmallDisks(long seed, long marketSeconds) {
    return SmallDisks.onSmallDisks(setting(seed, marketSeconds));
  }

  /** The log nodes get no more room than they had. */
  private static void finish(Script script) {
    script.finish();
    assertThat(irreplaceable(script)).isEmpty();
    assertThat(script.count("stopped by its disk")).isZero();
  }

  private static String name(Script script, int strategy) {
    return script.stage.plan.deployments().get(strategy).name();
  }

  private static List<Alert> irreplaceable(Script script) {
    return script.health().alerts().stream()
        .filter(alert -> alert.name() == AlertKind.LOG_IRREPLACEABLE)
        .toList();
  }
}
