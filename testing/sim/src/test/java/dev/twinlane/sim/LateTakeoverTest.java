package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.fakes.World.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.KnownBug;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** North dies while it trades, soon after some other trouble. */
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

  @Test
  @ExpectedToFail(
      value = "K416: after a cold start, a standby that is behind must replay before it takes over",
      withExceptions = KnownBug.class)
  void norDoesOneAfterAColdStart() {
    script.powerOff(
        3000, Script.NORTH_LOG, Script.SOUTH_LOG, Script.NORTH_WORKER, Script.SOUTH_WORKER);
    script.runMs(2999);
    slowSouthDown();
    script.runMs(600);

    KnownBug.costs("intents that expired", expiredFromNorthsDeathOn(), 300);
  }

  @Test
  @ExpectedToFail(
      value = "NC35: a standstill that is over has earned a long lease",
      withExceptions = KnownBug.class)
  void standstillThatIsOverDoesNotHoldUpTheTakeover() {
    List<String> members = List.of(Script.NORTH_LOG, Script.SOUTH_LOG, Names.WITNESS);
    script.runMs(1000);
    members.forEach(member -> script.node(member).stallDisk(true));
    script.runMs(1000);
    members.forEach(member -> script.node(member).stallDisk(false));
    script.runMs(60);

    KnownBug.costs("intents that expired", expiredFromNorthsDeathOn(), 100);
  }

  private long expiredAtNorthsDeath() {
    slowSouthDown();
    script.runMs(3500);
    return script.count("cancelled") + expiredFromNorthsDeathOn();
  }

  /** Its worker then needs most of a core to keep up. */
  private void slowSouthDown() {
    for (int strategy = 0; strategy < Setting.KINDS.size(); strategy++) {
      script.stage.checks.replicas().slow(Site.SOUTH, strategy, MILLISECOND_NS / 2);
    }
  }

  private long expiredFromNorthsDeathOn() {
    long before = script.count("cancelled");
    script.powerOff(9000, Script.NORTH_LOG, Script.NORTH_WORKER);
    script.runMs(4000);
    return script.count("cancelled") - before;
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
