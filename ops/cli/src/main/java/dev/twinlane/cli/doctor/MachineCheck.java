package dev.twinlane.cli.doctor;

import dev.twinlane.io.Names;
import dev.twinlane.server.ClusterConfig;
import dev.twinlane.server.NodeJvm;
import dev.twinlane.wire.Topology;
import java.util.List;

/** Whether a machine has the memory and cores for all the nodes that share a node's host. */
final class MachineCheck {
  /** Compiled code, classes, stacks and link buffers. */
  private static final long JVM_BYTES = 200 << 20;

  private final Topology topology;
  private final List<String> nodes;

  MachineCheck(ClusterConfig config, String name) {
    topology = config.topology();
    nodes =
        config.nodes().keySet().stream()
            .filter(node -> config.host(node).equals(config.host(name)))
            .toList();
  }

  Finding memory(long totalBytes) {
    long neededBytes = nodes.stream().mapToLong(this::bytes).sum();
    String text =
        Finding.gigabytes(totalBytes)
            + ", of which "
            + who()
            + " up to "
            + Finding.gigabytes(neededBytes);
    if (neededBytes > totalBytes) {
      return Finding.fail("memory", text);
    }
    boolean hasWorker = nodes.stream().anyMatch(node -> Names.workerOf(node) > 0);
    return Finding.ok("memory", text + (hasWorker ? "; the rest is for strategies" : ""));
  }

  Finding cores(int cores) {
    int threads =
        nodes.stream().mapToInt(node -> ClusterConfig.endpointsOf(topology, node).size()).sum();
    String text =
        cores + ", of which " + who() + " up to " + threads + ", and one more for writing";
    return cores > threads
        ? Finding.ok("cores", text)
        : Finding.warn("cores", text + ": under load, orders would queue for them");
  }

  private String who() {
    return nodes.size() == 1 ? nodes.get(0) + " takes" : "the " + nodes.size() + " nodes here take";
  }

  private long bytes(String node) {
    return JVM_BYTES + (NodeJvm.heapMb(topology, node) << 20);
  }
}
