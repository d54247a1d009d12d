package dev.twinlane.sim;

import static dev.twinlane.fakes.World.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A lane has so many strategies that its passes over them are paced, and most of them rest. */
class CrowdedLaneTest {
  private static final int QUIET = 520;
  private static final int ALL = QUIET + Setting.KINDS.size();

  @Test
  void allStayReadyFailOverInTimeAndAreLoadedAgainWithFewNewStreams() {
    Setting setting = Setting.northTrades(1);
    setting.quiet = QUIET;
    setting.timeoutMs = 40;
    setting.snapshotIntervalMs = 300_000;
    setting.logMemoryBytes = 8 << 20;
    setting.marketNs = 30 * SECOND_NS;
    Script script = new Script(setting);
    long grants = script.count("grant");
    script.runMs(1000);
    assertThat(script.count("grant")).isEqualTo(grants);
    assertThat(script.lane(Script.SOUTH_LOG).strategies())
        .hasSize(ALL)
        .allMatch(one -> one.trading() && one.standbyReady() && one.emission().flowing());

    int subscriptions = script.tap.subscriptions;
    script.powerOff(500, Script.NORTH_WORKER);
    script.runMs(100);
    assertThat(script.count("grant")).isEqualTo(grants + ALL);
    script.awaitHealth();
    assertThat(script.tap.subscriptions - subscriptions).isLessThan(QUIET * 2 / 3);
  }
}
