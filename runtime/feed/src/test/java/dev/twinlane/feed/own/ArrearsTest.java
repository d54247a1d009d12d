package dev.twinlane.feed.own;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ArrearsTest {
  private static final long MS = 1_000_000;

  private final Arrears arrears = new Arrears();
  private long nowNs = 100_000 * MS;

  @Test
  void aWaitIsUsualOnlyWhileItRecurs() {
    waitFor(500);
    assertThat(arrears.usualNs()).isZero();
    waitFor(500);
    assertThat(arrears.usualNs()).isEqualTo(500 * MS);

    nowNs += 3000 * MS;
    arrears.look(nowNs, nowNs, nowNs);
    assertThat(arrears.usualNs()).isZero();
  }

  private void waitFor(long ms) {
    long newsNs = nowNs += ms * MS;
    long ownNs = newsNs - ms * MS;
    arrears.look(ownNs, newsNs, nowNs);
    nowNs += ms * MS;
    assertThat(arrears.look(ownNs, newsNs, nowNs)).isEqualTo(ms * MS);
    assertThat(arrears.look(nowNs, newsNs, nowNs)).isZero();
  }
}
