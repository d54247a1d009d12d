package dev.twinlane.evidence;

import static dev.twinlane.evidence.Sample.NEVER;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.twinlane.evidence.check.Verdict;
import dev.twinlane.evidence.report.Summary;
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

  @Test
  void ordersCountAsDuringAFaultFromTwoSecondsInUntilItsEnd() throws IOException {
    s.measureToMs = 15_000;
    s.fault("snapshot", "north", 50, NEVER).fault("kill", "witness", 5000, 9000);
    s.north(5000, 5090).north(6999, 7079).north(7000, 7090).north(8999, 9029).north(9000, 9035);
    s.fault("slow", "south", 14_000, NEVER).north(17_000, 17_400);
    JsonNode waits = report().get("tick_to_order_us");
    assertThat(terse(waits.get("during_faults")))
        .isEqualTo("{count:2,p50:30000.0,p99:90000.0,p999:90000.0,max:90000.0}");
    assertThat(terse(waits.get("rest"))).startsWith("{count:5,p50:35000.0,p99:90000.0,");
    assertThat(terse(waits.get("outside_faults"))).startsWith("{count:3,p50:4000.0,p99:35000.0,");
  }

  @Test
  void theWaitNearAFaultRunsFromASecondBeforeToThreeAfterEachOfItsEnds() throws IOException {
    s.measureToMs = 500;
    s.fault("kill", "witness", 5000, 12_000).fault("handover", "south", 18_000, NEVER);
    s.south(3999, 4400).north(4000, 4020).north(7999, 8009).south(8000, 8300);
    s.north(11_000, 11_007).save(14_999, "cancelled-unsent");
    assertThat(report().get("longest_wait_after_fault_us"))
        .map(FiguresTest::terse)
        .containsExactly(
            "{do:kill,target:witness,peer:,start_ns:5000000000,end_ns:12000000000,"
                + "start:20000.0,start_of_sent:20000.0,end:1.0E300,end_of_sent:7000.0}",
            "{do:handover,target:south,peer:,start_ns:18000000000,end_ns:null,"
                + "start:null,start_of_sent:null,end:null,end_of_sent:null}");
  }

  @Test
  void theWitnessFloorIsTheSurvivorsOrElseTheLower() throws IOException {
    assertThat(report().get("witness_floor_us").asDouble()).isEqualTo(1000 + 10_000 + 150);
    s.fault("kill", "north", 5000, 6000);
    assertThat(report().get("witness_floor_us").asDouble()).isEqualTo(3000 + 20_000 + 150);
    s.fault("pause", "south", 8000, 9000);
    assertThat(report().get("witness_floor_us").asDouble()).isEqualTo(1000 + 10_000 + 150);
  }

  @Test
  void anEmitterMovesWhenItsEpochRisesAfterTheOpen() throws IOException {
    s.grant("twap", 5, "north", -200).grant("maker", 20, "north", 1000);
    s.grant("maker", 30, "south", 2000).fence("maker", 30, "south", 2100);
    s.add(Table.GRANTS, "twap,40,north,2").add(Table.GRANT_REASONS, "maker,30,slower");
    assertThat(terse(report().get("emitter_moves")))
        .isEqualTo("{count:2,changed_site:1,reasons:{none:1,slower:1}}");
  }

  @Test
  void eachGroupAndStrategyHasItsOwnWaits() throws IOException {
    s.north(300, 306).save(400, "cancelled-unsent");
    s.rename("maker", "my-maker-1").rename("twap", "my-maker-2");
    assertThat(terse(report().get("tick_to_order_by_group_us")))
        .isEqualTo(
            "{my-maker:{count:4,p50:4000.0,p99:1.0E300,p999:1.0E300,max:1.0E300,cancelled:1}}");
    s.measureFromMs = 250;
    report();
    assertThat(directory.resolve("latency.csv"))
        .hasContent(
            """
            strategy,count,p50_us,p99_us,max_us,cancelled
            my-maker-1,2,6000.0,1.0E300,1.0E300,1
            my-maker-2,0,,,,0
            """);
  }

  @Test
  void aWorkersStateStandsBesideItsMemory() throws IOException {
    s.processes.put("south.worker2", new Conditions.Usage(2, 9000));
    assertThat(terse(report().at("/processes/south.worker2")))
        .isEqualTo("{cpu_seconds:2.0,peak_memory_bytes:9000,state_bytes:8192}");
  }

  private static String terse(JsonNode json) {
    return json.toString().replace("\"", "");
  }

  @Test
  void aRunThatSkippedTicksSaysThatItCountsTowardNoTarget() throws IOException {
    assertThat(Summary.of(report())).noneMatch(line -> line.contains("no target"));
    s.add(Table.RATIONS, "maker,9,7");
    s.add(Table.RATIONS, "twap,2,1");

    assertThat(report().get("ticks_skipped").asLong()).isEqualTo(8);
    assertThat(Summary.of(report()))
        .anyMatch(line -> line.contains("skipped 8 ticks, so this run counts toward no target"));
  }

  private JsonNode report() throws IOException {
    assertThat(s.judge(directory).verdicts()).allMatch(Verdict::held);
    return new ObjectMapper().readTree(directory.resolve("report.json").toFile());
  }
}
