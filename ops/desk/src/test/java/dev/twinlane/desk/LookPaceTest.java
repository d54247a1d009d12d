package dev.twinlane.desk;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;

class LookPaceTest {
  private static final long MILLISECOND_NS = 1_000_000;

  private final LookPace pace = new LookPace();

  @Test
  void onlyANewStopIsLookedAtAgainSoon() {
    assertThat(dueMs(0)).isEqualTo(500);
    assertThat(dueMs(500, "worker 1")).isEqualTo(750);
    assertThat(dueMs(750, "worker 1")).isEqualTo(1250);
  }

  @Test
  void readersLookWithinTheHoldIsNotTheSecondLook() {
    assertThat(dueMs(0, "worker 1")).isEqualTo(250);
    assertThat(dueMs(100, "worker 1")).isEqualTo(250);
    assertThat(dueMs(250, "worker 1")).isEqualTo(750);
  }

  private long dueMs(long askedMs, String... stops) {
    return pace.after(askedMs * MILLISECOND_NS, Set.of(stops)) / MILLISECOND_NS;
  }
}
