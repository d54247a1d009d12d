package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.fakes.World.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.KnownBug;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * North dies while it trades, soon after some other trouble. What the open bugs cost depends on the
 * moment of the death, so each is played several times.
 */
class LateTakeoverTest {
  @Test
  void standbyThatIsLevelLetsNothingExpire() {
    assertThat(expiredAtNorthsDeath(new Script(setting(1)))).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "K403: a worker that has just restarted must replay before it takes over",
      withExceptions = KnownBug.class)
  void norDoesOneThatHasJustRestarted() {
    LongSummaryStatistics expired =
        overSeeds(
            script -> {
              script.powerOff(3000, Script.SOUTH_WORKER);
              return expiredAtNorthsDeath(script);
            });

    KnownBug.costs("intents that expired", expired.getMax(), 150);
  }

  @Test
  @ExpectedToFail(
      value = "K416: after a cold start, a standby that is behind must replay before it takes over",
      withExceptions = KnownBug.class)
  void norDoesOneAfterAColdStart() {
    LongSummaryStatistics expired =
        overSeeds(
            script -> {
              script.powerOff(
                  3000,
                  Script.NORTH_LOG,
                  Script.SOUTH_LOG,
                  Script.NORTH_WORKER,
                  Script.SOUTH_WORKER);
              script.runMs(2999);
              slowSouthDown(script);
              script.runMs(600);
              return expiredFromNorthsDeathOn(script);
            });

    KnownBug.costs("intents that expired", expired.getMax(), 300);
  }

  @Test
  @ExpectedToFail(
      value = "NC35: a standstill that is over has earned a long lease",
      withExceptions = KnownBug.class)
  void standstillThatIsOverDoesNotHoldUpTheTakeover() {
    List<String> members = List.of(Script.NORTH_LOG, Script.SOUTH_LOG, Names.WITNESS);
    long most = 0;
    for (long laterMs = 20; laterMs <= 60; laterMs += 20) {
      Script script = new Script(setting(1));
      script.runMs(1000);
      members.forEach(member -> script.node(member).stallDisk(true));
      script.runMs(1000);
      members.forEach(member -> script.node(member).stallDisk(false));
      script.runMs(laterMs);
      most = Math.max(most, expiredFromNorthsDeathOn(script));
    }

    KnownBug.costs("intents that expired", most, 100);
  }

  private static LongSummaryStatistics overSeeds(ToLongFunction<Script> story) {
    return LongStream.rangeClosed(1, 6)
        .map(seed -> story.applyAsLong(new Script(setting(seed))))
        .summaryStatistics();
  }

  private static long expiredAtNorthsDeath(Script script) {
    slowSouthDown(script);
    script.runMs(3500);
    return script.count("cancelled") + expiredFromNorthsDeathOn(script);
  }

  /** Its worker then needs most of a core to keep up. */
  private static void slowSouthDown(Script script) {
    for (int strategy = 0; strategy < Setting.KINDS.size(); strategy++) {
      script.stage.checks.replicas().slow(Site.SOUTH, strategy, MILLISECOND_NS / 2);
    }
  }

  private static long expiredFromNorthsDeathOn(Script script) {
    long before = script.count("cancelled");
    script.powerOff(9000, Script.NORTH_LOG, Script.NORTH_WORKER);
    script.runMs(4000);
    return script.count("cancelled") - before;
  }

  private static Setting setting(long seed) {
    Setting setting = Setting.northTrades(seed);
    setting.sitesAlike = true;
    setting.timeoutMs = 40;
    setting.maxAgeNs = 500 * MILLISECOND_NS;
    setting.marketNs = 30 * SECOND_NS;
    return setting;
  }
}
