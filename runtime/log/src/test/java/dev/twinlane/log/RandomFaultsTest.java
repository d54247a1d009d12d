package dev.twinlane.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** {@code -Dseeds=A..B} runs other seeds, and {@code -Dtrace=true} prints what happens. */
class RandomFaultsTest {
  @Test
  void oneHistorySurvivesAndProgressResumes() {
    String[] range = System.getProperty("seeds", "1..250").split("\\.\\.", 2);
    List<String> failures =
        LongStream.rangeClosed(Long.parseLong(range[0]), Long.parseLong(range[1]))
            .parallel()
            .mapToObj(RandomFaultsTest::failureOf)
            .flatMap(Optional::stream)
            .toList();
    assertThat(failures).isEmpty();
  }

  private static Optional<String> failureOf(long seed) {
    try {
      new RandomFaults(seed).run();
      return Optional.empty();
    } catch (AssertionError | RuntimeException e) {
      Throwable cause = e.getCause() == null ? e : e.getCause();
      return Optional.of(
          "\nseed "
              + seed
              + ": "
              + e
              + " at "
              + Arrays.stream(cause.getStackTrace()).limit(4).toList());
    }
  }
}
