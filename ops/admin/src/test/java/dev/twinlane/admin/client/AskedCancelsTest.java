package dev.twinlane.admin.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.node.admin.HaltMessage;
import dev.twinlane.node.admin.HaltMessage.HaltStage;
import dev.twinlane.wire.Entry.Halt;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a logged halt says of its cancels at the simulated exchange, while workers are down. */
class AskedCancelsTest extends ScriptedNodes {
  @BeforeEach
  void bothLanesLogIt() throws InterruptedException {
    answer("north.log/0", true, false);
    answer("north.log/1", true, false);
  }

  @Test
  void oneWorkersRequestDoesNotSpeakForAnothers() throws Exception {
    answer("north.worker1/0", false, true);
    HaltOutcome outcome = operator.halt(Halt.ALL, true, "ann", "", PATIENCE);

    assertThat(outcome.cancelAsked()).isFalse();
    assertThat(outcome.stillResting()).anyMatch(what -> what.contains("lane 1"));
  }

  @Test
  void aStrategyWithNoWorkerIsNamed() throws Exception {
    assertThat(operator.halt("maker", true, "ann", "", PATIENCE).describe())
        .anyMatch(line -> line.startsWith("STILL RESTING: any orders of maker"));
  }

  private void answer(String endpoint, boolean leads, boolean asked) throws InterruptedException {
    serve(endpoint, request -> new HaltMessage.Latched(HaltStage.LOGGED, true, leads, asked, ""));
  }
}
