package dev.twinlane.sim;

import static dev.twinlane.fakes.World.SECOND_NS;
import static dev.twinlane.sim.Script.NORTH_LOG;
import static dev.twinlane.sim.Script.SOUTH_LOG;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.admin.health.Alert;
import dev.twinlane.admin.health.AlertKind;
import dev.twinlane.fakes.FakeVolume;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** While both archives are full, the audit trail fills the data disks. None of it is given up. */
class TrailRoomScriptsTest {
  private static final List<String> LOGS = List.of(NORTH_LOG, SOUTH_LOG);

  @Seeds
  void tradingWaitsForRoomAndThenResumesWithAWholeRecord(long seed) throws IOException {
    Script script = longAfterTheArchivesFilled(seed);
    assertThat(ordersIn2s(script)).isZero();
    assertThat(script.health().alerts())
        .extracting(Alert::name)
        .contains(AlertKind.DISK_FULL, AlertKind.ARCHIVE_FULL);

    LOGS.forEach(log -> script.node(log).archive().setCapacityBytes(1L << 30));
    script.finish();
    script.runMs(5000);
    assertThat(script.count("stopped by its disk")).isZero();
    for (String log : LOGS) {
      SecondCopyScriptsTest.assertWhole(script, log);
    }
  }

  @Test
  @ExpectedToFail("S11: trading stops once the audit trail has filled both data disks too")
  void fullArchivesStopNoTrading() {
    assertThat(ordersIn2s(longAfterTheArchivesFilled(1))).isGreaterThan(100);
  }

  private static Script longAfterTheArchivesFilled(long seed) {
    Setting setting = Setting.northTrades(seed);
    setting.workers = 2;
    setting.marketNs = 55 * SECOND_NS;
    Script script = new Script(setting);
    script.runUntil(() -> script.count("log trimmed") > 0);
    for (String log : LOGS) {
      script.node(log).data().setCapacityBytes(768 << 10);
      FakeVolume archive = script.node(log).archive();
      archive.setCapacityBytes(archive.usedBytes() + 1);
    }
    script.runMs(30_000);
    return script;
  }

  private static int ordersIn2s(Script script) {
    long fromNs = script.nowNs();
    script.runMs(2000);
    return script.tap.sentSince(fromNs).size();
  }
}
