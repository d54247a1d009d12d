package dev.twinlane.node.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.engine.Replica;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.DeployMessage;
import dev.twinlane.wire.Draft;
import dev.twinlane.wire.Entry;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A heap that is nearly full refuses what would add to it, and holds up nothing else. */
class HeapLimitTest {
  private final WorkerRig rig = new WorkerRig();

  @BeforeEach
  void fillTheHeap() {
    rig.fenced(rig.grant());
    rig.tick(1, 0);
    rig.heapPercent = 85;
  }

  @Test
  void changeThatIsLoggedIsMade() {
    rig.heapPercent = 95;
    rig.log.add(new Entry.Change(Entry.Change.Action.RESUME, rig.replica.deployment(), 1, ""));
    long next = rig.tick(1, 0);
    rig.runMs(20);
    assertThat(rig.sent).endsWith(next);
  }

  @Test
  void replicaIsRebuilt() {
    Replica former = rig.replica;
    rig.rebuild = rig.log.add(new Entry.Rebuild(0));
    rig.publish();
    rig.runMs(1000);
    assertThat(rig.replica).isNotSameAs(former);
  }

  @Test
  void onlyAChangeOfWhatTheCodeSeesIsRefused() {
    assertThat(rehearse(draft -> draft.stateBytes = 4096)).isEmpty();
    assertThat(rehearse(draft -> draft.parameters.put("rows", "9"))).contains("heap is full");
  }

  @Test
  void moreSymbolsCountAsGrowthThoughTheCodeHasNoFields() {
    rig.heapPercent = 10;
    var tried = tryOut(draft -> IntStream.range(10, 1010).forEach(draft::subscribe));

    assertThat(tried.outcome().problem()).isEmpty();
    assertThat(tried.heapGrowthBytes()).isGreaterThan(1000L * Long.BYTES);
  }

  private String rehearse(Consumer<Draft> edit) {
    return tryOut(edit).outcome().problem();
  }

  private DeployMessage.Rehearsed tryOut(Consumer<Draft> edit) {
    AdminMessage answer =
        rig.ask(
            new DeployMessage.Prepare(
                rig.replica.deployment().with(edit),
                Optional.of(Entry.Change.Action.REVISE),
                DeployMessage.Prepare.Scrutiny.LOAD));
    return (DeployMessage.Rehearsed) answer;
  }
}
