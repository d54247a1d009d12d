package dev.twinlane.sim;

import static dev.twinlane.fakes.World.SECOND_NS;
import static dev.twinlane.sim.Script.NORTH_LOG;
import static dev.twinlane.sim.Script.NORTH_WORKER;
import static dev.twinlane.sim.Script.SOUTH_LOG;
import static dev.twinlane.sim.Script.SOUTH_WORKER;
import static dev.twinlane.sim.SmallDisks.DISK_BYTES;
import static dev.twinlane.sim.SmallDisks.onSmallDisks;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.admin.health.Alert;
import dev.twinlane.admin.health.AlertKind;
import dev.twinlane.engine.sandbox.StrategyCode;
import dev.twinlane.io.Site;
import dev.twinlane.node.admin.DeployMessage;
import dev.twinlane.node.admin.StatusMessage;
import dev.twinlane.wire.Entry;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** No absent or stuck replica fills a disk, and the status knows what each site could restore. */
class RetentionScriptsTest {
  private static final int ALL = Setting.KINDS.size();

  /** Long enough for the log to fill such a disk twice over. */
  private static final long OUTAGE_MS = 16_000;

  @Seeds
  void deadWorkerFillsNoDiskAndItsTwinIsStillComparedAfterwards(long seed) {
    Script script = onSmallDisks(setting(seed));
    script.powerOff(OUTAGE_MS, SOUTH_WORKER);
    script.stage.checks.replicas().plant("north.worker1/0", 0, () -> {});
    outlast(script);

    assertThat(alerts(script, AlertKind.LOG_HELD))
        .singleElement()
        .matches(alert -> alert.subject().equals(SOUTH_WORKER))
        .matches(alert -> alert.text().matches(".*runs no replica.*have room for \\d+ .*"));
    script.finish();
    assertThat(script.count("spoiled replica cured")).isOne();
    assertThat(script.count("entry TrustAlone")).isZero();
    assertThat(alerts(script, AlertKind.LOG_HELD)).noneMatch(a -> a.text().contains("no replica"));
  }

  @Seeds
  void bothTwinsReturnThroughAnArchiveThatWouldHaveExpired(long seed) {
    Setting setting = setting(seed);
    setting.archiveRetentionMs = 500;
    Script script = onSmallDisks(setting);
    script.powerOff(OUTAGE_MS, NORTH_WORKER, SOUTH_WORKER);
    script.runMs(OUTAGE_MS - 1000);
    assertThat(script.lane(SOUTH_LOG))
        .matches(
            lane -> lane.retention().holders().get(0).position() < lane.member().firstPosition());

    script.finish();
  }

  /** North goes on alone, so its newer snapshots are not trusted, and it restarts from those. */
  @Seeds
  void workersThatRestartDisownNoTrustedSnapshotBeforeTheyHaveReadIt(long seed) {
    Setting setting = setting(seed);
    setting.archiveRetentionMs = 500;
    setting.snapshotBytesPerSecond = 1 << 20;
    Script script = onSmallDisks(setting);
    script.runMs(6000);
    script.powerOff(4000, SOUTH_WORKER);
    script.runMs(3000);
    script.powerOff(500, NORTH_WORKER);

    for (long endNs = script.nowNs() + 5 * SECOND_NS; script.nowNs() < endNs; ) {
      assertThat(alerts(script, AlertKind.LOG_HELD))
          .noneMatch(alert -> alert.text().contains("no time is left"));
    }
    script.finish();
  }

  @Seeds
  void suspendedStrategyFillsNoDiskAndIsRebuiltWithoutItsDeadWorker(long seed) {
    Script script = onSmallDisks(setting(seed));
    script.powerOff(OUTAGE_MS + 6000, SOUTH_WORKER);
    script.command(new Entry.Rebuild(0));
    outlast(script);
    assertThat(alerts(script, AlertKind.STRATEGY_SUSPENDED)).hasSize(1);

    drainWithout(script, SOUTH_WORKER);
    script.finish();
  }

  @Seeds
  void survivorIsTrustedAloneBeforeAFullArchiveDropsWhatItsTwinNeeds(long seed) {
    Script script = onSmallDisks(setting(seed));
    List.of(NORTH_LOG, SOUTH_LOG)
        .forEach(log -> script.node(log).archive().setCapacityBytes(DISK_BYTES));
    SmallDisks.LOGS.forEach(log -> SmallDisks.addRoomForCopies(script, log));
    script.powerOff(OUTAGE_MS, SOUTH_WORKER);
    outlast(script);
    assertThat(alerts(script, AlertKind.LOG_HELD))
        .anyMatch(alert -> alert.text().contains("no time is left"));
    script.powerOff(100, NORTH_WORKER);

    script.finish();
    assertThat(script.count("entry TrustAlone")).isPositive();
  }

  @Seeds
  void replicasRebuiltWithoutADeadWorkerExposeTheSurvivorsDivergence(long seed) {
    Script script = new Script(setting(seed));
    script.runUntil(() -> script.count("log trimmed") > 0);
    script.powerOff(OUTAGE_MS, SOUTH_WORKER);
    script.stage.checks.replicas().plant("north.worker1/0", 0, () -> {});
    script.runMs(2000);

    drainWithout(script, SOUTH_WORKER);
    assertThat(script.count("divergence detected")).isPositive();
    script.finish();
  }

  @Seeds
  void strategiesWithNoTrustedSnapshotLeaveTwoDeadWorkers(long seed) {
    Setting setting = setting(seed);
    setting.snapshotIntervalMs = Integer.MAX_VALUE;
    Script script = new Script(setting);
    script.powerOff(OUTAGE_MS, NORTH_WORKER, SOUTH_WORKER);

    drainWithout(script, NORTH_WORKER);
    script.finish();
  }

  @Test
  void laneWithNoStrategyIsTrimmed() {
    Setting setting = setting(1);
    setting.leaders = IntStream.rangeClosed(0, ALL).mapToObj(lane -> Site.SOUTH).toList();
    Script script = new Script(setting);
    script.runMs(OUTAGE_MS);

    var lane =
        (StatusMessage.LaneStatus)
            script.ask(SOUTH_LOG + "/" + ALL, new StatusMessage.GetStatus(false));
    assertThat(lane.strategies()).isEmpty();
    assertThat(lane.member().firstPosition()).isGreaterThan(1);
  }

  @Seeds
  void siteCannotBeLostUntilTheOtherHasEveryFileThatASnapshotNeeds(long seed) {
    Setting setting = setting(seed);
    setting.snapshotIntervalMs = Integer.MAX_VALUE;
    setting.snapshotBytesPerSecond = 256 << 10;
    Script script = new Script(setting);
    byte[] data = new byte[1 << 20];
    new Random(seed).nextBytes(data);
    script.submit(
        script.change(draft -> draft.data.put(Juggler.NOISE, StrategyCode.hash(data))),
        new Operator.Files(List.of(), List.of(data)));
    script.runMs(6000);
    script.command(script.change(draft -> draft.data.clear()));
    script.runMs(1000);

    replaceMachine(script, NORTH_LOG);
    script.runMs(1500);
    assertThat(script.lane(NORTH_LOG).strategies())
        .isNotEmpty()
        .allMatch(one -> one.trading() && one.standbyReady());
    assertThat(script.health()).matches(health -> !health.ready());
    assertThat(alerts(script, AlertKind.FILE_MISSING))
        .extracting(Alert::subject)
        .containsExactly(NORTH_LOG);
    assertThat(alerts(script, AlertKind.SITE_CANNOT_BE_LOST))
        .extracting(Alert::subject)
        .containsExactly("south");

    awaitLeaveToLose(script, Site.SOUTH);
    replaceMachine(script, SOUTH_LOG);
    script.powerOff(100, NORTH_WORKER, SOUTH_WORKER);
    script.finish();
  }

  @Seeds
  void siteThatWasGoneCarriesEverythingOnceTheStatusSaysSo(long seed) {
    Setting setting = setting(seed);
    setting.snapshotIntervalMs = Integer.MAX_VALUE;
    setting.archiveRetentionMs = 200;
    Script script = new Script(setting);
    script.powerOff(5000, SOUTH_LOG, SOUTH_WORKER);
    script.command(new Entry.SiteGone(Site.SOUTH));
    for (int round = 0; round < 2; round++) {
      script.runMs(1200);
      script.command(new Entry.TakeSnapshots(Site.NORTH, 0));
    }

    awaitLeaveToLose(script, Site.NORTH);
    replaceMachine(script, NORTH_WORKER);
    script.finish();
  }

  @Test
  void fullArchiveRefusesAJarAndStopsNoNode() {
    Script script = new Script(Setting.northTrades(1));
    script.node(NORTH_LOG).archive().setCapacityBytes(1);

    assertThat(script.ask(NORTH_LOG + "/0", new DeployMessage.PutJar(new byte[10_000])))
        .asString()
        .contains("the jar cannot be stored");
    script.finish();
    assertThat(script.count("stopped by its disk")).isZero();
  }

  @Test
  void siteCannotBeLostWhileADeadTwinsLeaseStillRuns() {
    Script script = new Script(Setting.northTrades(1));
    script.powerOff(1000, SOUTH_WORKER);

    assertThat(alerts(script, AlertKind.SITE_CANNOT_BE_LOST))
        .extracting(Alert::subject)
        .contains("north");
  }

  @Test
  void workerWithOneRecentSnapshotIsNotSaidToHoldTheLog() {
    Setting setting = setting(1);
    setting.snapshotIntervalMs = Integer.MAX_VALUE;
    Script script = new Script(setting);
    for (int round = 0; round < 2; round++) {
      script.runMs(1200);
      List.of(Site.values()).forEach(site -> script.command(new Entry.TakeSnapshots(site, 0)));
    }
    script.runUntil(() -> script.count("log trimmed") > 0);
    script.command(new Entry.Move(0, 2));
    script.runUntil(() -> script.count("entry Moved") == 1);

    assertThat(alerts(script, AlertKind.LOG_HELD)).isEmpty();
  }

  @Seeds
  void rebuildFindsItsLogThoughBothDisksAreFull(long seed) {
    Script script = onSmallDisks(setting(seed));
    script.powerOff(3000, NORTH_WORKER, SOUTH_WORKER);
    script.command(new Entry.Rebuild(0));
    for (String log : List.of(NORTH_LOG, SOUTH_LOG)) {
      script.node(log).archive().setCapacityBytes(script.node(log).archive().usedBytes());
      script.node(log).data().setForeignBytes(DISK_BYTES);
    }
    script.runMs(3500);
    List.of(NORTH_LOG, SOUTH_LOG).forEach(log -> script.node(log).data().setForeignBytes(0));

    script.finish();
  }

  @Seeds
  void healthyStrategyKeepsItsLogWhileNoDiskHasRoom(long seed) {
    Script script = withFullArchivesAndNoSnapshotDue(seed);
    List.of(NORTH_WORKER, SOUTH_WORKER).stream()
        .map(worker -> script.node(worker).data())
        .forEach(disk -> disk.setCapacityBytes(disk.usedBytes() + 1));
    script.runMs(OUTAGE_MS + 14_000);
    List<Alert> full = alerts(script, AlertKind.DISK_FULL);
    script.powerOff(100, NORTH_WORKER, SOUTH_WORKER, NORTH_LOG);
    script.runMs(2000);
    List.of(NORTH_WORKER, SOUTH_WORKER, NORTH_LOG, SOUTH_LOG)
        .forEach(node -> script.node(node).data().setCapacityBytes(1L << 30));

    script.finish();
    assertThat(full).isNotEmpty();
    assertThat(script.count("stopped by its disk")).isZero();
  }

  @Seeds
  void snapshotsAreTakenEarlyWhenTheLogHasNoRoom(long seed) {
    Script script = withFullArchivesAndNoSnapshotDue(seed);
    outlast(script);
    script.powerOff(100, NORTH_WORKER, SOUTH_WORKER);

    script.finish();
  }

  private static Script withFullArchivesAndNoSnapshotDue(long seed) {
    Setting setting = setting(seed);
    setting.snapshotIntervalMs = Integer.MAX_VALUE;
    setting.marketNs = 45 * SECOND_NS;
    Script script = new Script(setting);
    for (String log : List.of(NORTH_LOG, SOUTH_LOG)) {
      script.node(log).archive().setCapacityBytes(script.node(log).archive().usedBytes() + 1);
      script.node(log).data().setCapacityBytes(DISK_BYTES);
    }
    return script;
  }

  private static Setting setting(long seed) {
    Setting setting = Setting.northTrades(seed);
    setting.workers = 2;
    setting.marketNs = 28 * SECOND_NS;
    return setting;
  }

  /** Requires that the log takes in more than its disks hold, and that neither runs low. */
  private static void outlast(Script script) {
    long bytes = script.lane(SOUTH_LOG).bytes();
    for (long second = 1; second < OUTAGE_MS / 1000; second++) {
      script.runMs(950);
      assertThat(alerts(script, AlertKind.DISK_LOW)).isEmpty();
    }
    assertThat(script.lane(SOUTH_LOG).bytes() - bytes).isGreaterThan(DISK_BYTES);
    assertThat(script.count("stopped by its disk")).isZero();
  }

  private static void drainWithout(Script script, String dead) {
    IntStream.range(0, ALL).forEach(strategy -> script.command(new Entry.Move(strategy, 2)));
    script.runUntil(() -> script.count("entry Moved") == ALL);
    script.runMs(500);
    assertThat(script.health().ready()).isTrue();
    assertThat(script.node(dead).up()).isFalse();
  }

  private static void awaitLeaveToLose(Script script, Site site) {
    long endNs = script.nowNs() + Script.PATIENCE_NS;
    while (alerts(script, AlertKind.SITE_CANNOT_BE_LOST).stream()
        .anyMatch(alert -> alert.subject().equals(site.label()))) {
      assertThat(script.nowNs()).isLessThan(endNs);
    }
  }

  private static void replaceMachine(Script script, String node) {
    script.node(node).crash();
    script.node(node).data().wipe();
    script.node(node).archive().wipe();
  }

  private static List<Alert> alerts(Script script, AlertKind kind) {
    return script.health().alerts().stream().filter(alert -> alert.name() == kind).toList();
  }
}
