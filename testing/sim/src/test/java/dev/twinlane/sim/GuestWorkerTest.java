package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.fakes.World.SECOND_NS;
import static dev.twinlane.sim.Script.NORTH_LOG;
import static dev.twinlane.sim.Script.NORTH_WORKER;
import static dev.twinlane.sim.Script.SOUTH_LOG;
import static dev.twinlane.sim.Script.SOUTH_WORKER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.admin.health.Health;
import dev.twinlane.io.Site;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A worker whose log node is down reads from the other site's. */
class GuestWorkerTest {
  private static final String GUEST_ORDER = "order sent by a guest of the other site's log node";

  private final Script script = new Script(setting());

  private static Setting setting() {
    Setting setting = new Setting(1);
    setting.timeoutMs = 40;
    setting.sitesAlike = true;
    setting.maxAgeNs = 500 * MILLISECOND_NS;
    setting.marketNs = 12 * SECOND_NS;
    return setting;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tradesForItsDeadTwinAndGoesBack(boolean onlyPaused) {
    script.powerOff(6000, NORTH_WORKER);
    if (onlyPaused) {
      script.node(SOUTH_LOG).pauseFor(2 * SECOND_NS);
    } else {
      script.powerOff(2000, SOUTH_LOG);
    }
    script.runMs(4500);
    long asGuest = script.count(GUEST_ORDER);
    script.awaitTradingFrom(Site.SOUTH);

    assertThat(script.count(GUEST_ORDER)).isPositive().isEqualTo(asGuest);
    script.finish();
    assertThat(script.count("cancelled")).isZero();
  }

  @Test
  void isOnlyAStandbyWhileItsTwinIsWell() {
    script.powerOff(5000, SOUTH_LOG);
    script.powerOff(200, SOUTH_WORKER);
    script.runMs(4000);
    assertThat(script.count(GUEST_ORDER)).isZero();
    Health health = script.health();
    assertThat(health.ready()).as("whether North could be lost").isFalse();

    script.powerOff(2000, NORTH_WORKER);
    script.runMs(250);
    assertThat(script.count(GUEST_ORDER)).isPositive();
    script.finish();
    assertThat(script.count("cancelled")).isZero();
  }

  @Test
  void stopsWhenItsLogNodeComesBackIntoASplit() {
    script.powerOff(9000, NORTH_WORKER);
    script.powerOff(1000, SOUTH_LOG);
    script.network.cut(NORTH_LOG, SOUTH_LOG);
    script.runMs(3000);
    long asGuest = script.count(GUEST_ORDER);
    script.runMs(2000);

    assertThat(script.count(GUEST_ORDER)).isPositive().isEqualTo(asGuest);
  }
}
