package dev.twinlane.node.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.node.link.Control;
import org.junit.jupiter.api.Test;

/** A strategy leaves a worker, whose log node may then tell it old news. */
class LeavingTest {
  private final WorkerRig around = new WorkerRig();

  @Test
  void strategyThatComesBackUnderItsOldGrantSendsNothingAgain() {
    around.fenced(around.grant());
    long sent = around.tick(1, 0);
    around.role = Control.Role.NONE;
    around.publish(); // or the tick, on a link of its own, could come first
    around.tick(1, 0);
    around.role = Control.Role.HOST;
    around.publish();
    around.runMs(200);
    assertThat(around.sent).containsExactly(sent);

    around.fenced(around.grant());
    assertThat(around.sent).as("orders under a new grant").hasSizeGreaterThan(1);
  }

  @Test
  void oldNewsOfLeavingDeletesNoLaterSnapshot() {
    around.standingAt = around.log.lastPosition();
    around.tick(1, 0);
    around.takeSnapshot();
    around.role = Control.Role.NONE;
    around.world.node(WorkerRig.WORKER).restart();
    around.runMs(500);
    assertThat(around.files()).hasSize(1);

    around.standingAt = 0;
    around.publish();
    around.runMs(500);
    assertThat(around.files()).isEmpty();
  }
}
