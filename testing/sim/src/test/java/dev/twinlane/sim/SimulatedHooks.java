package dev.twinlane.sim;

import dev.twinlane.api.Strategy;
import dev.twinlane.engine.artifact.Artifacts;
import dev.twinlane.node.WorkerHooks;
import dev.twinlane.wire.Deployment;
import java.util.function.Function;

/** Gives a worker the simulator's strategies, and keeps the real JVM's state out of a run. */
interface SimulatedHooks extends WorkerHooks {
  @Override
  default Function<String, Strategy> load(byte[] jar) {
    return Strategies::create;
  }

  @Override
  default void warm(Deployment deployment, Artifacts artifacts) {}

  @Override
  default void requireHeapBelow(int percent, boolean retried) {}

  @Override
  default long cpuNs() {
    return 0;
  }
}
