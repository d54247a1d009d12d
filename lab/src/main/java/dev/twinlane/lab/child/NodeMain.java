package dev.twinlane.lab.child;

import dev.twinlane.engine.Replica;
import dev.twinlane.evidence.HashLog;
import dev.twinlane.io.Agent;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Names;
import dev.twinlane.node.WorkerHooks;
import dev.twinlane.server.Decorators;
import dev.twinlane.server.NodeProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A production node, wrapped so that the lab can harm it from within and see its hashes. */
public final class NodeMain implements Decorators {
  private final Patient patient;
  private final @Nullable HashLog hashes;

  private NodeMain(Patient patient, @Nullable HashLog hashes) {
    this.patient = patient;
    this.hashes = hashes;
  }

  /** Takes the cluster's directory, the node's name and the directory for hashes. */
  public static void main(String[] args) throws IOException {
    String node = args[1];
    HashLog hashes =
        Names.workerOf(node) == 0
            ? null
            : HashLog.open(Path.of(args[2]), Names.siteOf(node).orElseThrow());
    NodeProcess.run(Path.of(args[0]), node, new NodeMain(Patient.listen(), hashes));
  }

  @Override
  public Environment environment(String endpoint, Environment real) {
    return new AilingEnvironment(real, patient);
  }

  @Override
  public Agent agent(String endpoint, Agent real) {
    return hashes == null ? real : nowNs -> patient.pollSlowly(real, nowNs);
  }

  @Override
  public WorkerHooks workerHooks(String endpoint) {
    HashLog log = Objects.requireNonNull(hashes);
    return new WorkerHooks() {
      @Override
      public void onCheckpoint(Replica replica) {
        log.record(replica);
      }
    };
  }
}
