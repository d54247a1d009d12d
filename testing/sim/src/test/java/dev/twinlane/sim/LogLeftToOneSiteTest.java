package dev.twinlane.sim;

import static dev.twinlane.fakes.World.SECOND_NS;
import static dev.twinlane.sim.Script.NORTH_LOG;
import static dev.twinlane.sim.Script.SOUTH_LOG;
import static dev.twinlane.sim.Script.SOUTH_WORKER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.wire.Entry;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A strategy whose replicas differ waits for a rebuild, and one log node loses its disks. */
class LogLeftToOneSiteTest {
  @Test
  void otherSitesLogRebuildsIt() {
    rebuildAfterNorthsLoss(false);
  }

  @Test
  @ExpectedToFail("SE10: a site with no room leaves the log of a suspended strategy to the other")
  void otherSitesLogRebuildsItThoughItsArchiveIsFull() {
    rebuildAfterNorthsLoss(true);
  }

  private static void rebuildAfterNorthsLoss(boolean fullArchive) {
    Setting setting = Setting.northTrades(1);
    setting.marketNs = 45 * SECOND_NS;
    Script script = new Script(setting);
    spoilDuringARebuild(script);
    script.node(SOUTH_LOG).data().setCapacityBytes(SmallDisks.DISK_BYTES);
    if (fullArchive) {
      SmallDisks.fill(script.node(SOUTH_LOG).archive());
    }
    script.runMs(20_000);
    script.node(SOUTH_LOG).archive().setCapacityBytes(1L << 30);

    script.powerOff(100, NORTH_LOG);
    script.node(NORTH_LOG).data().wipe();
    script.stage.wipeArchive(script.node(NORTH_LOG));
    script.runMs(3000);
    script.command(new Entry.Rebuild(0));

    script.finish();
  }

  /** It goes wrong at the first checkpoint after the rebuild, so it waits for an operator. */
  private static void spoilDuringARebuild(Script script) {
    long compared = script.count("hashes compared");
    script.runUntil(() -> script.count("hashes compared") > compared);
    script.command(new Entry.Rebuild(0));
    script.runMs(100);
    script.stage.checks.replicas().plant(script.firstLane(SOUTH_WORKER).name(), 0, () -> {});
    script.runMs(1000);
    assertThat(script.lane(SOUTH_LOG).strategies())
        .anyMatch(status -> status.suspended().contains("not deterministic"));
  }
}
