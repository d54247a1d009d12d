package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.fakes.World.SECOND_NS;
import static dev.twinlane.sim.Script.NORTH_LOG;
import static dev.twinlane.sim.Script.SOUTH_LOG;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.KnownBug;
import dev.twinlane.io.Names;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** P9 when the site that the witness chose falls sick. Intents keep the default age limit. */
class SickLeaderStoriesTest {
  @ParameterizedTest
  @CsvSource({"1, 40", "2, 40", "3, 40"})
  void noIntentExpiresWhenEachSitesDiskStallsInASplit(long seed, long timeoutMs) {
    assertThat(expiredBehindEachSitesDiskInASplit(script(seed, timeoutMs))).isZero();
  }

  private static int expiredBehindEachSitesDiskInASplit(Script script) {
    int total = 0;
    script.network.cut(NORTH_LOG, SOUTH_LOG);
    for (int stall = 0; stall < 2; stall++) {
      script.runMs(4000);
      String chosen = leader(script);
      int expired = expired(script);
      script.node(chosen).stallDisk(true);
      script.runMs(1500);
      script.node(chosen).stallDisk(false);
      script.runMs(1500);

      total += expired(script) - expired;
    }
    return total;
  }

  @Test
  @ExpectedToFail(
      value = "FAR: the witness waits three timeouts, and the next leader one more",
      withExceptions = KnownBug.class)
  void noIntentExpiresWhenADiskStallsInASplitWithALongTimeout() {
    KnownBug.costs("expired intents", expiredBehindEachSitesDiskInASplit(script(1, 200)), 280);
  }

  @ParameterizedTest
  @CsvSource({"1, 40, true", "2, 40, false", "1, 200, true", "2, 200, false"})
  void noIntentExpiresWhenTheSiteChosenForAHealedSplitFallsSick(
      long seed, long timeoutMs, boolean disk) {
    Script script = script(seed, timeoutMs);
    String chosen = "";
    for (int split = 0; split < 2; split++) {
      script.runMs(2000);
      script.network.cut(NORTH_LOG, SOUTH_LOG);
      script.runMs(3000);
      chosen = leader(script);
      script.network.heal(NORTH_LOG, SOUTH_LOG);
    }
    script.runMs(800);
    int expired = expired(script);
    if (disk) {
      script.node(chosen).stallDisk(true);
    } else {
      script.network.cut(chosen, Names.EXCHANGE);
    }
    script.runMs(3000);

    assertThat(script.tap.sentSince(script.nowNs() - SECOND_NS)).isNotEmpty();
    assertThat(expired(script) - expired).isZero();
  }

  private static Script script(long seed, long timeoutMs) {
    Setting setting = new Setting(seed);
    setting.marketNs = 40 * SECOND_NS;
    setting.timeoutMs = timeoutMs;
    setting.maxAgeNs = 500 * MILLISECOND_NS;
    return new Script(setting);
  }

  private static String leader(Script script) {
    return script.lane(NORTH_LOG).member().role().equals("leader") ? NORTH_LOG : SOUTH_LOG;
  }

  private static int expired(Script script) {
    return script.stage.checks.orders().waits().cancelled();
  }
}
