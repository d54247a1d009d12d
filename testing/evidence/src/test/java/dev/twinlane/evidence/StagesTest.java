package dev.twinlane.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StagesTest {
  private static final String HEADER = "strategy,position,cause_time_ns,feed_ns,commit_ns\n";

  @TempDir Path directory;
  private final Sample s = new Sample();

  @Test
  void theTailMeanIsOverTheSlowestOrdersAndNotTheStagesOwnSlowest() throws IOException {
    s.measureFromMs = 1;
    StringBuilder rows = new StringBuilder("\uFEFF" + HEADER + "maker,1,0,9000000,9000000\r\n");
    rows.append("maker,2,1000000,1000,2000\n".repeat(196));
    rows.append("maker,3,1000000,51000,2000\n".repeat(2));
    rows.append("maker,4,1000000,1000,102000\nmaker,5,1000000,1000,302000\n");
    Judgement judgement = judge(rows.toString());

    assertThat(report().get("stages_us").toString().replace("\"", ""))
        .isEqualTo(
            "{feed:{p50:1.0,p99:1.0,p999:51.0,mean:1.5,tail_mean:1.0},"
                + "commit:{p50:2.0,p99:2.0,p999:302.0,mean:4.0,tail_mean:202.0}}");
    assertThat(judgement.summary())
        .map(line -> line.strip().replaceAll(" +", " "))
        .containsSequence(
            "Stages of 200 orders, in us p50 p99 p99.9 mean slowest 1%",
            "feed 1 1 51 2 1", "commit 2 2 302 4 202", "whole path 3 53 303 6 203");
  }

  @Test
  void withNoFileOrNoRowInTheWindowThereIsNoBreakdown() throws IOException {
    Judgement without = s.judge(directory);
    assertThat(report().get("stages_us").isNull()).isTrue();
    assertThat(judge(HEADER + "maker,1,-5,1,1\n")).isEqualTo(without);
    assertThat(report().get("stages_us").isNull()).isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ''                              | stages.csv is empty
          cause_time_ns,feed;1,1          | stages.csv needs a column named like feed_ns
          feed_ns;1                       | stages.csv needs one column named cause_time_ns
          cause_time_ns,a_ns,a_ns;1,1,1   | stages.csv needs one column named a_ns
          cause_time_ns,feed_ns;1,1;1,0.5 | stages.csv line 3: feed_ns must be a whole number
          """)
  void aMalformedFileIsNamedAndBreaksNoPromise(String lines, String cause) throws IOException {
    Judgement judgement = judge(lines.replace(';', '\n'));
    assertThat(judgement.passed()).isTrue();
    assertThat(judgement.summary()).anyMatch(line -> line.contains(cause));
    assertThat(report().get("stages_us").isNull()).isTrue();
  }

  @Test
  void aSlowOrderIsBlamedOnTheFirstThingThatItMetAndOnItsWorstStage() throws IOException {
    Files.writeString(directory.resolve(MeterTable.BUSY.file), MeterTable.BUSY.header);
    Files.writeString(
        directory.resolve(MeterTable.DISTURBANCES.file),
        """
        from_ns,to_ns,kind,process
        12000000,14000000,sync,north.log
        13000000,15500000,collection,north.worker1
        20000000,29000000,collection,north.desk
        31000000,39000000,collection,exchange
        """);
    Judgement judgement =
        judge(
            HEADER
                + "maker,1,12000000,1000000,1000000\n".repeat(97)
                + "maker,2,10000000,2200000,1000000\n"
                + "maker,3,20000000,1000000,2200000\nmaker,4,30000000,1000000,2600000\n");
    assertThat(report().at("/slow_orders/0").toString().replace("\"", ""))
        .isEqualTo(
            "{over_us:3000,share:0.03,by_cause:{burst:0.0,collection:0.01,safepoint:0.0,sync:0.0,"
                + "lab:0.01,rest:0.01},by_stage:{feed:0.01,commit:0.02}}");
    assertThat(report().at("/slow_orders/1/share").asDouble()).isEqualTo(0.01);
    assertThat(report().at("/collections_us/max").asDouble()).isEqualTo(2500);
    assertThat(judgement.summary()).anyMatch(line -> line.startsWith("The lab itself fell behind"));
  }

  @Test
  void busyCoresAreTheProductsWithinTheWindow() throws IOException {
    s.measureFromMs = 100;
    s.processes.put("exchange", new Conditions.Usage(1, 1));
    Files.writeString(
        directory.resolve(MeterTable.DISTURBANCES.file), MeterTable.DISTURBANCES.header);
    Files.writeString(
        directory.resolve(MeterTable.BUSY.file),
        """
        from_ns,to_ns,process,thread,busy_ns
        0,100000000,witness,witness,90000000
        100000000,200000000,witness,witness,20000000
        100000000,200000000,witness,others,10000000
        100000000,200000000,exchange,exchange,50000000
        100000000,200000000,exchange,exchange sockets-1,95000000
        """);
    assertThat(s.judge(directory).summary())
        .anyMatch(line -> line.contains("a thread of its exchange was 95"));
    assertThat(report().get("busy_cores").asDouble()).isEqualTo(0.3);
    assertThat(report().at("/processes/witness/busy_cpu_seconds").asDouble()).isEqualTo(0.12);
  }

  @Test
  void aHandlersCostIsItsBusyTimeOverTheMessagesSentMeanwhile() throws IOException {
    Files.writeString(
        directory.resolve(MeterTable.DISTURBANCES.file), MeterTable.DISTURBANCES.header);
    Files.writeString(
        directory.resolve(MeterTable.BUSY.file),
        """
        from_ns,to_ns,process,thread,busy_ns
        50000000,150000000,north.log,north.log/63,1500000
        50000000,150000000,north.log,north.log/0,9000000
        """);
    Files.writeString(
        directory.resolve(MeterTable.FEED.file),
        """
        from_ns,to_ns,handler,messages,late_messages,worst_late_ns
        0,100000000,north.log/63,1000,0,50000
        100000000,200000000,north.log/63,3000,200,7000000
        """);

    assertThat(s.judge(directory).summary())
        .anyMatch(line -> line.matches(".* north.log/63 .* spent 750 ns on each."))
        .anyMatch(
            line -> line.matches("The lab itself fell behind: its feed sent 5.00% .* 7.*ms.*"));
  }

  private Judgement judge(String stages) throws IOException {
    Files.writeString(directory.resolve(Stages.FILE), stages);
    return s.judge(directory);
  }

  private JsonNode report() throws IOException {
    return new ObjectMapper().readTree(directory.resolve(Json.REPORT).toFile());
  }
}
