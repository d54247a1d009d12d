package dev.twinlane.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.feed.mold.MoldReceiver;
import org.junit.jupiter.api.Test;

/** Only a handler that will not soon catch up by itself should take other books. */
class LagTest {
  private final MoldReceiver receiver = new MoldReceiver(1024, messages -> {});
  private final Lag lag = new Lag(receiver);
  private long nowNs = Rig.MS;

  @Test
  void aHandlerThatGainsGroundFastIsLeftToCatchUp() {
    assertThat(longestTryMs(1700, 2500)).isLessThan(1000);
  }

  @Test
  void oneThatGainsItSlowlyIsNot() {
    assertThat(longestTryMs(1050, 1800)).isGreaterThan(1500);
  }

  @Test
  void aPauseOfTheProcessIsNoTry() {
    longestTryMs(0, 10);
    lag.look(nowNs + 5000 * Rig.MS);

    assertThat(lag.triedNs()).isLessThan(200 * Rig.MS);
  }

  /** The feed brings 1,000 messages a millisecond, and starts two million ahead. */
  private long longestTryMs(int appliedEachMs, int ms) {
    long longestNs = 0;
    receiver.begin("MONDAY    ");
    for (int i = 0; i < ms; i++, nowNs += Rig.MS) {
      receiver.onPublished(2_000_000 + 1000L * i);
      receiver.moveTo(receiver.session(), receiver.next() + appliedEachMs);
      lag.look(nowNs);
      longestNs = Math.max(longestNs, lag.triedNs());
    }
    return longestNs / Rig.MS;
  }
}
