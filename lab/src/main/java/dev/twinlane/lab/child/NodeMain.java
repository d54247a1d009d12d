package dev.twinlane.lab.child;

import dev.twinlane.io.Agent;
import dev.twinlane.io.Environment;
import dev.twinlane.server.NodeProcess;
import java.io.IOException;
import java.nio.file.Path;

/** A production node, wrapped so that the lab can harm it from within and see its hashes. */
public final class NodeMain extends HashingNode {
  private final Patient patient;

  private NodeMain(String node, Path hashes) throws IOException {
    super(node, hashes);
    patient = Patient.listen();
  }

  /** Takes the cluster's directory, the node's name and the directory for hashes. */
  public static void main(String[] args) throws IOException {
    String node = args[1];
    NodeProcess.run(Path.of(args[0]), node, new NodeMain(node, Path.of(args[2])));
  }

  @Override
  public Environment environment(String endpoint, Environment real) {
    return new AilingEnvironment(
        real, new TrappedNetwork(real.network(), patient), patient, patient::clockOffsetMs);
  }

  @Override
  public Agent agent(String endpoint, Agent real) {
    return isWorker() ? nowNs -> patient.pollSlowly(real, nowNs) : real;
  }
}
