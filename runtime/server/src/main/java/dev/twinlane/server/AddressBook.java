package dev.twinlane.server;

import dev.twinlane.host.Address;
import dev.twinlane.host.Console;
import dev.twinlane.host.Failures;
import dev.twinlane.host.Identity;
import dev.twinlane.io.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Where a running node finds its peers, and which certificates it refuses. Both follow {@code
 * cluster.json}, so that a peer can be added or replaced without a restart.
 */
public final class AddressBook implements AutoCloseable {
  private final Path directory;
  private final String node;
  private final Identity identity;
  private final Console console;
  private final ScheduledExecutorService reader =
      Executors.newSingleThreadScheduledExecutor(job -> new Thread(job, "addresses"));
  private volatile ClusterConfig config;

  // Only the reader's thread touches these two.
  private List<?> taken = List.of();
  private String complaint = "";

  public AddressBook(
      Path directory, ClusterConfig config, String node, Identity identity, Console console) {
    this.directory = directory;
    this.config = config;
    this.node = node;
    this.identity = identity;
    this.console = console;
    var unused = reader.scheduleWithFixedDelay(this::refresh, 1, 1, TimeUnit.SECONDS);
  }

  public ClusterConfig config() {
    return config;
  }

  /** Returns null for a worker that the log knows of before this node's file does. */
  @Nullable Address find(String endpoint) {
    ClusterConfig known = config;
    return known.endpoints().containsKey(endpoint) ? known.dialAddress(node, endpoint) : null;
  }

  @Override
  public void close() {
    reader.shutdownNow();
  }

  private void refresh() {
    Path file = directory.resolve(ClusterFiles.CONFIG_FILE);
    List<?> stamp = stamp(file);
    if (stamp.equals(taken)) {
      return;
    }
    try {
      ClusterConfig next = ClusterFiles.read(directory);
      if (next.topology().clusterId() != config.topology().clusterId()) {
        throw new BadInputException(file + " is another cluster's");
      } else if (!next.endpoints().keySet().containsAll(config.endpoints().keySet())
          || !next.revoked().containsAll(config.revoked())) {
        throw new BadInputException(file + " is older than the one in use");
      } else if (!next.equals(config)) {
        config = next;
        identity.revoke(next.revoked());
        console.note(node, "took new addresses and revocations from " + file);
      }
      taken = stamp;
      complaint = "";
    } catch (BadInputException e) {
      if (!complaint.equals(Failures.reason(e))) {
        complaint = Failures.reason(e);
        console.alarm(node, "keeps the addresses that it has: " + complaint);
      }
    }
  }

  private static List<?> stamp(Path file) {
    try {
      BasicFileAttributes about = Files.readAttributes(file, BasicFileAttributes.class);
      return Arrays.asList(about.fileKey(), about.lastModifiedTime(), about.size());
    } catch (IOException e) {
      return List.of(Failures.reason(e));
    }
  }
}
