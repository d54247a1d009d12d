package dev.twinlane.gateway.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RandomReportsTest {
  /** What the classes of release 0.4.0 give for these seeds. */
  private static final long FORMER_RELEASE = 223394669841L;

  /** Likewise, of release 0.5.0. */
  private static final long RELEASE_0_5 = 118559192545L;

  private static RandomReports play(long seed, int version, boolean restarts) {
    RandomReports reports = new RandomReports(seed, version);
    for (int step = 0; step < 2000; step++) {
      reports.step();
      if (restarts && step % 7 == 0) {
        reports.restart();
      }
    }
    return reports;
  }

  @Test
  void atVersion3TheStateDoesAndStoresWhatTheFormerReleaseDoes() {
    assertThat(LongStream.rangeClosed(1, 100).map(seed -> play(seed, 3, false).checksum()).sum())
        .isEqualTo(FORMER_RELEASE);
  }

  @Test
  void atVersion4ItDoesWhatRelease05Does() {
    assertThat(
            LongStream.rangeClosed(1, 50).map(seed -> play(seed, 4, false).checksumOfDeeds()).sum())
        .isEqualTo(RELEASE_0_5);
  }

  @ParameterizedTest
  @CsvSource({"4, 30", "5, 10", "6, 10"})
  void aMemberThatStartsFromASummaryDoesWhatTheOtherDoes(int version, int seeds) {
    for (long seed = 1; seed <= seeds; seed++) {
      assertThat(play(seed, version, true).checksum())
          .as("seed " + seed)
          .isEqualTo(play(seed, version, false).checksum());
    }
  }
}
