package dev.twinlane.gateway.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.gateway.state.report.Execution;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RandomReportsTest {
  /** What the classes of release 0.4.0 give for these seeds. */
  private static final long FORMER_RELEASE = 223394669841L;

  private static long play(long seed, int version, boolean restarts) {
    RandomReports reports = new RandomReports(seed, version);
    for (int step = 0; step < 2000; step++) {
      reports.step();
      if (restarts && step % 7 == 0) {
        reports.restart();
      }
    }
    return reports.checksum();
  }

  @Test
  void atVersion3TheStateDoesAndStoresWhatTheFormerReleaseDoes() {
    assertThat(LongStream.rangeClosed(1, 100).map(seed -> play(seed, 3, false)).sum())
        .isEqualTo(FORMER_RELEASE);
  }

  @Test
  void aMemberThatStartsFromASummaryDoesWhatTheOtherDoes() {
    for (long seed = 1; seed <= 30; seed++) {
      assertThat(play(seed, Execution.CHECKED_FROM, true))
          .as("seed " + seed)
          .isEqualTo(play(seed, Execution.CHECKED_FROM, false));
    }
  }
}
