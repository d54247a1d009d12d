package dev.twinlane.lab.remote;

import dev.twinlane.admin.client.Operator;
import dev.twinlane.evidence.Run;
import dev.twinlane.exchange.ExchangeControl;
import dev.twinlane.io.MalformedException;
import dev.twinlane.io.Names;
import dev.twinlane.lab.child.AuditMessage.Shelf;
import dev.twinlane.lab.rig.Workspace;
import dev.twinlane.log.store.History;
import dev.twinlane.server.ClusterConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Copies the exchange's record and the lanes' logs from running nodes to this machine. */
public final class Gatherer {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private final Operator operator;
  private final ClusterConfig copies;

  public Gatherer(Operator operator, Workspace space) {
    this.operator = operator;
    ClusterConfig real = operator.config();
    int clusterId = real.topology().clusterId();
    Map<String, ClusterConfig.Node> nodes = new TreeMap<>();
    for (String node : real.nodes().keySet()) {
      nodes.put(node, ClusterConfig.Node.under(space.data(), space.archive(), clusterId, node));
    }
    copies =
        new ClusterConfig(
            real.version(), real.topology(), nodes, real.endpoints(), real.exchange());
  }

  /** Returns the cluster as if its nodes kept their files where the copies are. */
  public ClusterConfig copies() {
    return copies;
  }

  public void copyExchangeCsv() throws IOException {
    AuditLine line = new AuditLine(operator, Names.EXCHANGE, PATIENCE);
    for (String name : ExchangeControl.CSV_FILES) {
      line.copy(Shelf.ARCHIVE, name, Long.MAX_VALUE, copies.archiveDirectory(Names.EXCHANGE));
    }
  }

  /** Copies a lane from each of its members in turn, until the copies hold all of its log. */
  public void copyLane(List<String> members, Run.LaneLog copied) throws IOException {
    for (String member : members) {
      AuditLine line = new AuditLine(operator, member, PATIENCE);
      // A segment that is trimmed meanwhile is in the archive before it leaves the data disk.
      line.mirror(Shelf.DATA, copies.dataDirectory(member));
      line.mirror(Shelf.ARCHIVE, copies.archiveDirectory(member));
      if (isWhole(copied)) {
        return;
      }
    }
  }

  private static boolean isWhole(Run.LaneLog log) {
    try {
      History.read(log.disks(), log.commitPosition()).forEach(batch -> {});
      return true;
    } catch (MalformedException gap) {
      return false;
    }
  }
}
