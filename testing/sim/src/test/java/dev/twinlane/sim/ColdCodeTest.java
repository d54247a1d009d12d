package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.fakes.World.SECOND_NS;
import static dev.twinlane.sim.Script.NORTH_LOG;
import static dev.twinlane.sim.Script.SOUTH_LOG;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.KnownBug;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Entry;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Code is slow until it has been compiled. The simulator has no compiler, so these slow it. */
class ColdCodeTest {
  private final Setting setting = Setting.northTrades(1);

  ColdCodeTest() {
    setting.timeoutMs = 40;
    setting.marketNs = 20 * SECOND_NS;
    setting.maxAgeNs = 500 * MILLISECOND_NS;
    setting.sitesAlike = true;
  }

  @Test
  @ExpectedToFail(
      value = "K407: a lane is handed to a restarted log node whose code for leading is cold",
      withExceptions = KnownBug.class)
  void noOrderWaitsLongWhenARestartedNodeFirstLeads() {
    Script script = new Script(setting);
    script.command(new Entry.Maintenance(Site.SOUTH, 0, true, "ann"));
    awaitLeader(script, NORTH_LOG);
    script.powerOff(200, SOUTH_LOG);
    script.runMs(3000);
    script.command(new Entry.Maintenance(Site.SOUTH, 0, false, "ann"));
    long fromNs = script.nowNs();
    script.command(new Entry.Maintenance(Site.NORTH, 0, true, "ann"));
    awaitLeader(script, SOUTH_LOG);
    script.node(SOUTH_LOG).slowRounds(35 * MILLISECOND_NS);
    script.runMs(300);
    script.node(SOUTH_LOG).slowRounds(0);
    script.runMs(1000);

    long[] waitsNs = script.stage.checks.orders().waits().between(fromNs, script.nowNs());
    long longestMs = Arrays.stream(waitsNs).max().orElseThrow() / MILLISECOND_NS;
    assertThat(script.count("cancelled")).isZero();
    KnownBug.costs("ms over the aim", Math.max(0, longestMs - 100), 200);
  }

  @Test
  @ExpectedToFail(
      value = "K412: intents expire while both twins replay an open in cold code",
      withExceptions = KnownBug.class)
  void noIntentExpiresAtAColdOpen() {
    setting.opens = false;
    Script script = new Script(setting);
    slowBothTwins(script, 4 * MILLISECOND_NS);
    script.stage.operator.openMarket();
    script.runMs(1500);
    slowBothTwins(script, 0);
    script.runMs(1000);
    long expired = script.count("cancelled");
    script.runMs(2000);

    assertThat(script.count("cancelled")).as("once the code is warm").isEqualTo(expired);
    script.awaitHealth();
    KnownBug.costs("expired intents", expired, 40);
  }

  private static void slowBothTwins(Script script, long entryNs) {
    for (Site site : Site.values()) {
      script.stage.checks.replicas().slow(site, 1, entryNs);
    }
  }

  private static void awaitLeader(Script script, String node) {
    long endNs = script.nowNs() + Script.PATIENCE_NS;
    while (!script.lane(node).member().role().equals("leader")) {
      assertThat(script.nowNs()).as("%s leads", node).isLessThan(endNs);
      script.runMs(2);
    }
  }
}
