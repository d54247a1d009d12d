package dev.twinlane.node.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.wire.Entry;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A busy standby lets entries gather, but never for long, and an emitter never does. */
class GatheringTest {
  private static final long STEP_NS = 100_000;

  private final WorkerRig rig = new WorkerRig();
  private final Set<Long> turns = new HashSet<>();

  @BeforeEach
  void makeEntriesCostly() {
    rig.replayNs =
        entries -> {
          turns.add(rig.world.nowNs());
          return entries * 4000L;
        };
    stream(150);
    turns.clear();
  }

  /** Streams two ticks in each step. They are of a symbol in which the strategy does not trade. */
  private void stream(int steps) {
    for (int step = 0; step < steps; step++) {
      for (int i = 0; i < 2; i++) {
        rig.log.addTick(rig.world.nowNs(), WorkerRig.FAR_SYMBOL, 1);
      }
      rig.sendLog();
      rig.world.runFor(STEP_NS);
    }
  }

  private boolean replaysAnOrderWithin(int steps, Runnable next) {
    long position = rig.log.addTick(rig.world.nowNs(), 1);
    next.run();
    rig.sendLog();
    rig.world.runFor(steps * STEP_NS);
    return rig.intent(rig.log.firstIdAt(position)) != null;
  }

  @Test
  void aStandbyTakesFewTurnsButWaitsNoLongerThanFiveMilliseconds() {
    stream(200);

    assertThat(turns).hasSizeLessThan(25);
    assertThat(replaysAnOrderWithin(55, () -> {})).isTrue();
  }

  @Test
  void aClockEntryEndsTheWait() {
    for (int steps = 40; steps < 45; steps++) {
      stream(steps);
      assertThat(replaysAnOrderWithin(3, () -> rig.log.add(new Entry.Clock(1, 0, 0)))).isTrue();
    }
  }

  @Test
  void anEmitterTakesATurnForEachFrame() {
    rig.fenced(rig.grant());
    turns.clear();

    stream(200);

    assertThat(turns).hasSizeGreaterThan(190);
  }
}
