package dev.twinlane.node;

import dev.twinlane.io.Agent;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Topology;

/**
 * Makes the agents of a cluster. Each listens at its endpoint and answers {@link AdminMessage}s.
 */
public final class Nodes {
  private Nodes() {}

  /** Makes one lane of a log node, at {@code <site>.log/<lane>}. */
  public static Agent logLane(Environment environment, Topology topology, Site site, int lane) {
    throw new UnsupportedOperationException();
  }

  /** Makes one lane of a worker, at {@code <site>.worker<n>/<lane>}. */
  public static Agent workerLane(
      Environment environment, Topology topology, WorkerSeat seat, WorkerHooks hooks) {
    throw new UnsupportedOperationException();
  }

  /** Makes the witness, at {@code witness}. */
  public static Agent witness(Environment environment, Topology topology) {
    throw new UnsupportedOperationException();
  }
}
