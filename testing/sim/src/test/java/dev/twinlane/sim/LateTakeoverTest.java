package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.fakes.World.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.KnownBug;
import dev.twinlane.io.Site;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** North dies while it trades, and South's worker needs most of a core to keep up. */
class LateTakeoverTest {
  private final Script script = new Script(setting());

  @Test
  void standbyThatIsLevelLetsNothingExpire() {
    assertThat(expiredAtNorthsDeath()).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "K403: a worker that has just restarted must replay before it takes over",
      withExceptions = KnownBug.class)
  void norDoesOneThatHasJustRestarted() {
    script.powerOff(3000, Script.SOUTH_WORKER);

    KnownBug.costs("intents that expired", expiredAtNorthsDeath(), 100);
  }

  private long expiredAtNorthsDeath() {
    for (int strategy = 0; strategy < Setting.KINDS.size(); strategy++) {
      script.stage.checks.replicas().slow(Site.SOUTH, strategy, MILLISECOND_NS / 2);
    }
    script.runMs(3500);
    script.powerOff(9000, Script.NORTH_LOG, Script.NORTH_WORKER);
    script.runMs(4000);
    return script.count("cancelled");
  }

  private static Setting setting() {
    Setting setting = Setting.northTrades(1);
    setting.sitesAlike = true;
    setting.timeoutMs = 40;
    setting.maxAgeNs = 500 * MILLISECOND_NS;
    setting.marketNs = 30 * SECOND_NS;
    return setting;
  }
}
