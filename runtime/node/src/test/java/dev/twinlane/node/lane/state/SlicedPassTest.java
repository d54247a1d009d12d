package dev.twinlane.node.lane.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlicedPassTest {
  private static final long PERIOD_NS = 4_000_000;

  @ParameterizedTest
  @CsvSource({
    "5, 100, 1, 5",
    "200, 100, 2, 32",
    "2000, 100, 8, 32",
    "200, 4000, 1, 200",
    "2000, 4000, 8, 256"
  })
  void everyStrategyHasItsTurnInOrderAndNoStepIsLong(
      int strategies, long pollUs, int periods, int longestStep) {
    List<Integer> all = IntStream.range(0, strategies).boxed().toList();
    SlicedPass pass = new SlicedPass(PERIOD_NS);
    List<Integer> seen = new ArrayList<>();
    for (long nowNs = 0; nowNs <= periods * PERIOD_NS; nowNs += pollUs * 1000) {
      int count = pass.advance(strategies, nowNs);
      assertThat(count).isLessThanOrEqualTo(longestStep);
      IntStream.range(0, count).forEach(i -> seen.add(pass.get(all, i)));
    }
    assertThat(seen).startsWith(all.toArray(Integer[]::new));
  }
}
