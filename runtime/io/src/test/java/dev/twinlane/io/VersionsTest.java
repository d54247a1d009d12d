package dev.twinlane.io;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class VersionsTest {
  private final Versions next = new Versions("0.5.0", 3, 4);

  @Test
  void aLeaderRaisesAnExistingLogOnlyAsFarAsItMust() {
    assertThat(next.toLead(2, false)).isEqualTo(3);
    assertThat(next.toLead(3, false)).isEqualTo(3);
    assertThat(next.toLead(4, false)).isEqualTo(4);
    assertThat(next.toLead(0, true)).isEqualTo(4);
  }

  @Test
  void onlyReleasesThatShareAVersionRunTogether() {
    assertThat(next.overlap(new Versions("0.4.0", 3, 3))).isTrue();
    assertThat(next.overlap(new Versions("0.6.0", 4, 5))).isTrue();
    assertThat(next.overlap(new Versions("0.7.0", 5, 6))).isFalse();
    assertThat(new Versions("0.7.0", 5, 6).overlap(next)).isFalse();
  }
}
