package dev.twinlane.evidence;

import static dev.twinlane.evidence.Sample.NEVER;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HaltCheckTest {
  @TempDir Path directory;
  private final Sample sample = new Sample();

  private List<String> breaches() throws IOException {
    return sample.judge(directory).verdicts().stream()
        .filter(verdict -> !verdict.held())
        .map(verdict -> verdict.promise() + " " + verdict.reason())
        .toList();
  }

  @Test
  void ordersMayTrailAHaltAndFollowItsLiftingAndHedgesMayBeCancelled() throws IOException {
    sample.fault("halt", "all", 1000, 6000).north(1010, 1012);
    sample.save("maker", "report", 1011, NEVER, "cancelled-unsent");
    sample.loggedHalt("*", 1015);
    sample.north(6010, 6012);
    assertThat(breaches()).isEmpty();
    assertThat(sample.judge(directory).verdicts().get(8).reason()).contains("arrived 12");
  }

  @Test
  void anOrderFromAWorkerThatWasReachedIsABreach() throws IOException {
    sample.fault("halt", "north", 1000, 3000).south(2500, 2504).north(2500, 2502);
    assertThat(breaches())
        .singleElement()
        .asString()
        .contains("HALT", "north.worker1", "into a halt");
  }

  @Test
  void theOtherSideOfASplitIsBoundOnlyOnceItHeals() throws IOException {
    sample.fault("isolate", "north", 500, 8000).fault("halt", "north", 1000, NEVER);
    sample.south(9000, 9004);
    assertThat(breaches()).isEmpty();
    sample.south(11_100, 11_104);
    assertThat(breaches()).singleElement().asString().contains("HALT", "south.worker2");
  }

  @Test
  void aHeldOrderThatIsReleasedIsABreach() throws IOException {
    sample.fault("halt", "all", 1000, 6000);
    sample.send(
        sample.save("maker", "report", 999, NEVER, "accepted"), 10, "north", 6005, "accepted");
    assertThat(breaches()).singleElement().asString().contains("HALT", "held back");
  }

  @Test
  void aHaltExcusesNoHedgeThatWasGivenUpBeforeItOrLongAfter() throws IOException {
    sample.fault("halt", "all", 1000, 2000);
    sample.save("maker", "report", 300, NEVER, "cancelled-unsent");
    sample.north(400, 402).loggedHalt("*", 1000);
    sample.save("maker", "report", 9000, NEVER, "cancelled-unsent");
    assertThat(breaches()).singleElement().asString().contains("P1", "the first of 2 breaches");
  }

  @Test
  void aHaltThatNoScenarioPlannedExcusesTheHedgesOfItsOwnStrategy() throws IOException {
    sample.save("maker", "report", 1011, NEVER, "cancelled-unsent");
    sample.loggedHalt("twap", 1015);
    assertThat(breaches()).singleElement().asString().contains("P1", "never expires");
    sample.loggedHalt("maker", 1016);
    assertThat(breaches()).isEmpty();
  }
}
