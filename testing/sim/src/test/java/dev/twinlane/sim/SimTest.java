package dev.twinlane.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.io.BadInputException;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class SimTest {
  private final ByteArrayOutputStream printed = new ByteArrayOutputStream();
  private final PrintStream out = new PrintStream(printed, true, StandardCharsets.UTF_8);

  @Test
  void promisesHoldUnderDrawnFaults() {
    boolean held = Sim.run(1, 48, false, out);
    assertThat(text())
        .doesNotContain("failed at")
        .contains("all 48 seeds held", "election", "cancelled", "log trimmed", "order accepted")
        .contains("lasting fault", "log's disk low", "fault: clock drift");
    assertThat(held).isTrue();
  }

  @Test
  void seedReplaysExactlyWithOrWithoutItsTrace() {
    for (long seed = 1; seed <= 3; seed++) {
      Trial.Outcome outcome = Trial.run(seed, out);
      String trace = text();
      assertThat(Trial.run(seed, out)).isEqualTo(outcome);
      assertThat(text()).isEqualTo(trace).contains("reached settled");
      assertThat(Trial.run(seed, null)).isEqualTo(outcome);
      assertThat(Trial.run(seed + 10, null).digest()).isNotEqualTo(outcome.digest());
    }
  }

  @Test
  void reversedRangeIsRefused() {
    assertThatThrownBy(() -> Sim.run(2, 1, false, out)).isInstanceOf(BadInputException.class);
  }

  private String text() {
    String text = printed.toString(StandardCharsets.UTF_8);
    printed.reset();
    return text;
  }
}
