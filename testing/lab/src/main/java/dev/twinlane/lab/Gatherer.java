package dev.twinlane.lab;

import dev.twinlane.admin.client.Operator;
import dev.twinlane.engine.artifact.ArtifactFinder;
import dev.twinlane.evidence.LaneSupply;
import dev.twinlane.evidence.Run;
import dev.twinlane.exchange.ExchangeControl;
import dev.twinlane.io.Disk;
import dev.twinlane.io.MalformedException;
import dev.twinlane.io.Names;
import dev.twinlane.lab.child.AuditMessage.Shelf;
import dev.twinlane.lab.remote.AuditLine;
import dev.twinlane.lab.rig.Workspace;
import dev.twinlane.log.store.History;
import dev.twinlane.node.admin.StatusMessage;
import dev.twinlane.server.ClusterConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Copies the exchange's record and the lanes' logs from running nodes to this machine. If its disk
 * is too small for all lanes, they come in rounds, each in place of the last.
 */
final class Gatherer implements LaneSupply {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private final Operator operator;
  private final ClusterConfig copies;
  private final Path root;
  private final FinalStatuses last;
  private final Console console;
  private final boolean keep;
  private int copiedBelow;

  /** With {@code keep}, all lanes come in one round. */
  Gatherer(Operator operator, Workspace space, FinalStatuses last, Console console, boolean keep) {
    this.last = last;
    this.console = console;
    this.keep = keep;
    root = space.root();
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
  ClusterConfig copies() {
    return copies;
  }

  void copyExchangeCsv() throws IOException {
    AuditLine line = new AuditLine(operator, Names.EXCHANGE, PATIENCE);
    for (String name : ExchangeControl.CSV_FILES) {
      line.copy(Shelf.ARCHIVE, name, Long.MAX_VALUE, copies.archiveDirectory(Names.EXCHANGE));
    }
  }

  @Override
  public void bring(int lane) throws IOException {
    if (lane < copiedBelow) {
      return;
    }
    for (int earlier = 0; earlier < lane; earlier++) {
      removeLog(earlier);
    }
    List<Run.LaneLog> logs = last.laneLogs(copies);
    long[] bytes = IntStream.range(0, logs.size()).mapToLong(this::bytesOf).toArray();
    // The evidence takes the rest.
    long roomBytes = Files.getFileStore(root).getUsableSpace() / 2;
    copiedBelow = keep ? logs.size() : endOfRound(bytes, lane, roomBytes);
    try {
      IntStream.range(lane, copiedBelow)
          .parallel()
          .forEach(
              each -> {
                try {
                  copyLane(answering(each), logs.get(each));
                } catch (IOException e) {
                  throw new UncheckedIOException(e);
                }
              });
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    if (copiedBelow == logs.size()) {
      console.print("All is gathered, so the nodes may be stopped.");
    }
  }

  /** Returns the lane after the last that fits. The first is always tried. */
  static int endOfRound(long[] bytes, int first, long roomBytes) {
    int end = first + 1;
    for (long left = roomBytes - bytes[first]; end < bytes.length && bytes[end] <= left; end++) {
      left -= bytes[end];
    }
    return end;
  }

  private List<String> answering(int lane) {
    return last.membersOf(lane, copies.topology()).stream()
        .filter(last.survey().lanes()::containsKey)
        .toList();
  }

  private long bytesOf(int lane) {
    return answering(lane).stream()
        .map(last.survey().lanes()::get)
        .mapToLong(StatusMessage.LaneStatus::bytes)
        .max()
        .orElse(0);
  }

  /** A later lane may need the jars and data sets. */
  private void removeLog(int lane) throws IOException {
    for (Disk disk : last.laneLogs(copies).get(lane).disks()) {
      for (String name : disk.list()) {
        if (!name.startsWith(ArtifactFinder.JAR_PREFIX)
            && !name.startsWith(ArtifactFinder.DATA_PREFIX)) {
          disk.delete(name);
        }
      }
    }
  }

  /** Copies a lane from each of its members in turn, until the copies hold all of its log. */
  private void copyLane(List<String> members, Run.LaneLog copied) throws IOException {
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
