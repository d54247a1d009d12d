package dev.twinlane.sim;

import static dev.twinlane.fakes.World.SECOND_NS;
import static dev.twinlane.sim.Script.NORTH_LOG;
import static dev.twinlane.sim.Script.SOUTH_LOG;
import static dev.twinlane.sim.Script.SOUTH_WORKER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.admin.health.Alert;
import dev.twinlane.admin.health.AlertKind;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Entry;
import org.junit.jupiter.api.Test;

/** A strategy whose replicas differ waits for a rebuild, and one log node loses its disks. */
class LogLeftToOneSiteTest {
  @Test
  void otherSitesLogRebuildsIt() {
    rebuildAfterNorthsLoss(false);
  }

  @Test
  void otherSitesLogRebuildsItThoughItsArchiveIsFull() {
    rebuildAfterNorthsLoss(true);
  }

  /** Nothing renews the strategy's starts, and North has room for all of its log. */
  @Test
  void siteWithNoRoomKeepsTheLogAndTheOtherTradesOn() {
    Script script = waitingForAnOperator(true, 45);
    onlyTheOthersTrade(script);

    assertThat(script.lane(SOUTH_LOG).retention().unrestorable()).isEmpty();
    assertThat(script.health().alerts())
        .extracting(Alert::name)
        .contains(AlertKind.LOG_IRREPLACEABLE);
    assertThat(script.count("entry TrustAlone")).isZero();
    script.command(new Entry.Rebuild(0));
    script.awaitTradingFrom(Site.NORTH);
    script.node(SOUTH_LOG).archive().setCapacityBytes(1L << 30);
    script.finish();
  }

  @Test
  void logOutlastsATwinThatStaysAwayUntilTheDiskIsLow() {
    Script script = waitingForAnOperator(true, 45);
    script.powerOff(20_000, SOUTH_WORKER);
    script.runMs(20_000);

    assertThat(script.lane(SOUTH_LOG).retention().unrestorable()).isEmpty();
    rebuildAfterNorthsLoss(script);
  }

  private static Script waitingForAnOperator(boolean fullArchive, int marketSeconds) {
    Setting setting = Setting.northTrades(1);
    setting.marketNs = marketSeconds * SECOND_NS;
    Script script = new Script(setting);
    spoilDuringARebuild(script);
    script.node(SOUTH_LOG).data().setCapacityBytes(SmallDisks.DISK_BYTES);
    if (fullArchive) {
      SmallDisks.fill(script.node(SOUTH_LOG).archive());
    }
    return script;
  }

  private static void rebuildAfterNorthsLoss(boolean fullArchive) {
    Script script = waitingForAnOperator(fullArchive, 45);
    if (fullArchive) {
      script.runMs(20_000);
    } else {
      onlyTheOthersTrade(script);
    }
    rebuildAfterNorthsLoss(script);
  }

  private static void rebuildAfterNorthsLoss(Script script) {
    script.node(SOUTH_LOG).archive().setCapacityBytes(1L << 30);

    script.powerOff(100, NORTH_LOG);
    script.node(NORTH_LOG).data().wipe();
    script.stage.wipeArchive(script.node(NORTH_LOG));
    script.runMs(3000);
    script.command(new Entry.Rebuild(0));

    script.finish();
  }

  private static void onlyTheOthersTrade(Script script) {
    long fromNs = script.nowNs();
    script.runMs(20_000);
    assertThat(script.tap.sentSince(fromNs)).noneMatch(seen -> seen.order().strategy == 0);
    assertThat(script.tap.sentSince(script.nowNs() - SECOND_NS)).isNotEmpty();
  }

  /** It goes wrong at the first checkpoint after the rebuild, so it waits for an operator. */
  static void spoilDuringARebuild(Script script) {
    long compared = script.count("hashes compared");
    script.runUntil(() -> script.count("hashes compared") > compared);
    script.command(new Entry.Rebuild(0));
    spoilSouth(script);
  }

  private static void spoilSouth(Script script) {
    script.runMs(100);
    script.stage.checks.replicas().plant(script.firstLane(SOUTH_WORKER).name(), 0, () -> {});
    script.runMs(1000);
    assertThat(script.lane(SOUTH_LOG).strategies())
        .anyMatch(status -> status.suspended().contains("not deterministic"));
  }
}
