package dev.twinlane.node.lane.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.wire.SignalEntry.Published;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SignalSourcesTest {
  @Test
  void onlyAPublishersOwnLongSilentSourceMakesRoom() {
    SignalSources full = new SignalSources();
    full.apply(batch("zed", "0", 1));
    for (int i = 0; i < SignalSources.MOST_OF_A_PUBLISHER; i++) {
      full.apply(batch("ann", "" + i, 2 + i));
    }
    full.apply(batch("ann", "0", 9000));
    SignalSources sources = full.copy();
    assertThat(sources.count(0)).isEqualTo(9000);
    assertThat(sources.hasRoom("ann", Duration.ofMinutes(59).toNanos())).isFalse();
    assertThat(sources.hasRoom("ann", Duration.ofMinutes(61).toNanos())).isTrue();
    assertThat(sources.hasRoom("zed", 0)).isTrue();
    sources.apply(batch("ann", "new", 9001));
    assertThat(sources.last(0, "ann", "1")).isEmpty();
    assertThat(sources.last(0, "ann", "0")).isPresent();
    assertThat(sources.last(0, "zed", "0")).isPresent();
  }

  private static Published batch(String publisher, String source, int through) {
    return new Published(0, publisher, source, through, 0, through, 0, "");
  }
}
