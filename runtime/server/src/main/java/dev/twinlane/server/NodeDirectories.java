package dev.twinlane.server;

import dev.twinlane.host.DirectoryDisk;
import dev.twinlane.host.HostEnvironment;
import dev.twinlane.host.Watchdog;
import dev.twinlane.host.WatchedDisk;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Disk;
import dev.twinlane.io.Names;
import dev.twinlane.io.SmallFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.UUID;

/**
 * A node's directories, once it is sure that they are its own and that no other process has them.
 */
public final class NodeDirectories implements Closeable {
  private static final String OWNER_FILE = "owner";
  private static final String LANES_FILE = "lanes";

  private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");
  private static final Path HOST_NAME = Path.of("/proc/sys/kernel/hostname");
  private static final Path MACHINE_ID = Path.of("/etc/machine-id");

  /** Longer than a busy server takes for one call, and soon enough for an alert. */
  private static final Duration ARCHIVE_PATIENCE = Duration.ofSeconds(5);

  private final ClusterConfig config;
  private final boolean isExchange;
  private final String owner;
  private final List<String> lanes;
  private final Path archive;
  private final Watchdog watchdog;
  private final FileChannel lock;
  private final Path scratch;
  private final String machine;

  /** Locks and claims the directories, or throws {@link BadInputException}. */
  NodeDirectories(ClusterConfig config, String name) throws IOException {
    this.config = config;
    ClusterConfig.Node node = config.node(name);
    isExchange = name.equals(Names.EXCHANGE);
    owner = name + " of cluster " + config.topology().clusterId();
    lanes =
        Names.isLogNode(name)
            ? ClusterConfig.laneEndpointsOf(config.topology(), name).stream()
                .map(config::directoryName)
                .toList()
            : List.of();
    archive = node.archive();
    watchdog = new Watchdog(archive.toString(), ARCHIVE_PATIENCE);
    Disk data = new DirectoryDisk(node.data());
    lock = lock(node.data().toRealPath());
    try {
      if (!isClaimed(data)) {
        mark(data);
      }
      listLanes(data);
      claimArchiveAtStart();
      scratch = privateDirectory(node.scratch(), node.data().resolve(OWNER_FILE)).resolve(bootId());
      machine = machine(node.scratch());
    } catch (IOException | RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  /** Returns the cluster of the node that has claimed a directory, if one has. */
  public static OptionalInt clusterOf(Disk directory) throws IOException {
    return owner(directory).stream()
        .mapToInt(mark -> Integer.parseInt(mark.substring(mark.lastIndexOf(' ') + 1)))
        .findAny();
  }

  /** Returns the name of the node that has claimed a directory, if one has. */
  public static Optional<String> nodeOf(Disk directory) throws IOException {
    return owner(directory).map(mark -> mark.substring(0, mark.indexOf(' ')));
  }

  /** Returns the directories that a log node's directory should have for its lanes, if it says. */
  public static List<String> lanesOf(Disk directory) throws IOException {
    return SmallFiles.read(directory, LANES_FILE).stream()
        .flatMap(bytes -> new String(bytes, StandardCharsets.UTF_8).lines())
        .toList();
  }

  HostEnvironment.Disks disks(String endpoint) throws IOException {
    Path own = config.archiveDirectory(endpoint);
    return new HostEnvironment.Disks(
        new DirectoryDisk(config.dataDirectory(endpoint)),
        isExchange
            ? DirectoryDisk.archive(own)
            : new WatchedDisk(own, watchdog, () -> openArchive(own)),
        new DirectoryDisk(scratch.resolve(config.directoryName(endpoint))),
        machine);
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }

  /** The lock lies beside the directory, so that wiping or restoring that cannot release it. */
  private static FileChannel lock(Path data) throws IOException {
    Path file = data.resolveSibling(data.getFileName() + ".lock");
    FileChannel channel =
        FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    boolean locked;
    try {
      locked = channel.tryLock() != null;
    } catch (OverlappingFileLockException heldHere) {
      locked = false;
    }
    if (!locked) {
      channel.close();
      throw new BadInputException(data + " is in use by another process, which holds " + file);
    }
    return channel;
  }

  /** Only the exchange waits for its archive, which holds its history. */
  private void claimArchiveAtStart() throws IOException {
    if (isExchange) {
      claimArchive();
      return;
    }
    try {
      watchdog.call(this::claimArchive);
    } catch (IOException away) {
      // It is claimed before its first use. A log node says meanwhile that its archive fails.
    }
  }

  private DirectoryDisk openArchive(Path directory) throws IOException {
    try {
      claimArchive();
    } catch (BadInputException foreign) {
      throw new IOException(foreign.getMessage(), foreign);
    }
    return DirectoryDisk.archive(directory);
  }

  private synchronized Disk claimArchive() throws IOException {
    Disk disk = DirectoryDisk.archive(archive);
    if (!isClaimed(disk)) {
      try {
        mark(disk);
      } catch (IOException fullOrReadOnly) {
        // What it holds can still be read, and the next start tries again.
      }
    }
    listLanes(disk);
    return disk;
  }

  /** Lets a check of a copy notice a lane of which nothing is left. */
  private void listLanes(Disk directory) {
    try {
      if (!lanes.equals(lanesOf(directory))) {
        SmallFiles.write(
            directory, LANES_FILE, String.join("\n", lanes).getBytes(StandardCharsets.UTF_8));
      }
    } catch (IOException fullOrReadOnly) {
      // The node does not need it, and the next start tries again.
    }
  }

  /** A damaged mark counts as none: a node with a damaged disk must still start and repair. */
  private boolean isClaimed(Disk directory) throws IOException {
    Optional<String> marked = owner(directory);
    if (marked.isPresent() && !marked.get().equals(owner)) {
      throw new BadInputException(directory + " belongs to " + marked.get() + ", not to " + owner);
    }
    return marked.isPresent();
  }

  private void mark(Disk directory) throws IOException {
    SmallFiles.write(directory, OWNER_FILE, owner.getBytes(StandardCharsets.UTF_8));
  }

  private static Optional<String> owner(Disk directory) throws IOException {
    return SmallFiles.read(directory, OWNER_FILE)
        .map(bytes -> new String(bytes, StandardCharsets.UTF_8));
  }

  /** Scratch space usually lies where every user may write, and recovery trusts what it holds. */
  private static Path privateDirectory(Path directory, Path ownFile) throws IOException {
    Files.createDirectories(
        directory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    var user = Files.getOwner(directory, LinkOption.NOFOLLOW_LINKS);
    if (!user.equals(Files.getOwner(ownFile))) {
      throw new BadInputException(
          directory + " belongs to " + user.getName() + ", who does not own " + ownFile);
    }
    return directory;
  }

  /** Clones may share an ID, and a replacement may get the old name. The ID is not for display. */
  private static String machine(Path scratch) throws IOException {
    String id = Integer.toHexString(firstLine(MACHINE_ID).orElse("").hashCode());
    return firstLine(HOST_NAME).orElse("a host") + " (" + id + ", " + scratch.toRealPath() + ")";
  }

  private static Optional<String> firstLine(Path file) throws IOException {
    return Files.isReadable(file) ? Optional.of(Files.readString(file).strip()) : Optional.empty();
  }

  /** Where the kernel names no boot, every start counts as one, which is slower but safe. */
  private static String bootId() throws IOException {
    return firstLine(BOOT_ID).orElseGet(() -> UUID.randomUUID().toString());
  }
}
