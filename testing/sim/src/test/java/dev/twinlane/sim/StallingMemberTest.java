package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.fakes.World.SECOND_NS;
import static dev.twinlane.sim.Script.NORTH_LOG;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.admin.health.MaintenanceCover;
import dev.twinlane.io.Names;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A log node is not safe to stop while orders would then wait for a witness that keeps stalling.
 */
class StallingMemberTest {
  private final Script script = new Script(setting());

  private static Setting setting() {
    Setting setting = Setting.northTrades(1);
    setting.marketNs = 40 * SECOND_NS;
    setting.ticksPerSecond = 50;
    return setting;
  }

  @ParameterizedTest
  @ValueSource(strings = {"process", "disk"})
  void stallsThatOutlastIntentsCountBetweenThemUntilTheyHaveStopped(String part) {
    stall(part, 600);
    assertThat(expiries()).as("after one").isEmpty();
    for (int again = 0; again < 2; again++) {
      stall(part, 600);
      assertThat(expiries()).singleElement().asString().contains("stalls that keep coming");
    }
    script.runMs(12_000);

    assertThat(expiries()).isEmpty();
  }

  @Test
  void stallsThatIntentsOutlastDoNotCount() {
    for (int again = 0; again < 3; again++) {
      stall("process", 150);
    }

    assertThat(expiries()).isEmpty();
  }

  private void stall(String part, long durationMs) {
    if (part.equals("process")) {
      script.node(Names.WITNESS).pauseFor(durationMs * MILLISECOND_NS);
    }
    script.node(Names.WITNESS).stallDisk(part.equals("disk"));
    script.runMs(durationMs);
    script.node(Names.WITNESS).stallDisk(false);
    script.runMs(3400);
  }

  private List<String> expiries() {
    script.health();
    return new MaintenanceCover(
            script.stage.plan.topology(), NORTH_LOG, script.stage.operator.survey())
        .ifLost().stream().filter(why -> why.contains("would expire")).toList();
  }
}
