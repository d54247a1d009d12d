package dev.twinlane.sim;

import static dev.twinlane.sim.Script.NORTH_LOG;
import static dev.twinlane.sim.Script.SOUTH_LOG;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.Names;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The order in which the witness's four links come back varies with the seed. */
class WitnessReturnsTest {
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void onlyOneSiteTradesInAnOldSplitWhicheverLinkComesBackFirst(long seed) {
    Script script = new Script(new Setting(seed));
    List<String> logs = List.of(NORTH_LOG, SOUTH_LOG);
    script.network.cut(NORTH_LOG, SOUTH_LOG);
    logs.forEach(log -> script.network.cut(log, Names.WITNESS));
    script.runMs(3500);

    long healedNs = script.nowNs();
    logs.forEach(log -> script.network.heal(log, Names.WITNESS));
    script.runMs(1000);

    assertThat(script.tap.sentSince(healedNs).stream().map(Tap.Seen::site).distinct()).hasSize(1);
  }

  static LongStream seeds() {
    return LongStream.rangeClosed(1, 24);
  }
}
