package dev.twinlane.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.Observer;
import dev.twinlane.wire.StreamMessage;
import java.util.LongSummaryStatistics;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;

class NightTimeTest {
  @Test
  void theFeedsTimeKeepsAnEvenPaceWhileTheMarketIsClosed() {
    Rig rig = new Rig(1, "A");
    rig.awaitLogins();
    rig.world.runFor(Rig.SECOND);
    LongSummaryStatistics offsetsNs = new LongSummaryStatistics();
    rig.world.observe(
        new Observer() {
          @Override
          public void onSend(Route route, DirectBuffer buffer, int offset, int length) {
            if (route.service().equals(StreamMessage.FEED)
                && StreamMessage.CODEC.decode(buffer, offset, length)
                    instanceof StreamMessage.Heartbeat heartbeat) {
              offsetsNs.accept(heartbeat.timeNs() - rig.timeNs());
            }
          }
        });
    rig.world.runFor(Rig.SECOND);

    assertThat(offsetsNs.getCount()).isGreaterThan(100);
    assertThat(offsetsNs.getMax() - offsetsNs.getMin()).isLessThan(Rig.MS);
    assertThat(offsetsNs.getMin()).as("what timers' orders age by").isGreaterThan(-15 * Rig.MS);
  }
}
