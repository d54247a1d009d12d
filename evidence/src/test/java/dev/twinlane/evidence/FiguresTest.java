package dev.twinlane.evidence;

import static dev.twinlane.evidence.Sample.NEVER;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FiguresTest {
  @TempDir Path directory;
  private final Sample s = new Sample();

  @Test
  void percentilesCoverTickCausedIntentsWhoseCauseIsInTheWindow() throws IOException {
    s.measureFromMs = 1000;
    s.measureToMs = 11_000;
    s.north(999, 1000);
    for (int i = 0; i < 990; i++) {
      s.north(1000 + 10 * i, 1000 + 10 * i + (i < 100 ? 2 : i < 500 ? 3 : 4));
    }
    for (int i = 0; i < 10; i++) {
      s.south(10_990 + i, 10_990 + i + 10 * (i + 1));
    }
    s.north(11_000, 11_400);
    s.send(s.save("maker", "timer", 5000, NEVER, "accepted"), 10, "north", 12_000, "accepted");

    JsonNode report = report();
    assertThat(report.get("tick_to_order_us").toString())
        .isEqualTo(
            "{\"count\":1000,\"p50\":3000.0,\"p99\":4000.0,\"p999\":90000.0,\"max\":100000.0,"
                + "\"first_second_p99\":2000.0,\"worst_strategy_p99\":100000.0,"
                + "\"worst_strategy\":\"twap\"}");
    assertThat(report.get("orders_per_second").asDouble()).isEqualTo(99.1);
    assertThat(report.get("tick_caused_share").asDouble()).isEqualTo(1004 / 1005.0);
    assertThat(report.get("failover_wait_us").isNull()).isTrue();
    assertThat(report.get("time_to_stop_us").isNull()).isTrue();
    assertThat(report.get("worst_age_overshoot_us").asDouble()).isEqualTo(-100_000);
  }

  @Test
  void theFloorIsThreeOneWayTripsAndASync() throws IOException {
    JsonNode report = report();
    assertThat(report.get("floor_us").asDouble()).isEqualTo(500 + 1000 + 1500 + 150);
    assertThat(report.get("sync_us").toString()).isEqualTo("{\"p50\":150.0,\"p99\":400.0}");
  }

  @Test
  void totalsAreSummedOverLanesAndStrategies() throws IOException {
    JsonNode report = report();
    assertThat(
            Stream.of(
                "ticks_sent",
                "deliveries",
                "intents",
                "cancelled_unsent",
                "state_bytes",
                "log_bytes_per_tick"))
        .map(field -> report.get(field).asLong())
        .containsExactly(1500L, 5000L, 2L, 0L, 12_288L, 18L);
    assertThat(report.at("/processes/witness").toString())
        .isEqualTo("{\"cpu_seconds\":1.5,\"peak_memory_bytes\":1048576}");
    assertThat(report.get("promises")).hasSize(8).allMatch(JsonNode::booleanValue);
  }

  @Test
  void theFailoverWaitCoversTheWholeRunAndIgnoresRefusedCopies() throws IOException {
    s.measureToMs = 500;
    Sample.Saved intent = s.save(1000, "accepted");
    s.fault("pause", "north", 1001, 4000).grant("maker", 20, "south", 1170);
    s.send(intent, 20, "south", 1180, "accepted").send(intent, 10, "north", 4001, "stale-epoch");
    JsonNode report = report();
    assertThat(report.get("failover_wait_us").asDouble()).isEqualTo(180_000);
    assertThat(report.get("stale_epoch_orders").asLong()).isEqualTo(1);
  }

  @Test
  void anIntentCancelledUnsentIsInfinitelyLate() throws IOException {
    s.fault("kill", "witness", 1000, 2000).save(1000, "cancelled-unsent");
    JsonNode report = report();
    assertThat(report.at("/tick_to_order_us/p50").asDouble()).isEqualTo(4000);
    assertThat(report.at("/tick_to_order_us/p99").asDouble()).isEqualTo(1e300);
    assertThat(report.get("failover_wait_us").asDouble()).isEqualTo(1e300);
    assertThat(report.get("failover_wait_of_sent_us").asDouble()).isEqualTo(4000);
    assertThat(report.get("cancelled_unsent").asLong()).isEqualTo(1);
  }

  @Test
  void anEmptyWindowHasNoPercentiles() throws IOException {
    s.measureFromMs = 5000;
    assertThat(report().at("/tick_to_order_us/p99").isNull()).isTrue();
  }

  private JsonNode report() throws IOException {
    assertThat(s.judge(directory).verdicts()).allMatch(Verdict::held);
    return new ObjectMapper().readTree(directory.resolve("report.json").toFile());
  }
}
