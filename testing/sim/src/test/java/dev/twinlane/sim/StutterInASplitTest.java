package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.sim.Script.NORTH_LOG;
import static dev.twinlane.sim.Script.SOUTH_LOG;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.Site;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StutterInASplitTest {
  /** The first pause lengthens North's leases, and the second ends its choice. South is sound. */
  @ParameterizedTest
  @CsvSource({"180, 250", "100, 110", "205, 215"})
  void noIntentExpiresWhenTheChosenSitesLogNodePausesTwice(long firstMs, long apartMs) {
    Setting setting = new Setting(1);
    setting.timeoutMs = 40;
    setting.maxAgeNs = 500 * MILLISECOND_NS;
    setting.leaders = List.of(Site.NORTH, Site.NORTH);
    Script script = new Script(setting);
    script.network.cut(NORTH_LOG, SOUTH_LOG);
    script.runMs(1000);

    script.node(NORTH_LOG).pauseFor(firstMs * MILLISECOND_NS);
    script.runMs(apartMs);
    script.node(NORTH_LOG).pauseFor(250 * MILLISECOND_NS);
    script.runMs(1500);

    assertThat(script.stage.checks.orders().waits().cancelled()).isZero();
  }
}
