package dev.twinlane.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A slice of {@code twinlane sim --slow}. Its times are simulated, so no machine affects them. */
class SlowSweepTest {
  @ParameterizedTest
  @CsvSource({
    "2, steady 60ms",
    "3, link south.log<>north.log 200ms",
    "2, process north.worker1 25ms",
    "3, link south.worker1>exchange 1000ms",
    "2, process north.log rising 25ms",
    "3, process south.log rising 25ms",
    "5, process south.log rising 12ms",
    "2, outage worker",
    "3, outage handover",
    "2, outage witness 100ms",
    "5, outage witness 150ms",
    "7, outage witness 150ms"
  })
  void oneSickPartCostsNoOrders(long seed, String words) {
    ByteArrayOutputStream lines = new ByteArrayOutputStream();
    PrintStream out = new PrintStream(lines, true, StandardCharsets.UTF_8);
    boolean held = SlowSweep.run(seed, seed, words, false, out);
    assertThat(held).as(lines.toString(StandardCharsets.UTF_8)).isTrue();
  }
}
