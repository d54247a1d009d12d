package dev.twinlane.bench.aeron;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.twinlane.lab.scenario.Scenario;
import dev.twinlane.market.Market;
import dev.twinlane.market.MarketConfig;
import java.nio.file.Path;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

class RepliesTest {
  private static final long MS = 1_000_000;
  private static final long LOST = -1;

  @Test
  void latencyCountsFromTheScheduleWithinTheWindow() {
    ObjectNode report = play(false, tick -> tick * 1000);
    assertThat(report.path("passed").asBoolean()).isTrue();
    assertThat(report.has("failover_wait_us")).isFalse();
    assertThat(report.path("tick_to_order_us").toString())
        .isEqualTo(
            "{\"count\":200,\"p50\":1990.0,\"p99\":2970.0,\"p999\":2990.0,\"max\":2990.0,"
                + "\"first_second_p99\":1980.0}");
    assertThat(report.path("percentiles_us")).hasSize(40);
    assertThat(report.at("/percentiles_us/9").toString()).isEqualTo("[90.0,2790.0]");
    assertThat(report.at("/percentiles_us/39").toString()).isEqualTo("[99.99,2990.0]");
  }

  @Test
  void aLostTickWaitsUntilTheNextReplyAndIsInNoPercentile() {
    LongUnaryOperator outage = tick -> tick >= 1500 && tick < 1900 ? LOST : 3 * MS;
    ObjectNode report = play(true, outage);
    assertThat(report.path("passed").asBoolean()).isTrue();
    assertThat(report.path("failover_wait_us").asDouble()).isEqualTo(403_000);
    assertThat(report.path("lost_replies").asInt()).isEqualTo(40);
    assertThat(report.at("/tick_to_order_us/max").asDouble()).isEqualTo(3000);
    assertThat(play(false, outage).path("passed").asBoolean()).isFalse();
  }

  @Test
  void aClusterThatNeverResumesFails() {
    ObjectNode report = play(true, tick -> tick >= 1500 ? LOST : 3 * MS);
    assertThat(report.path("passed").asBoolean()).isFalse();
    assertThat(report.path("failover_wait_us").asDouble()).isEqualTo(1e300);
  }

  @Test
  void thereAreAsManyRepliesAsOrders() {
    Scenario open = Scenario.load(Path.of("../../scenarios/open.toml"));
    assertThat(open.ticksPerOrder()).isEqualTo(673);
  }

  /** Plays a tick a millisecond for 4 s, of which every tenth asks. */
  private static ObjectNode play(boolean hadFault, LongUnaryOperator delayNs) {
    Market market = Market.load(MarketConfig.steady(1, 1000), 1, 4000 * MS);
    Replies replies = new Replies(market, 4000, 10, new Scenario.Window(1000 * MS, 3000 * MS));
    for (long tick = 0; tick < replies.ticks(); tick++) {
      if (replies.asks(tick) && delayNs.applyAsLong(tick) != LOST) {
        replies.onReply(tick, tick * MS + delayNs.applyAsLong(tick));
      }
    }
    ObjectNode report = JsonNodeFactory.instance.objectNode();
    replies.writeTo(report, hadFault);
    return report;
  }
}
