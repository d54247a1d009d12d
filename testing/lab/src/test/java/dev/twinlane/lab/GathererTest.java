package dev.twinlane.lab;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GathererTest {
  @ParameterizedTest
  @CsvSource({"0, 100, 4", "0, 30, 2", "0, 29, 1", "2, 0, 3", "2, 70, 4"})
  void roundHasTheLanesThatFitAndAtLeastOne(int first, long room, int end) {
    assertThat(Gatherer.endOfRound(new long[] {10, 20, 30, 40}, first, room)).isEqualTo(end);
  }
}
