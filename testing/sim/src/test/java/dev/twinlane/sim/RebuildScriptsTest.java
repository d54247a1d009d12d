package dev.twinlane.sim;

import static dev.twinlane.fakes.World.SECOND_NS;
import static dev.twinlane.sim.Script.NORTH_LOG;
import static dev.twinlane.sim.Script.NORTH_WORKER;
import static dev.twinlane.sim.Script.SOUTH_LOG;
import static dev.twinlane.sim.Script.SOUTH_WORKER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.Site;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Report;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** A rebuild never discards the last state from which a strategy could run. */
class RebuildScriptsTest {
  @Seeds
  void replicasGoOnAndAreComparedIfTheLogWasDroppedBefore(long seed) {
    Script script = start(seed);
    giveWorkersRoom(script, 1);
    dropLog(script);
    script.command(new Entry.Rebuild(0));
    script.runMs(500);
    giveWorkersRoom(script, 1L << 30);

    script.finish();
    assertThat(script.count("entry TrustAlone")).isZero();
  }

  @Seeds
  void replicasGoOnIfTheLogIsDroppedDuringTheRebuild(long seed) {
    Script script = start(seed);
    script.runMs(3000);
    List.of(Site.values()).forEach(site -> script.stage.checks.replicas().starve(site, true));
    script.command(new Entry.Rebuild(0));
    dropLog(script);
    List.of(Site.values()).forEach(site -> script.stage.checks.replicas().starve(site, false));

    script.finish();
  }

  @Seeds
  void restartedWorkerUsesASnapshotThatIsNotTrusted(long seed) {
    Script script = start(seed);
    script.powerOff(16_000, SOUTH_WORKER);
    script.stage.checks.replicas().starve(Site.NORTH, true);
    script.runMs(3000);
    script.command(new Entry.TakeSnapshots(Site.NORTH, 0));
    script.runMs(500);
    script.powerOff(100, NORTH_WORKER);
    script.command(new Entry.Rebuild(0));
    dropLog(script);
    script.stage.checks.replicas().starve(Site.NORTH, false);

    script.finish();
  }

  @Seeds
  void aSuspensionCancelsWhatRestsThoughOneWorkerIsDown(long seed) {
    int maker = Setting.KINDS.indexOf("market-maker");
    Script script = new Script(Setting.northTrades(seed));
    script.runUntil(() -> resting(script, maker).size() > 5);
    script.powerOff(2000, SOUTH_WORKER);
    script.command(new Entry.Rebuild(maker));
    script.runMs(500);
    assertThat(resting(script, maker)).isEmpty();
    script.finish();
  }

  private static Set<Long> resting(Script script, int strategy) {
    Set<Long> open = new HashSet<>();
    Stream.of(Report.Type.ACCEPTED, Report.Type.FILL, Report.Type.CANCELLED)
        .flatMap(type -> script.tap.reports(type).stream())
        .map(Tap.Heard::report)
        .filter(report -> report.order.strategy == strategy)
        .sorted(Comparator.comparingLong(report -> report.sequence))
        .forEach(
            report -> {
              open.add(report.order.rootId);
              if (report.leavesQuantity == 0) {
                open.remove(report.order.rootId);
              }
            });
    return open;
  }

  @Seeds
  void replicasThatDifferAreKeptButDoNotTradeUntilAnOperatorChooses(long seed) {
    Script script = start(seed);
    giveWorkersRoom(script, 1);
    dropLog(script);
    script.stage.checks.replicas().plant("north.worker1/0", 0, () -> {});
    script.runUntil(() -> script.count("divergence detected") > 0);
    script.runMs(1000);
    giveWorkersRoom(script, 1L << 30);
    script.powerOff(12_000, NORTH_WORKER);
    script.runMs(3500);
    assertThat(script.lane(SOUTH_LOG).strategies())
        .anyMatch(status -> status.suspended().startsWith("its replicas differ"));

    script.command(new Entry.Rebuild(0));
    script.finish();
    assertThat(script.count("spoiled replica cured")).isOne();
  }

  @Seeds
  void replicaSpoiledInARebuildIsComparedWithATwinThatLostItsLog(long seed) {
    Script script = start(seed);
    loseSouthsArchive(script);
    script.stage.checks.replicas().starve(Site.NORTH, true);
    script.command(new Entry.Rebuild(0));
    script.runMs(500);
    giveWorkersRoom(script, 1L << 30);
    script.stage.checks.replicas().plant("north.worker1/0", 0, () -> {});
    script.stage.checks.replicas().starve(Site.NORTH, false);
    script.runMs(5000);
    assertThat(script.node(NORTH_WORKER).alarms())
        .anyMatch(alarm -> alarm.contains("not the agreed one"));
    script.finish();
    assertCuredByComparison(script);
  }

  @Seeds
  void workerThatLostItsStateAndItsArchiveExposesASpoiledTwin(long seed) {
    Script script = start(seed);
    loseSouthsArchive(script);
    script.powerOff(100, SOUTH_WORKER);
    script.stage.checks.replicas().plant("north.worker1/0", 0, () -> {});
    giveWorkersRoom(script, 1L << 30);

    script.finish();
    assertCuredByComparison(script);
  }

  @Seeds
  void survivorIsNotTrustedAloneWhileEitherSiteHasTheLog(long seed) {
    Script script = start(seed);
    loseSouthsArchive(script);
    script.powerOff(5000, NORTH_WORKER);
    script.stage.checks.replicas().plant("south.worker1/0", 0, () -> {});
    giveWorkersRoom(script, 1L << 30);

    script.finish();
    assertCuredByComparison(script);
  }

  @Seeds
  void spoiledReplicaThatIsBeingMovedIsRebuiltFromTheOtherSitesArchive(long seed) {
    Script script = start(seed, 2);
    archiveStartOfLog(script, List.of(NORTH_LOG));
    script.node(NORTH_LOG).data().setCapacityBytes(1L << 30);
    loseSouthsArchive(script);
    script.stage.checks.replicas().plant("south.worker1/0", 0, () -> {});
    script.runUntil(() -> script.count("divergence detected") > 0);
    script.command(new Entry.Move(0, 2));
    giveWorkersRoom(script, 1L << 30);

    script.finish();
    assertCuredByComparison(script);
    assertThat(script.count("entry Moved")).isOne();
  }

  @Seeds
  void rebuildWaitsForASilentSiteThatMayHaveTheLog(long seed) {
    Script script = start(seed);
    loseSouthsArchive(script);
    script.powerOff(6000, NORTH_LOG);
    script.stage.checks.replicas().plant("south.worker1/0", 0, () -> {});
    giveWorkersRoom(script, 1L << 30);
    script.runMs(3000);
    script.command(new Entry.Rebuild(0));

    script.finish();
    assertCuredByComparison(script);
  }

  @Seeds
  void siteWithAFullArchiveCopiesSnapshotsAndTradesOn(long seed) {
    Script script = start(seed);
    script.node(NORTH_LOG).archive().setCapacityBytes(256 << 10);
    SmallDisks.addRoomForCopies(script, NORTH_LOG);
    script.powerOff(20_000, SOUTH_WORKER);
    script.stage.checks.replicas().plant("north.worker1/0", 0, () -> {});
    script.runMs(18_000);
    script.awaitTradingFrom(Site.NORTH);
    assertThat(script.firstLane(NORTH_LOG).disk().list()).anyMatch(n -> n.endsWith(".snapshot"));

    // South has room, so it still has the log by which the twins are compared.
    script.finish();
    assertThat(script.count("spoiled replica cured")).isOne();
    assertThat(script.count("entry LoneStateCopied")).isZero();
  }

  @Seeds
  void logThatTheSitesHoldInPiecesRebuildsBothReplicas(long seed) {
    Script script = start(seed);
    giveWorkersRoom(script, 1);
    loseDataDiskAfterPeerTrims(script, SOUTH_LOG, NORTH_LOG);
    loseDataDiskAfterPeerTrims(script, NORTH_LOG, SOUTH_LOG);
    assertThat(List.of(NORTH_LOG, SOUTH_LOG))
        .allMatch(log -> script.lane(log).retention().unrestorable().contains(0));
    script.powerOff(100, NORTH_WORKER);
    script.powerOff(4000, SOUTH_WORKER);
    script.stage.checks.replicas().plant("north.worker1/0", 0, () -> {});
    giveWorkersRoom(script, 1L << 30);

    script.finish();
    assertCuredByComparison(script);
  }

  /** The node begins again where its peer's live log does, which leaves a gap after its archive. */
  private static void loseDataDiskAfterPeerTrims(Script script, String log, String peer) {
    script.node(peer).data().setCapacityBytes(768 << 10);
    awaitTrim(script, peer, script.lane(log).member().firstPosition() + 100);
    script.runMs(1000);
    script.node(peer).data().setCapacityBytes(1L << 30);
    script.powerOff(100, log);
    script.node(log).data().wipe();
    script.runMs(1500);
  }

  private static void assertCuredByComparison(Script script) {
    assertThat(script.count("entry TrustAlone")).isZero();
    assertThat(script.count("spoiled replica cured")).isOne();
  }

  private static void loseSouthsArchive(Script script) {
    giveWorkersRoom(script, 1);
    archiveStartOfLog(script, List.of(SOUTH_LOG));
    loseArchive(script, SOUTH_LOG);
  }

  private static Script start(long seed) {
    return start(seed, 1);
  }

  private static Script start(long seed, int workers) {
    Setting setting = Setting.northTrades(seed);
    setting.workers = workers;
    setting.snapshotIntervalMs = Integer.MAX_VALUE;
    setting.marketNs = 27 * SECOND_NS;
    return new Script(setting);
  }

  /** Workers with room would answer a dropped log with new snapshots. */
  private static void giveWorkersRoom(Script script, long bytes) {
    for (String worker : List.of(NORTH_WORKER, SOUTH_WORKER)) {
      script.node(worker).data().setCapacityBytes(script.node(worker).data().usedBytes() + bytes);
    }
  }

  /** Has both log nodes move the start of the log to their archives, and then lose those. */
  private static void dropLog(Script script) {
    List<String> logs = List.of(NORTH_LOG, SOUTH_LOG);
    archiveStartOfLog(script, logs);
    logs.forEach(log -> loseArchive(script, log));
  }

  private static void archiveStartOfLog(Script script, List<String> logs) {
    for (String log : logs) {
      script.node(log).data().setCapacityBytes(768 << 10);
    }
    logs.forEach(log -> awaitTrim(script, log, 100));
    // A power cut straight after the trim could undo it.
    script.runMs(200);
  }

  private static void awaitTrim(Script script, String log, long position) {
    long endNs = script.nowNs() + Script.PATIENCE_NS;
    while (script.lane(log).member().firstPosition() < position) {
      assertThat(script.nowNs()).isLessThan(endNs);
      script.runMs(10);
    }
  }

  private static void loseArchive(Script script, String log) {
    script.node(log).data().setCapacityBytes(1L << 30);
    script.powerOff(100, log);
    script.node(log).archive().wipe();
    script.runMs(1500);
    assertThat(script.lane(log).retention().unrestorable()).contains(0);
  }
}
