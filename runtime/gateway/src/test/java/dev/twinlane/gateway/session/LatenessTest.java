package dev.twinlane.gateway.session;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LatenessTest {
  private static final long MS = 1_000_000L;
  private static final long EPOCH_NS = 1_800_000_000_000L * MS;

  private final Lateness lateness = new Lateness();

  @Test
  void aMomentInWhichTheVenuesTimeLaggedHereMakesNoLaterDataLate() {
    assertThat(isLate(0, 5, 5)).isFalse();
    assertThat(isLate(1000, 400, 1005)).isFalse();

    assertThat(isLate(1100, 1105, 1105)).as("as prompt as ever").isFalse();
    assertThat(isLate(1200, 1500, 1500)).as("300 ms on its way").isTrue();
    assertThat(isLate(1600, 1605, 1605)).as("caught up").isFalse();
  }

  @Test
  void aMonotonicClockThatRunsFastMakesNoDataLate() {
    for (long ms = 0; ms < 8000; ms += 100) {
      assertThat(isLate(ms, ms + 5, ms * 11 / 10 + 5)).isFalse();
    }
    assertThat(isLate(8000, 8300, 9130)).isTrue();
  }

  private boolean isLate(long sentMs, long venueTimeMs, long monotonicMs) {
    return lateness.isLate(EPOCH_NS + sentMs * MS, EPOCH_NS + venueTimeMs * MS, monotonicMs * MS);
  }
}
