package dev.twinlane.sim;

import static dev.twinlane.fakes.World.SECOND_NS;
import static dev.twinlane.sim.SmallDisks.DISK_BYTES;
import static dev.twinlane.sim.SmallDisks.LOGS;
import static dev.twinlane.sim.SmallDisks.fillArchives;
import static dev.twinlane.sim.SmallDisks.onSmallDisks;
import static dev.twinlane.sim.SmallDisks.ordersIn;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.admin.health.Alert;
import dev.twinlane.admin.health.AlertKind;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** While both archives are full, the audit trail fills the data disks. None of it is given up. */
class TrailRoomScriptsTest {
  @Seeds
  void tradingWaitsForRoomAndThenResumesWithAWholeRecord(long seed) throws IOException {
    Script script = withFullArchives(seed, 150);
    long fullNs = script.nowNs();
    while (ordersIn(script, 2000) > 0) {
      assertThat(script.health().alerts()).extracting(Alert::name).contains(AlertKind.ARCHIVE_FULL);
    }
    assertThat(script.tap.sentSince(fullNs).size()).isGreaterThan((int) DISK_BYTES / 32);
    script.runMs(10_000);
    List<Alert> alerts = script.health().alerts();
    assertThat(alerts)
        .extracting(Alert::name)
        .contains(AlertKind.DISK_FULL, AlertKind.ARCHIVE_FULL)
        .doesNotContain(AlertKind.LOG_IRREPLACEABLE);
    assertThat(alerts).noneMatch(alert -> alert.text().matches(".*room for [1-9].*"));

    LOGS.forEach(log -> script.node(log).archive().setCapacityBytes(1L << 30));
    script.awaitHealth();
    script.runMs(Math.max(0, (fullNs + 125 * SECOND_NS - script.nowNs()) / 1_000_000));
    script.finish();
    script.runMs(5000);
    assertThat(script.count("stopped by its disk")).isZero();
    for (String log : LOGS) {
      SecondCopyScriptsTest.assertWhole(script, log);
    }
  }

  @Test
  void fullArchivesStopNoTrading() {
    Script script = withFullArchives(1, 55);
    script.runMs(30_000);

    assertThat(ordersIn(script, 2000)).isGreaterThan(100);
  }

  private static Script withFullArchives(long seed, long marketSeconds) {
    Setting setting = Setting.northTrades(seed);
    setting.workers = 2;
    setting.marketNs = marketSeconds * SECOND_NS;
    Script script = onSmallDisks(setting);
    fillArchives(script);
    return script;
  }
}
