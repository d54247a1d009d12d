package dev.twinlane.sim;

import static dev.twinlane.sim.Script.NORTH_LOG;
import static dev.twinlane.sim.Script.NORTH_WORKER;
import static dev.twinlane.sim.Script.SOUTH_LOG;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.admin.health.Alert;
import dev.twinlane.admin.health.AlertKind;
import dev.twinlane.fakes.FakeDisk;
import dev.twinlane.fakes.FakeEndpoint;
import dev.twinlane.fakes.FakeVolume;
import java.util.List;

/** Disks and archives that are full or cannot be read, under a whole cluster. */
class DiskScriptsTest {
  private static final List<String> LOG_NODES = List.of(NORTH_LOG, SOUTH_LOG);
  private static final long DISK_BYTES = 8 << 20;

  @Seeds
  void tradingGoesOnWhileBothArchivesAreFull(long seed) {
    Script script = trading(seed);
    for (String node : LOG_NODES) {
      FakeVolume archive = script.node(node).archive();
      archive.setCapacityBytes(archive.usedBytes());
    }
    script.runMs(3_000);
    long accepted = script.count("order accepted");
    script.runMs(2_000);

    assertThat(script.count("order accepted")).isGreaterThan(accepted);
    assertThat(script.health().ready()).isTrue();
    assertThat(script.health().alerts()).map(Alert::name).contains(AlertKind.ARCHIVE_FULL);
    LOG_NODES.forEach(node -> assertThat(script.node(node).lives()).isOne());
    script.finish();
  }

  @Seeds
  void fullDisksAtBothSitesPauseTheTicksAndTheStatusSaysSo(long seed) {
    Script script = trading(seed);
    script.powerOff(200, NORTH_LOG, SOUTH_LOG);
    for (String node : LOG_NODES) {
      FakeVolume data = script.node(node).data();
      data.setCapacityBytes(DISK_BYTES);
      data.setForeignBytes(DISK_BYTES - data.usedBytes());
    }
    script.runMs(2_000);

    LOG_NODES.forEach(node -> assertThat(script.node(node).lives()).isEqualTo(2));
    assertThat(script.health().ready()).isFalse();
    assertThat(script.health().alerts()).map(Alert::name).contains(AlertKind.DISK_FULL);

    LOG_NODES.forEach(node -> script.node(node).data().setForeignBytes(0));
    script.finish();
    LOG_NODES.forEach(node -> assertThat(script.node(node).lives()).isEqualTo(2));
  }

  @Seeds
  void aSiteComesBackThoughEveryFileOfItsNodesHasABlockThatCannotBeRead(long seed) {
    Script script = trading(seed);
    script.runMs(2_000);
    script.powerOff(200, NORTH_LOG, NORTH_WORKER);
    for (String node : List.of(NORTH_LOG, NORTH_WORKER)) {
      FakeEndpoint<?> lane = script.firstLane(node);
      for (FakeDisk disk : List.of(lane.disk(), lane.archive())) {
        disk.sizes().entrySet().stream()
            .filter(file -> file.getValue() > 0)
            .forEach(file -> disk.makeUnreadable(file.getKey(), file.getValue() / 2));
      }
    }
    script.runMs(300);
    script.finish();

    assertThat(script.node(NORTH_LOG).lives()).isEqualTo(2);
    assertThat(script.node(NORTH_WORKER).lives()).isEqualTo(2);
    assertThat(script.node(NORTH_WORKER).alarms()).anyMatch(alarm -> alarm.contains(".snapshot"));
  }

  private static Script trading(long seed) {
    Setting setting = Setting.northTrades(seed);
    Script script = new Script(setting);
    script.runMs(1_000);
    return script;
  }
}
