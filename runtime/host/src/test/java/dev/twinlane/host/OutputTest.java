package dev.twinlane.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class OutputTest {
  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
  private final PrintStream out = new PrintStream(bytes, true, StandardCharsets.UTF_8);

  @Test
  void aLineHasTheTimeAndTheEndpointAndStaysOneLine() {
    try (Console console = new Console(out)) {
      console.alarm("north.log/0", "two\nlines");
    }
    assertThat(bytes.toString(StandardCharsets.UTF_8))
        .matches("\\d{4}-\\d\\d-\\d\\dT[\\d:.]{12}Z north.log/0 ALARM: two lines\\R");
  }

  @Test
  void aStalledOutputLosesLinesAndSaysSoButBlocksNoCaller() {
    try (Console console = new Console(out)) {
      synchronized (bytes) {
        for (int i = 0; i < 2 * Console.QUEUE_LINES; i++) {
          console.note("witness", "n");
        }
      }
      while (!bytes.toString(StandardCharsets.UTF_8).contains("dropped")) {
        Thread.onSpinWait();
      }
    }
    assertThat(bytes.toString(StandardCharsets.UTF_8).lines().count())
        .isLessThan(Console.QUEUE_LINES + 3);
  }

  @Test
  void repeatedAlarmsAreCountedAndDistinctOnesAreBounded() {
    List<String> shown = new ArrayList<>();
    AlarmLimiter limiter = new AlarmLimiter(shown::add);
    for (int i = 0; i < 200; i++) {
      limiter.raise(1 + i, "alarm " + i / 2);
    }
    assertThat(shown).hasSize(AlarmLimiter.MAX_ALARMS).doesNotHaveDuplicates();
    limiter.raise(1 + AlarmLimiter.PERIOD_NS, "alarm 0");
    assertThat(shown).last().isEqualTo("alarm 0 (168 more alarms about links were not shown)");
  }
}
