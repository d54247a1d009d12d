package dev.twinlane.lab.shaper;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HiccupsTest {
  private static final int PERIODS = 200;

  @ParameterizedTest
  @CsvSource({"20, 1000", "400, 1000", "1000, 1000"})
  void holdsOnceAPeriodOnAverageAndNeverForLongerThanAsked(long lastNs, long everyNs) {
    Hiccups hiccups = new Hiccups(lastNs, everyNs, 7);
    Set<Long> releasesNs = new TreeSet<>();
    for (long dueNs = -everyNs * PERIODS / 2; dueNs < everyNs * PERIODS / 2; dueNs++) {
      long releaseNs = hiccups.releaseNs(dueNs);
      assertThat(releaseNs - dueNs).isBetween(0L, lastNs);
      if (releaseNs > dueNs) {
        releasesNs.add(releaseNs);
      }
    }

    assertThat(releasesNs).hasSizeBetween(PERIODS - 1, PERIODS + 1);
    assertThat(releasesNs.stream().map(timeNs -> Math.floorMod(timeNs, everyNs)).distinct())
        .as("they come at random times")
        .hasSizeGreaterThan(PERIODS / 2);
  }
}
