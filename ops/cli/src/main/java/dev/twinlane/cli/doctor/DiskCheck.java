package dev.twinlane.cli.doctor;

import dev.twinlane.admin.setup.SyncTimes;
import dev.twinlane.host.DirectoryDisk;
import dev.twinlane.host.Failures;
import dev.twinlane.io.Names;
import dev.twinlane.server.ClusterConfig;
import dev.twinlane.wire.Settings;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Whether a node's directories can be written, have room, and sync fast enough. */
final class DiskCheck {
  private static final String SUBJECT = "disk";

  /** Every order waits for a sync, so one as long as the way between two sites is felt. */
  private static final long FELT_SYNC_NS = 2_000_000;

  private DiskCheck() {}

  static List<Finding> of(ClusterConfig config, String name) {
    ClusterConfig.Node node = config.node(name);
    List<Finding> findings = new ArrayList<>();
    List<Path> directories = new ArrayList<>(List.of(node.data(), node.scratch()));
    if (Names.isLogNode(name) || name.equals(Names.EXCHANGE)) {
      directories.add(node.archive());
    }
    for (Path directory : directories) {
      Path nearest = nearest(directory);
      if (!Files.isDirectory(nearest) || !Files.isWritable(nearest)) {
        findings.add(
            Finding.fail(SUBJECT, "this user cannot keep " + directory + " in " + nearest));
      }
    }
    if (findings.isEmpty()) {
      try {
        examine(config, name, nearest(node.data()), findings);
      } catch (IOException e) {
        findings.add(Finding.fail(SUBJECT, node.data() + ": " + Failures.reason(e)));
      }
      if (Names.isLogNode(name)) {
        findings.addAll(RoomCheck.ofArchive(config, nearest(node.data()), nearest(node.archive())));
      }
    }
    return findings;
  }

  /** Judges sync times. A worker syncs only snapshots, for which no order waits. */
  static Finding judge(String name, SyncTimes sync, Settings settings) {
    String text =
        "a sync takes "
            + Finding.millis(sync.p50Ns())
            + ", and "
            + Finding.millis(sync.p99Ns())
            + " at p99";
    if (Names.workerOf(name) > 0) {
      return Finding.ok(SUBJECT, text);
    } else if (sync.p99Ns() > settings.failureTimeoutNs() / 2) {
      return Finding.fail(SUBJECT, text + ": over half the failure timeout, so leases would lapse");
    }
    return sync.p50Ns() > FELT_SYNC_NS
        ? Finding.warn(SUBJECT, text + ": orders wait for it")
        : Finding.ok(SUBJECT, text);
  }

  private static void examine(ClusterConfig config, String name, Path data, List<Finding> findings)
      throws IOException {
    Settings settings = config.topology().settings();
    Path probe = Files.createTempDirectory(data, "doctor");
    try {
      new DirectoryDisk(probe).openDirect("direct").close();
      findings.add(judge(name, SyncTimes.measure(probe), settings));
    } finally {
      Files.deleteIfExists(probe.resolve("direct"));
      Files.delete(probe);
    }
    FileStore store = Files.getFileStore(data);
    if (Set.of("tmpfs", "ramfs").contains(store.type())) {
      findings.add(Finding.warn(SUBJECT, data + " is in memory, so a reboot empties it"));
    }
    long freeBytes = store.getUsableSpace();
    String free = Finding.gigabytes(freeBytes) + " are free in " + data;
    int lanes = ClusterConfig.endpointsOf(config.topology(), name).size();
    if (freeBytes < 4L * lanes * settings.segmentBytes()) {
      findings.add(Finding.fail(SUBJECT, "only " + free));
    } else if (name.equals(Names.WITNESS)) {
      findings.add(RoomCheck.ofWitness(config, data, new DirectoryDisk(data).space()));
    } else {
      findings.add(Finding.ok(SUBJECT, free));
    }
    if (Names.isLogNode(name)) {
      findings.add(RoomCheck.ofCopies(config, name, freeBytes));
    }
  }

  /** The doctor makes no directory, since it may run as another user than the node will. */
  private static Path nearest(Path directory) {
    Path parent = directory.getParent();
    return parent == null || Files.exists(directory) ? directory : nearest(parent);
  }
}
