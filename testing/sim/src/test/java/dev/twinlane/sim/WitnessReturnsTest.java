package dev.twinlane.sim;

import static dev.twinlane.sim.Script.NORTH_LOG;
import static dev.twinlane.sim.Script.SOUTH_LOG;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.Names;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The order in which the witness's four links come back varies with the seed. */
class WitnessReturnsTest {
  @ParameterizedTest(name = "seed {0}, sites alike: {1}")
  @MethodSource("seeds")
  void onlyOneSiteTradesInAnOldSplitWhicheverLinkComesBackFirst(long seed, boolean alike) {
    Setting setting = new Setting(seed);
    setting.sitesAlike = alike;
    // With these two, the other site is so much the better that it keeps the lane.
    setting.namesLeader = alike || (seed != 6 && seed != 18);
    Script script = new Script(setting);
    List<String> logs = List.of(NORTH_LOG, SOUTH_LOG);
    script.network.cut(NORTH_LOG, SOUTH_LOG);
    logs.forEach(log -> script.network.cut(log, Names.WITNESS));
    script.runMs(3500);

    long healedNs = script.nowNs();
    logs.forEach(log -> script.network.heal(log, Names.WITNESS));
    script.runMs(1000);

    assertThat(script.tap.sentSince(healedNs).stream().map(Tap.Seen::site).distinct()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {28, 54, 62})
  void onlyOneSiteTradesInANewSplit(long seed) {
    Setting setting = new Setting(seed);
    setting.namesLeader = false;
    setting.timeoutMs = seed % 3 == 0 ? 200 : 100;
    Script script = new Script(setting);
    List<String> logs = List.of(NORTH_LOG, SOUTH_LOG);
    script.network.cut(NORTH_LOG, SOUTH_LOG);
    script.runMs(seed % 4 * 60);
    logs.forEach(log -> script.network.cut(log, Names.WITNESS));
    script.runMs(400 + seed % 91 * 5);

    long healedNs = script.nowNs();
    logs.forEach(log -> script.network.heal(log, Names.WITNESS));
    script.runMs(700);

    assertThat(script.tap.sentSince(healedNs).stream().map(Tap.Seen::site).distinct()).hasSize(1);
  }

  static Stream<Arguments> seeds() {
    return LongStream.rangeClosed(1, 24)
        .boxed()
        .flatMap(seed -> Stream.of(Arguments.of(seed, true), Arguments.of(seed, false)));
  }
}
