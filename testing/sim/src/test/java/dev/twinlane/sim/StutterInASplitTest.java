package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.sim.Script.NORTH_LOG;
import static dev.twinlane.sim.Script.SOUTH_LOG;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.Site;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class StutterInASplitTest {
  /** The first pause lengthens North's leases, and the second ends its choice. South is sound. */
  @Test
  @ExpectedToFail("NC35: the other site waits for the choice to end, and then for a long lease")
  void noIntentExpiresWhenTheChosenSitesLogNodePausesTwice() {
    Setting setting = new Setting(1);
    setting.timeoutMs = 40;
    setting.maxAgeNs = 500 * MILLISECOND_NS;
    setting.leaders = List.of(Site.NORTH, Site.NORTH);
    Script script = new Script(setting);
    script.network.cut(NORTH_LOG, SOUTH_LOG);
    script.runMs(1000);

    script.node(NORTH_LOG).pauseFor(180 * MILLISECOND_NS);
    script.runMs(250);
    script.node(NORTH_LOG).pauseFor(250 * MILLISECOND_NS);
    script.runMs(1500);

    assertThat(script.stage.checks.orders().waits().cancelled()).isZero();
  }
}
