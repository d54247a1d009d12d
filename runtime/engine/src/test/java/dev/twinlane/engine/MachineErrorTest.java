package dev.twinlane.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.api.Context;
import dev.twinlane.api.LongArray;
import dev.twinlane.api.Setup;
import dev.twinlane.api.Strategy;
import dev.twinlane.engine.artifact.Artifacts;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A machine's lack of memory is never a strategy's fault. */
class MachineErrorTest {
  private static final Deployment DEPLOYMENT =
      TestLog.deployment(Rig.STRATEGY, Deployment.Limits.DEFAULTS, 70);

  @Test
  void fullHeapInACallbackSpoilsTheReplica() {
    Rig rig = new Rig();
    rig.buy(1);
    rig.tick(context -> fillHeap());
    assertThat(rig.replica.damage()).contains("ran out of memory");
    assertThat(rig.outbox()).as("what an emitter could send").isEmpty();
  }

  @Test
  void errorThatEveryReplayWouldRepeatIsTheStrategysFault() {
    Rig rig = new Rig();
    rig.tick(
        context -> {
          throw new OutOfMemoryError("my table is full");
        });
    assertThat(rig.replica.damage()).isEmpty();
    assertThat(rig.replica.fault()).contains("OutOfMemoryError");
  }

  @Test
  void fullHeapAtTheStartMakesNoReplica() {
    Strategy code =
        new Strategy() {
          @Override
          public void declare(Setup setup) {
            fillHeap();
          }
        };
    assertThatThrownBy(() -> Replica.start(DEPLOYMENT, 0, code))
        .isInstanceOf(OutOfMemoryError.class);
  }

  @Test
  void fullHeapInAChangeLeavesNoTraceAndTheChangeIsMadeLater() {
    Replica replica = Replica.start(DEPLOYMENT, 1, new Counting(false));
    Deployment next = DEPLOYMENT.with(draft -> draft.parameters.put("size", "1"));
    new Replayer(List.of(replica), new Replayer.Listener() {})
        .apply(
            new TestLog().entry(new Entry.Change(Entry.Change.Action.REVISE, next, 1, "kim")), 0);
    long hash = replica.hash();

    assertThatThrownBy(() -> replica.revise(new Artifacts(() -> new Counting(true), Map.of())))
        .isInstanceOf(OutOfMemoryError.class);
    assertThat(replica.hash()).isEqualTo(hash);

    Counting code = new Counting(false);
    assertThat(replica.revise(new Artifacts(() -> code, Map.of())).fault()).isEmpty();
    assertThat(code.changes.get(0)).isOne();
  }

  private static void fillHeap() {
    throw new OutOfMemoryError("Java heap space");
  }

  private static final class Counting implements Strategy {
    private final boolean fails;
    private LongArray changes;

    Counting(boolean fails) {
      this.fails = fails;
    }

    @Override
    public void declare(Setup setup) {
      changes = setup.array(1);
    }

    @Override
    public void onReconfigure(Context context) {
      changes.set(0, changes.get(0) + 1);
      if (fails) {
        fillHeap();
      }
    }
  }
}
