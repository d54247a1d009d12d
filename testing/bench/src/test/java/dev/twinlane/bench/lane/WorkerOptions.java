package dev.twinlane.bench.lane;

import dev.twinlane.server.NodeJvm;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.Topology;

/** Prints the options that the build on the class path gives a worker's JVM, one a line. */
final class WorkerOptions {
  private WorkerOptions() {}

  public static void main(String[] args) {
    Topology topology = new Topology(1, 1, Topology.crossedLanes(2), Settings.DEFAULTS);
    NodeJvm.options(topology, "north.worker1").forEach(System.out::println);
  }
}
