package dev.twinlane.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** At a FIX venue, workers tell the time by their own site's gateway. */
class UnequalClocksTest {
  private final Script script = new Script(Setting.longDay(1, true));

  @Test
  void aFollowersClockThatIsALittleAheadCostsNoWorkerItsLease() {
    script.node(Script.SOUTH_LOG).jumpWallClock(30);
    script.powerOff(100, Script.SOUTH_LOG);
    script.runMs(8000);
    script.awaitHealth();
    long before = lapses();
    script.runMs(2000);
    assertThat(lapses()).isEqualTo(before);
  }

  private long lapses() {
    return Stream.of(Script.NORTH_WORKER, Script.SOUTH_WORKER)
        .flatMap(worker -> script.node(worker).notes().stream())
        .filter(note -> note.contains("holds back its orders"))
        .count();
  }
}
