package dev.twinlane.node.lane.sequence;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FeedWatchTest {
  private final FeedWatch watch = new FeedWatch(100 * MILLISECOND_NS);

  @Test
  void silenceIsNoticedInTimeThoughOneWorkersWordIsOlderThanTheOthers() {
    look(0, 0);
    long ms = 0;
    while (!watch.feedStands()) {
      ms += 10;
      look(ms - 8, ms);
      look(ms + 1, ms + 1);
    }
    assertThat(ms).isEqualTo(500);
  }

  @Test
  void aFeedThatFallsSecondsBehindCountsAsSilent() {
    boolean stood = false;
    for (long ms = 0; ms < 4000; ms += 10) {
      watch.look(1 + ms / 400, ms * MILLISECOND_NS, ms * MILLISECOND_NS);
      stood |= watch.feedStands();
    }

    assertThat(stood).isTrue();
  }

  private void look(long venueMs, long nowMs) {
    watch.look(1, venueMs * MILLISECOND_NS, nowMs * MILLISECOND_NS);
  }
}
