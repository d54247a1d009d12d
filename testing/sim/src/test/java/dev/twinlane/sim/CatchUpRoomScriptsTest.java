package dev.twinlane.sim;

import static dev.twinlane.fakes.World.SECOND_NS;
import static dev.twinlane.sim.Script.NORTH_LOG;
import static dev.twinlane.sim.Script.NORTH_WORKER;
import static dev.twinlane.sim.Script.SOUTH_LOG;
import static dev.twinlane.sim.SmallDisks.DISK_BYTES;
import static dev.twinlane.sim.SmallDisks.onSmallDisks;
import static dev.twinlane.sim.SmallDisks.ordersIn;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.FakeVolume;
import dev.twinlane.io.Names;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A log node catches up with any backlog, and outlasts a full disk. */
class CatchUpRoomScriptsTest {

  @Seeds
  void siteThatLostPowerCatchesUpWithMoreLogThanItsDiskHolds(long seed) {
    Setting setting = setting(seed);
    setting.snapshotIntervalMs = 1500;
    Script script = onSmallDisks(setting);
    script.powerOff(15_000, NORTH_LOG, NORTH_WORKER);
    script.runMs(15_000 + 20_000);

    assertThat(script.lane(NORTH_LOG).member().waiting()).as("20 s after its return").isEmpty();
    assertThat(ordersIn(script, 2000)).isPositive();
  }

  @Test
  void siteThatLostPowerCatchesUpWithASiteWhoseDiskIsLarger() {
    Script script = onSmallDisks(setting(1));
    script.node(SOUTH_LOG).data().setCapacityBytes(1L << 30);
    script.powerOff(10_000, NORTH_LOG, NORTH_WORKER);
    script.runMs(10_000 + 15_000);

    assertThat(script.lane(NORTH_LOG).member().waiting()).as("15 s after its return").isEmpty();
  }

  @Seeds
  void logNodeOutlastsAProgramThatKeepsItsDiskFull(long seed) {
    Script script = onSmallDisks(setting(seed));
    FakeVolume disk = script.node(NORTH_LOG).data();
    long foreignBytes = 0;
    for (int i = 0; i < 250; i++) {
      foreignBytes = Math.max(foreignBytes, DISK_BYTES - disk.usedBytes());
      disk.setForeignBytes(foreignBytes);
      script.runMs(20);
    }

    assertThat(script.count("stopped by its disk")).isZero();
  }

  /** Its summary covers its last batches, which no batch on its disk names as committed. */
  @Test
  void logNodeThatRestartsOnAFullDiskTrimsAndCatchesUp() {
    Script script = new Script(setting(1));
    script.powerOff(10_000, NORTH_WORKER);
    script.runMs(6000);
    List.of(SOUTH_LOG, Names.WITNESS).forEach(peer -> script.network.cut(NORTH_LOG, peer));
    script.runMs(1500);
    script.powerOff(500, NORTH_LOG);
    List.of("lane0.reserve", "lane0.spare").forEach(script.firstLane(NORTH_LOG).disk()::deleteAll);
    FakeVolume disk = script.node(NORTH_LOG).data();
    disk.setCapacityBytes(disk.usedBytes() + 8000);
    script.network.healAll();
    script.runMs(15_000);

    assertThat(script.lane(NORTH_LOG).member().waiting()).isEmpty();
    script.awaitHealth();
  }

  private static Setting setting(long seed) {
    Setting setting = Setting.northTrades(seed);
    setting.marketNs = 120 * SECOND_NS;
    return setting;
  }
}
