package dev.twinlane.sim;

import static dev.twinlane.fakes.World.SECOND_NS;
import static dev.twinlane.sim.Script.NORTH_WORKER;
import static dev.twinlane.sim.Script.SOUTH_WORKER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.FakeVolume;
import java.util.List;

/** A lane that waits for snapshots goes on when its workers get room, with no restart. */
class SnapshotRoomScriptsTest {
  @Seeds
  void ticksGoOnSoonAfterTheWorkersHaveRoomForSnapshots(long seed) {
    Setting setting = Setting.northTrades(seed);
    setting.marketNs = 120 * SECOND_NS;
    setting.snapshotIntervalMs = 300_000;
    Script script = new Script(setting);
    SmallDisks.shrinkDisks(script);
    SmallDisks.fillArchives(script);
    List<FakeVolume> disks =
        List.of(script.node(NORTH_WORKER).data(), script.node(SOUTH_WORKER).data());
    disks.forEach(SmallDisks::fill);
    script.runMs(61_000);
    assertThat(script.tap.sentSince(script.nowNs() - SECOND_NS))
        .as("orders while nothing has room")
        .isEmpty();

    disks.forEach(disk -> disk.setCapacityBytes(1L << 30));
    script.runMs(22_000);

    assertThat(script.tap.sentSince(script.nowNs() - 2 * SECOND_NS)).isNotEmpty();
  }
}
