package dev.twinlane.lab.child;

import dev.twinlane.io.Environment;
import dev.twinlane.server.ClusterConfig;
import dev.twinlane.server.ClusterFiles;
import dev.twinlane.server.NodeProcess;
import java.io.IOException;
import java.nio.file.Path;

/** A production node on a machine of its own, whose faults are real and come from outside. */
public final class AuditedNode extends HashingNode {
  /** How the node writes to its data disk. */
  public enum Writes implements DiskHabits {
    /** As in production. */
    DIRECT,
    /** Through the page cache, so that a power cut takes all that was not synced. */
    CACHED,
    /** Through the page cache, and never synced. A test of power loss must fail with this. */
    UNSYNCED;

    @Override
    public boolean admitsSync() {
      return this != UNSYNCED;
    }

    @Override
    public boolean cachesAll() {
      return this != DIRECT;
    }
  }

  private final Writes writes;
  private final AuditService service;

  private AuditedNode(ClusterConfig config, String node, Writes writes) throws IOException {
    super(node, AuditService.hashes(config, node));
    this.writes = writes;
    service = new AuditService(config, node);
  }

  /** Takes the cluster's directory, the node's name, and its writes. */
  public static void main(String[] args) throws IOException {
    Path cluster = Path.of(args[0]);
    AuditedNode node =
        new AuditedNode(ClusterFiles.read(cluster), args[1], Writes.valueOf(args[2]));
    NodeProcess.run(cluster, args[1], node);
  }

  @Override
  public Environment environment(String endpoint, Environment real) {
    service.listen(endpoint, real);
    if (writes == Writes.UNSYNCED) {
      real.alarm("this node never syncs, so a power cut loses what it has saved");
    }
    return writes == Writes.DIRECT
        ? real
        : new AilingEnvironment(real, real.network(), writes, () -> 0, () -> false, real::passed);
  }
}
