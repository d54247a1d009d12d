package dev.twinlane.sim;

import static dev.twinlane.fakes.World.SECOND_NS;
import static dev.twinlane.sim.Script.NORTH_LOG;
import static dev.twinlane.sim.Script.SOUTH_LOG;
import static dev.twinlane.sim.Script.SOUTH_WORKER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.admin.health.Alert;
import dev.twinlane.admin.health.AlertKind;
import dev.twinlane.engine.sandbox.StrategyCode;
import dev.twinlane.io.Names;
import dev.twinlane.node.link.DataMessage;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** An archive on which every call fails, as on one that hangs, costs an alert and no more. */
class ArchiveAwayScriptsTest {
  @Seeds
  void siteStartsAndTradesWithoutItsArchiveAndMendsOnceThatIsBack(long seed) throws IOException {
    Script script = new Script(setting(seed));
    byte[] data = new byte[2 * DataMessage.PIECE_BYTES + 3];
    new Random(1).nextBytes(data);
    script.submit(
        script.change(draft -> draft.data.put(Juggler.NOISE, StrategyCode.hash(data))),
        new Operator.Files(List.of(), List.of(data)));
    script.runUntil(() -> script.count("log trimmed") > 0);
    script.node(SOUTH_LOG).takeArchiveAway(true);
    script.runMs(2000);
    script.powerOff(100, SOUTH_LOG, SOUTH_WORKER);
    script.runMs(5000);
    script.awaitHealth();
    assertThat(alerts(script)).contains(AlertKind.ARCHIVE_FULL, AlertKind.SITE_CANNOT_BE_LOST);

    script.node(SOUTH_LOG).takeArchiveAway(false);
    script.runMs(6000);
    assertThat(alerts(script))
        .doesNotContain(
            AlertKind.ARCHIVE_FULL, AlertKind.FILE_MISSING, AlertKind.SITE_CANNOT_BE_LOST);
    script.finish();
    script.runMs(3000);
    SecondCopyScriptsTest.assertWhole(script, SOUTH_LOG);
  }

  @Test
  void logThatOnlyLateArchivesHoldStillRebuildsAWorker() {
    Setting setting = setting(1);
    setting.snapshotIntervalMs = Integer.MAX_VALUE;
    setting.marketNs = 50 * SECOND_NS;
    Script script = new Script(setting);
    List<String> logs = List.of(NORTH_LOG, SOUTH_LOG);
    logs.forEach(log -> script.node(log).data().setCapacityBytes(768 << 10));
    script.powerOff(25_000, Script.NORTH_WORKER);
    script.runMs(8000);
    logs.forEach(log -> script.node(log).takeArchiveAway(true));
    script.powerOff(100, NORTH_LOG, SOUTH_LOG, SOUTH_WORKER);
    script.node(SOUTH_WORKER).data().wipe();
    script.runMs(20_000);
    logs.forEach(log -> script.node(log).takeArchiveAway(false));

    script.finish();
  }

  @Test
  void exchangeTradesOnWithAFullArchiveAndAnAlertSaysSo() {
    Script script = new Script(setting(1));
    SmallDisks.fill(script.node(Names.EXCHANGE).archive());
    assertThat(SmallDisks.ordersIn(script, 2000)).isGreaterThan(100);
    assertThat(script.health().alerts())
        .filteredOn(alert -> alert.name() == AlertKind.ARCHIVE_FULL)
        .extracting(Alert::subject)
        .containsExactly(Names.EXCHANGE);

    script.node(Names.EXCHANGE).archive().setCapacityBytes(1L << 30);
    script.runMs(2000);
    assertThat(alerts(script)).doesNotContain(AlertKind.ARCHIVE_FULL);
    script.finish();
    assertThat(script.count("stopped by its disk")).isZero();
  }

  @Test
  void fullWitnessBlamesNoSiteWhileBothAreThere() {
    Script script = new Script(setting(1));
    script.node(Names.WITNESS).data().setCapacityBytes(1L << 30);
    script.node(Names.WITNESS).data().setForeignBytes(1L << 30);
    script.runMs(3000);

    assertThat(script.health().alerts())
        .anyMatch(alert -> alert.name() == AlertKind.DISK_FULL)
        .noneMatch(alert -> alert.name() == AlertKind.WITNESS_FULL)
        .noneMatch(alert -> alert.line().contains("missing site"));
  }

  private static List<AlertKind> alerts(Script script) {
    return script.health().alerts().stream().map(Alert::name).toList();
  }

  private static Setting setting(long seed) {
    Setting setting = Setting.northTrades(seed);
    setting.marketNs = 30 * SECOND_NS;
    return setting;
  }
}
