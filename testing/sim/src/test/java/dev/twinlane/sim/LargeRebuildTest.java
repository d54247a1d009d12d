package dev.twinlane.sim;

import static dev.twinlane.fakes.World.SECOND_NS;
import static dev.twinlane.sim.Script.SOUTH_WORKER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.Site;
import org.junit.jupiter.api.Test;

/**
 * A worker loses its disk. It has one large strategy, and a small one behind it in the same lane.
 */
class LargeRebuildTest {
  @Test
  void smallStrategyIsLoadedFirstAndTheLargeOneAtTheWorkersWholeRate() {
    Setting setting = new Setting(1);
    setting.marketNs = 30 * SECOND_NS;
    setting.lanesUsed = 1;
    setting.sitesAlike = true;
    setting.extraStateBytes = 12 << 20;
    setting.snapshotBytesPerSecond = 8 << 20;
    Script script = new Script(setting);
    script.network.setSocketBytes(1 << 20);
    script.runUntil(() -> script.stage.checks.facts().newestSnapshot(Site.NORTH, 1, 2) > 0);
    script.runMs(1500);
    script.powerOff(10, SOUTH_WORKER);
    script.node(SOUTH_WORKER).data().wipe();

    script.runMs(700);
    assertThat(script.worker(SOUTH_WORKER).loading()).isOne();
    script.runMs(1500);
    assertThat(script.worker(SOUTH_WORKER).loading()).isZero();
  }
}
