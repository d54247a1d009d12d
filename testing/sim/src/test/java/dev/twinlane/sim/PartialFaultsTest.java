package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.fakes.World.SECOND_NS;
import static dev.twinlane.sim.Script.NORTH_LOG;
import static dev.twinlane.sim.Script.SOUTH_LOG;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A site's log node stays in touch with the witness, yet the site cannot trade. */
class PartialFaultsTest {
  private final Script script = longScript();

  @ParameterizedTest
  @EnumSource(Site.class)
  void leaderThatTheExchangeCannotHearHandsOver(Site site) {
    script.network.cutOneWay(Names.logNode(site), Names.EXCHANGE);
    assertLeadsLaneZero(site.other());
  }

  @ParameterizedTest
  @EnumSource(Site.class)
  void leaderWhoseInputsComeLateHandsOver(Site site) {
    // The delay grows in steps, so that the link is never silent for a timeout.
    for (long delayMs = 40; delayMs <= 400; delayMs += 40) {
      script.network.delay(Names.logNode(site), Names.EXCHANGE, delayMs * MILLISECOND_NS, 0);
      script.runMs(100);
    }
    assertLeadsLaneZero(site.other());
  }

  @ParameterizedTest
  @EnumSource(Site.class)
  void h15SplitGoesToTheSiteWhoseWorkersReachTheExchange(Site site) {
    script.network.cut(NORTH_LOG, SOUTH_LOG);
    script.runMs(1000);
    script.network.cut(Names.worker(site, 1), Names.EXCHANGE);
    script.runMs(500);
    script.awaitTradingFrom(site.other());
    script.network.healAll();
    script.finish();
  }

  private void assertLeadsLaneZero(Site site) {
    script.runMs(2000);
    assertThat(script.lane(Names.logNode(site)).member().role()).isEqualTo("leader");
  }

  private static Script longScript() {
    Setting setting = new Setting(1);
    setting.marketNs = 12 * SECOND_NS;
    return new Script(setting);
  }
}
