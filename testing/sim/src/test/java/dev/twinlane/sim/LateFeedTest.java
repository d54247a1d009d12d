package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.fakes.World.SECOND_NS;
import static dev.twinlane.sim.Script.NORTH_LOG;
import static dev.twinlane.sim.Script.SOUTH_LOG;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.admin.health.AlertKind;
import dev.twinlane.admin.health.Health;
import dev.twinlane.io.Names;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** However the feed fails at both sites, it is one silence, and the status tells of all of it. */
class LateFeedTest {
  private static final List<String> LOG_NODES = List.of(NORTH_LOG, SOUTH_LOG);

  private final Script script = new Script(setting());

  /** A letter for each look: T if all trade, N if none does and an alert says so, or else ?. */
  private final StringBuilder looks = new StringBuilder();

  private static Setting setting() {
    Setting setting = Setting.northTrades(1);
    setting.marketNs = 60 * SECOND_NS;
    setting.maxAgeNs = 5 * SECOND_NS;
    setting.logMemoryBytes = 8 << 20;
    return setting;
  }

  @Test
  void feedThatTurnsLateStopsTradingUntilItIsLevelWithLogTime() {
    LOG_NODES.forEach(node -> script.network.slowOneWay(Names.EXCHANGE, node, 2 * SECOND_NS));
    script.runMs(1000);
    watch(4000);
    assertThat(looks).matches("N+");

    watch(5000);
    assertThat(looks).matches("N+T+");
    assertThat(script.tap.sentSince(script.nowNs() - SECOND_NS)).isNotEmpty();
    assertOneSilence();
  }

  @Test
  void feedThatComesInBurstsIsSilentUntilItFlows() {
    for (int burst = 0; burst < 5; burst++) {
      LOG_NODES.forEach(node -> script.network.cut(node, Names.EXCHANGE));
      watch(1400);
      script.network.healAll();
      watch(100);
      if (burst == 1) {
        looks.setLength(0);
      }
    }
    assertThat(looks).matches("N+");

    watch(2500);
    assertThat(looks).matches("N+T+");
    assertThat(script.tap.sentSince(script.nowNs() - 500 * MILLISECOND_NS)).isNotEmpty();
  }

  @ParameterizedTest
  @CsvSource({"300, 400, T+", "400, 600, N+", "600, 600, N+", "800, 800, N+", "500, 900, N+"})
  void statusKeepsToOneAnswerWhileTheFeedComesInShortBursts(
      int evenGapMs, int oddGapMs, String expected) {
    for (int burst = 0; burst < 8; burst++) {
      LOG_NODES.forEach(node -> script.network.cut(node, Names.EXCHANGE));
      watch(burst % 2 == 0 ? evenGapMs : oddGapMs);
      script.network.healAll();
      watch(100);
      if (burst == 3) {
        // The first silence may be the only one, and ends at once. The second shows the bursts.
        looks.setLength(0);
      }
    }
    assertThat(looks).matches(expected);
    watch(2500);
    assertThat(looks).matches("N*T+");
  }

  private void assertOneSilence() {
    assertThat(script.node(NORTH_LOG).alarms())
        .filteredOn(alarm -> alarm.contains("the feed is silent"))
        .hasSize(1);
  }

  private void watch(long durationMs) {
    for (long ms = 0; ms < durationMs; ms += 100) {
      script.runMs(80);
      Health health = script.health();
      long trading = health.strategies().stream().filter(Health.StrategyHealth::trading).count();
      boolean alerted =
          health.alerts().stream().anyMatch(a -> a.name() == AlertKind.STRATEGY_NOT_TRADING);
      if (alerted) {
        looks.append(trading == 0 ? 'N' : '?');
      } else {
        looks.append(trading == health.strategies().size() ? 'T' : '?');
      }
    }
  }
}
