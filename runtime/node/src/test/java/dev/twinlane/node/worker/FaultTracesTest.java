package dev.twinlane.node.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Context;
import dev.twinlane.api.Strategy;
import dev.twinlane.engine.LocalLane;
import dev.twinlane.engine.Replica;
import dev.twinlane.fakes.World;
import dev.twinlane.wire.Deployment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FaultTracesTest {
  private static final Deployment DEPLOYMENT =
      LocalLane.deployment("S", Map.of(), new int[] {0}, 0, Deployment.Limits.DEFAULTS);

  private final World world = new World(1);
  private final List<FaultTraces> lives = new ArrayList<>();
  private Replica replica = faultedAt(1);

  private static Replica faultedAt(long position) {
    Strategy broken =
        new Strategy() {
          @Override
          public void onStart(Context context) {
            throw new ArithmeticException("at the start");
          }
        };
    return Replica.start(DEPLOYMENT, position, broken);
  }

  /** Returns the trace that a restarted worker gives for a replica from a snapshot. */
  private String afterRestart(Replica saved) {
    world.node("north.worker1").powerLoss();
    replica = Replica.resume(DEPLOYMENT, saved.position(), new Strategy() {}, saved.memory());
    world.node("north.worker1").restart();
    world.runFor(World.SECOND_NS);
    return lives.get(lives.size() - 1).of(replica);
  }

  @Test
  void aTraceOutlastsARestartButIsNeverShownForAnotherFault() {
    world.start(
        "north.worker1/0",
        environment -> {
          FaultTraces traces = new FaultTraces(environment, environment.background("load"));
          lives.add(traces);
          traces.look(replica);
          return nowNs -> Long.MAX_VALUE;
        });
    world.runFor(World.SECOND_NS);

    assertThat(afterRestart(replica)).contains("ArithmeticException: at the start", ".onStart(");
    assertThat(replica.faultTrace()).isEmpty();
    assertThat(afterRestart(faultedAt(2))).isEmpty();
  }
}
