package dev.twinlane.desk;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class SignalWaitsTest {
  @Test
  void onlySomeRequestsToOneStrategyWaitLong() {
    SignalWaits waits = new SignalWaits();
    Duration hour = Duration.ofHours(1);
    for (int i = 0; i < SignalWaits.MOST_PATIENT; i++) {
      assertThat(waits.begin("stalled", hour)).isEqualTo(hour);
    }
    assertThat(waits.begin("stalled", hour)).isEqualTo(SignalWaits.SHORT_WAIT);
    assertThat(waits.begin("sound", hour)).isEqualTo(hour);

    waits.end("stalled");
    waits.end("stalled");
    assertThat(waits.begin("stalled", hour)).isEqualTo(hour);
  }
}
