package dev.twinlane.lab.hazards;

import static dev.twinlane.lab.hazards.Played.last;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Proves from the evidence that the hazard occurred, and then what came of it. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FullDisksTest {
  @Test
  void fullDiskStopsItsNodeWithAClearErrorAndLosesNothing() throws IOException {
    Played run = new Played("full-disks");
    for (String node : List.of("north.log", "south.worker1", "exchange")) {
      List<String> errors =
          run.log(node).lines().filter(line -> line.contains("No space left on device")).toList();
      assertThat(errors).as(node).isNotEmpty();
      assertThat(run.log(node)).as(node).doesNotContain("\tat ");
      run.say(node, errors.get(0));
    }
    long mendedNs = last(run.rows("faults.csv"), row -> row.is("phase", "end")).timeNs();
    assertThat(run.rows("exchange.csv")).anyMatch(row -> row.taken() && row.timeNs() > mendedNs);
  }
}
