package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.fakes.World.SECOND_NS;
import static dev.twinlane.sim.Script.NORTH_LOG;
import static dev.twinlane.sim.Script.NORTH_WORKER;
import static dev.twinlane.sim.Script.SOUTH_LOG;
import static dev.twinlane.sim.Script.SOUTH_WORKER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.Names;
import org.junit.jupiter.api.Test;

/** North leads a lane that prefers South, at a time when a handover would hold trading up. */
class NeedlessHandoverTest {
  private final Script script = new Script(setting());

  private static Setting setting() {
    Setting setting = Setting.northTrades(1);
    setting.sitesAlike = true;
    setting.marketNs = 20 * SECOND_NS;
    return setting;
  }

  @Test
  void laneStaysAfterARebootOfAllUntilWorkersTrade() {
    script.node(NORTH_LOG).crash();
    script.powerOff(1500, SOUTH_LOG);
    script.powerOff(5000, NORTH_WORKER, SOUTH_WORKER);
    script.runMs(5500);
    assertThat(script.lane(NORTH_LOG).member().role()).isEqualTo("leader");

    script.runMs(3000);
    assertThat(script.lane(SOUTH_LOG).member().role()).isEqualTo("leader");
  }

  @Test
  void laneStaysWhileBothFeedsAreLate() {
    script.powerOff(500, SOUTH_LOG);
    script.runMs(1000);
    delayFeeds(300);
    script.runMs(4000);
    assertThat(script.lane(NORTH_LOG).member().role()).isEqualTo("leader");

    delayFeeds(0);
    script.runMs(3000);
    assertThat(script.lane(SOUTH_LOG).member().role()).isEqualTo("leader");
  }

  private void delayFeeds(long extraMs) {
    script.network.slowOneWay(Names.EXCHANGE, NORTH_LOG, extraMs * MILLISECOND_NS);
    script.network.slowOneWay(Names.EXCHANGE, SOUTH_LOG, extraMs * MILLISECOND_NS);
  }
}
