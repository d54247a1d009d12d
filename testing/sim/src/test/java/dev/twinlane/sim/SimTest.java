package dev.twinlane.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.io.BadInputException;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SimTest {
  private final ByteArrayOutputStream printed = new ByteArrayOutputStream();
  private final PrintStream out = new PrintStream(printed, true, StandardCharsets.UTF_8);

  @Test
  void promisesHoldUnderDrawnFaults() {
    boolean held = Sim.run(1, 48, Sim.Venue.EXCHANGE, false, out);
    assertThat(text())
        .doesNotContain("failed at")
        .contains("all 48 seeds held", "election", "cancelled", "log trimmed", "order accepted")
        .contains("lasting fault", "log's disk low", "fault: clock drift")
        .contains("quotes pulled", "ticks rationed");
    assertThat(held).isTrue();
  }

  @Test
  void promisesHoldAtAFixVenue() {
    boolean held = Sim.run(1, 12, Sim.Venue.FIX, false, out);
    assertThat(text()).contains("all 12 seeds held", "order consumed", "order sent again");
    assertThat(held).isTrue();
  }

  @ParameterizedTest
  @EnumSource(Sim.Venue.class)
  void seedReplaysExactlyWithOrWithoutItsTrace(Sim.Venue venue) {
    for (long seed = 1; seed <= 3; seed++) {
      Trial.Outcome outcome = Trial.run(seed, venue, out);
      String trace = text();
      assertThat(Trial.run(seed, venue, out)).isEqualTo(outcome);
      assertThat(text()).isEqualTo(trace).contains("reached settled");
      assertThat(Trial.run(seed, venue, null)).isEqualTo(outcome);
      assertThat(Trial.run(seed + 10, venue, null).digest()).isNotEqualTo(outcome.digest());
    }
  }

  @Test
  void reversedRangeIsRefused() {
    assertThatThrownBy(() -> Sim.run(2, 1, Sim.Venue.EXCHANGE, false, out))
        .isInstanceOf(BadInputException.class);
  }

  private String text() {
    String text = printed.toString(StandardCharsets.UTF_8);
    printed.reset();
    return text;
  }
}
