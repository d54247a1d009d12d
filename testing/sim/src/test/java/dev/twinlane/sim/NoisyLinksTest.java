package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.fakes.World.SECOND_NS;
import static dev.twinlane.sim.Script.NORTH_LOG;
import static dev.twinlane.sim.Script.NORTH_WORKER;
import static dev.twinlane.sim.Script.SOUTH_LOG;
import static dev.twinlane.sim.Script.SOUTH_WORKER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.KnownBug;
import dev.twinlane.io.Names;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Every link holds everything for a moment, about once in 5 s, each at its own times. */
class NoisyLinksTest {
  private static final long NOISE_MS = 30_000;
  private static final List<List<String>> LINKS =
      List.of(
          List.of(NORTH_LOG, SOUTH_LOG),
          List.of(NORTH_LOG, Names.WITNESS),
          List.of(SOUTH_LOG, Names.WITNESS),
          List.of(Names.EXCHANGE, NORTH_LOG, NORTH_WORKER),
          List.of(Names.EXCHANGE, SOUTH_LOG, SOUTH_WORKER),
          List.of(NORTH_LOG, NORTH_WORKER),
          List.of(SOUTH_LOG, SOUTH_WORKER));

  /** The first hiccup cannot be told from a death, so each emitter may move once. */
  @ParameterizedTest
  @CsvSource({"1, 50", "2, 150"})
  void emittersStayAndADeathStillCostsLittle(long seed, long hiccupMs) {
    Setting setting = new Setting(seed);
    setting.timeoutMs = 40;
    setting.sitesAlike = true;
    setting.maxAgeNs = 500 * MILLISECOND_NS;
    setting.marketNs = NOISE_MS * MILLISECOND_NS + 5 * SECOND_NS;
    Script script = new Script(setting);
    long grants = script.count("grant");
    Random random = new Random(seed);
    for (long ms = 0; ms < NOISE_MS; ms += 10) {
      for (List<String> ends : LINKS) {
        if (random.nextInt(500) == 0) {
          for (String end : ends.subList(1, ends.size())) {
            script.network.hiccup(ends.get(0), end, hiccupMs * MILLISECOND_NS);
            script.network.hiccup(end, ends.get(0), hiccupMs * MILLISECOND_NS);
          }
        }
      }
      script.runMs(10);
    }
    assertThat(script.count("grant") - grants).isLessThanOrEqualTo(Setting.KINDS.size());

    script.runMs(400);
    long diedNs = script.nowNs();
    script.powerOff(5000, Names.worker(script.tap.sent.get(script.tap.sent.size() - 1).site(), 1));
    script.runMs(1000);
    var waits = script.stage.checks.orders().waits();
    assertThat(waits.cancelled()).isZero();
    assertThat(Arrays.stream(waits.between(diedNs, script.nowNs())).max().orElseThrow())
        .isBetween(20 * MILLISECOND_NS, 250 * MILLISECOND_NS);
  }

  @Test
  @ExpectedToFail(
      value = "K415: a first stall that outlasts the failure timeout cannot be told from a death",
      withExceptions = KnownBug.class)
  void oneShortStallMovesNoEmitter() {
    Setting setting = Setting.northTrades(1);
    setting.timeoutMs = 40;
    setting.maxAgeNs = 500 * MILLISECOND_NS;
    Script script = new Script(setting);
    long grants = script.count("grant");
    script.node(NORTH_WORKER).pauseFor(100 * MILLISECOND_NS);
    script.runMs(1000);

    assertThat(script.count("cancelled")).isZero();
    KnownBug.costs("moves", script.count("grant") - grants, Setting.KINDS.size());
  }
}
