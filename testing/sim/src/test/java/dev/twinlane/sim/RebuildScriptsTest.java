package dev.twinlane.sim;

import static dev.twinlane.fakes.World.SECOND_NS;
import static dev.twinlane.sim.Script.NORTH_LOG;
import static dev.twinlane.sim.Script.NORTH_WORKER;
import static dev.twinlane.sim.Script.SOUTH_LOG;
import static dev.twinlane.sim.Script.SOUTH_WORKER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.Site;
import dev.twinlane.wire.Entry;
import java.util.List;

/** A rebuild never discards the last state from which a strategy could run. */
class RebuildScriptsTest {
  @Seeds
  void replicasGoOnAndAreComparedIfTheLogWasDroppedBefore(long seed) {
    Script script = start(seed);
    dropLog(script);
    script.command(new Entry.Rebuild(0));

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
    script.powerOff(14_000, SOUTH_WORKER);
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
  void replicasThatDifferAreKeptButDoNotTradeUntilAnOperatorChooses(long seed) {
    Script script = start(seed);
    dropLog(script);
    script.stage.checks.replicas().plant("north.worker1/0", 0, () -> {});
    script.runUntil(() -> script.count("divergence detected") > 0);
    script.runMs(1000);
    script.powerOff(12_000, NORTH_WORKER);
    script.runMs(3500);
    assertThat(script.lane(SOUTH_LOG).strategies())
        .anyMatch(status -> status.suspended().startsWith("its replicas differ"));

    script.command(new Entry.Rebuild(0));
    script.finish();
    assertThat(script.count("spoiled replica cured")).isOne();
  }

  private static Script start(long seed) {
    Setting setting = Setting.northTrades(seed);
    setting.snapshotIntervalMs = Integer.MAX_VALUE;
    setting.marketNs = 24 * SECOND_NS;
    return new Script(setting);
  }

  /** Leaves the logs no room until both have dropped their start. */
  private static void dropLog(Script script) {
    List<String> logs = List.of(NORTH_LOG, SOUTH_LOG);
    for (String log : logs) {
      script.node(log).archive().setCapacityBytes(script.node(log).archive().usedBytes() + 1);
      script.node(log).data().setCapacityBytes(768 << 10);
    }
    long endNs = script.nowNs() + Script.PATIENCE_NS;
    while (!logs.stream()
        .allMatch(log -> script.lane(log).retention().unrestorable().contains(0))) {
      assertThat(script.nowNs()).isLessThan(endNs);
      script.runMs(10);
    }
    for (String log : logs) {
      script.node(log).archive().setCapacityBytes(1L << 30);
      script.node(log).data().setCapacityBytes(1L << 30);
    }
  }
}
