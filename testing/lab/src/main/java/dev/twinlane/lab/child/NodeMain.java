package dev.twinlane.lab.child;

import dev.twinlane.io.Agent;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Names;
import dev.twinlane.lab.stages.Trace;
import dev.twinlane.server.NodeProcess;
import java.io.IOException;
import java.nio.file.Path;

/** A production node, wrapped so that the lab can harm it from within and see its hashes. */
public final class NodeMain extends HashingNode {
  private final AilingNode ailing;

  private final Path traces;

  private NodeMain(String node, Path hashes, Path traces) throws IOException {
    super(node, hashes);
    this.traces = traces;
    ailing = AilingNode.listen();
  }

  /** Takes the cluster's directory, the node's name and the directories for hashes and traces. */
  public static void main(String[] args) throws IOException {
    String node = args[1];
    NodeProcess.run(Path.of(args[0]), node, new NodeMain(node, Path.of(args[2]), Path.of(args[3])));
  }

  @Override
  public Environment environment(String endpoint, Environment real) {
    return new AilingEnvironment(
        real,
        new TrappedNetwork(real.network(), ailing),
        ailing,
        ailing::clockOffsetMs,
        ailing::isSlow,
        Trace.open(traces, endpoint)::passed);
  }

  @Override
  public Agent agent(String endpoint, Agent real) {
    if (endpoint.equals(Names.EXCHANGE)) {
      return ailing.watched(real);
    }
    return isWorker() ? nowNs -> ailing.pollSlowly(real, nowNs) : real;
  }
}
