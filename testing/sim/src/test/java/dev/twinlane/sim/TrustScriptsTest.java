package dev.twinlane.sim;

import static dev.twinlane.fakes.World.SECOND_NS;
import static dev.twinlane.sim.Script.NORTH_LOG;
import static dev.twinlane.sim.Script.NORTH_WORKER;
import static dev.twinlane.sim.Script.SOUTH_LOG;
import static dev.twinlane.sim.Script.SOUTH_WORKER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.FakeVolume;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Entry;

/** Only snapshots whose own history was compared are copied, rebuilt from, or cost log. */
class TrustScriptsTest {
  @Seeds
  void h6WipedTwinDoesNotCopyADivergenceThatIsNotNoticedYet(long seed) {
    Script script = afterTrimming(seed);
    wipe(script, SOUTH_WORKER, 2500);
    spoilNorthAndSnapshot(script);
    script.runUntil(() -> script.node(SOUTH_WORKER).up());
    script.finish();
    assertThat(script.count("spoiled replica cured")).isOne();
    assertThat(script.worker(SOUTH_WORKER).snapshots().fetched()).isEqualTo(Setting.KINDS.size());
  }

  @Seeds
  void h6DivergedSnapshotFromABackupIsNotRebuiltFrom(long seed) {
    Script script = afterTrimming(seed);
    script.node(SOUTH_WORKER).pause();
    spoilNorthAndSnapshot(script);
    FakeVolume backup = script.node(NORTH_WORKER).data().copy();
    script.node(SOUTH_WORKER).resume();
    script.runUntil(() -> script.count("spoiled replica cured") == 1);
    script.awaitHealth();

    script.powerOff(100, NORTH_WORKER);
    script.node(NORTH_WORKER).data().restore(backup);
    script.runUntil(() -> script.count("spoiled snapshot came back") > 0);
    script.runMs(1000);
    script.finish();
  }

  @Seeds
  void h6SurvivorsAgreementDoesNotVouchForTheSnapshotsOfASiteThatIsGone(long seed) {
    Script script = afterTrimming(seed);
    script.node(SOUTH_WORKER).pause();
    spoilNorthAndSnapshot(script);
    script.powerOff(3000, NORTH_LOG, NORTH_WORKER);
    script.command(new Entry.SiteGone(Site.NORTH));
    script.node(SOUTH_WORKER).resume();
    script.awaitTradingFrom(Site.SOUTH);
    script.runUntil(() -> script.count("spoiled replica cured") == 1);
    script.finish();
  }

  @Seeds
  void rebuildFindsASnapshotAfterEachTwinInTurnLostItsDisk(long seed) {
    Script script = afterTrimming(seed);
    wipe(script, SOUTH_WORKER, 1500);
    script.runMs(600);
    snapshot(script, Site.NORTH);
    // South fetches, but cannot replay and compare what it fetched.
    script.tap.strikeAt(
        frame -> frame.from(SOUTH_WORKER) && frame.route().to().startsWith(NORTH_WORKER),
        frame -> script.network.cut(SOUTH_WORKER, SOUTH_LOG));
    script.runMs(500);
    assertThat(script.worker(SOUTH_WORKER).snapshots().fetched()).isEqualTo(Setting.KINDS.size());
    wipe(script, NORTH_WORKER, 2000);
    script.command(new Entry.Rebuild(0));
    script.network.healAll();
    script.finish();
  }

  @Seeds
  void logIsKeptForAReplicaWhoseSnapshotsAreBothUntrusted(long seed) {
    Script script = start(seed);
    snapshot(script, Site.SOUTH);
    snapshot(script, Site.SOUTH);
    script.runMs(1000);
    script.powerOff(4000, SOUTH_WORKER);
    spoilNorthAndSnapshot(script);
    snapshot(script, Site.NORTH);
    script.runMs(1500);
    assertThat(script.lane(NORTH_LOG).member().firstPosition()).isOne();
    script.finish();
    assertThat(script.count("spoiled replica cured")).isOne();
  }

  /** Returns a cluster that takes snapshots only when told to. */
  private static Script start(long seed) {
    Setting setting = Setting.northTrades(seed);
    setting.snapshotIntervalMs = Integer.MAX_VALUE;
    setting.marketNs = 18 * SECOND_NS;
    return new Script(setting);
  }

  /** Both sites hold two trusted snapshots, and the log no longer reaches back to the start. */
  private static Script afterTrimming(long seed) {
    Script script = start(seed);
    script.runMs(1000);
    for (int round = 0; round < 2; round++) {
      snapshot(script, Site.NORTH);
      snapshot(script, Site.SOUTH);
    }
    script.runMs(2000);
    assertThat(script.lane(NORTH_LOG).member().firstPosition()).isGreaterThan(100);
    return script;
  }

  private static void snapshot(Script script, Site site) {
    script.command(new Entry.TakeSnapshots(site, 0));
    script.runMs(300);
  }

  private static void spoilNorthAndSnapshot(Script script) {
    script.stage.checks.replicas().plant("north.worker1/0", 0, () -> {});
    script.runUntil(() -> script.count("replica spoiled") == 1);
    snapshot(script, Site.NORTH);
  }

  private static void wipe(Script script, String worker, long downMs) {
    script.powerOff(downMs, worker);
    script.node(worker).data().wipe();
  }
}
