package dev.twinlane.lab.child;

import dev.twinlane.evidence.Conditions;
import dev.twinlane.host.Failures;
import dev.twinlane.io.Background;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Names;
import dev.twinlane.io.Network;
import dev.twinlane.lab.rig.Directories;
import dev.twinlane.lab.rig.Resources;
import dev.twinlane.server.ClusterConfig;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;

/** Lets the operator read a node's files and what it has used, over the node's own TLS links. */
final class AuditService {
  private final ClusterConfig config;
  private final String node;
  private final long startedMs = System.currentTimeMillis();
  private final List<Network> networks = new CopyOnWriteArrayList<>();

  AuditService(ClusterConfig config, String node) {
    this.config = config;
    this.node = node;
  }

  /** Returns where a worker records hashes: in its archive, which outlives a wiped disk. */
  static Path hashes(ClusterConfig config, String node) {
    return config.node(node).archive().resolve("hashes");
  }

  /** Answers at one of the node's endpoints, without holding up its agent. */
  void listen(String endpoint, Environment environment) {
    Background thread = environment.background(AuditMessage.SERVICE);
    Network network = environment.network();
    networks.add(network);
    network.listen(
        AuditMessage.SERVICE,
        Names.OPERATOR::equals,
        (link, buffer, offset, length) -> {
          AuditMessage request = AuditMessage.CODEC.decode(buffer, offset, length);
          thread.submit(
              () -> answer(endpoint, request), answer -> AuditMessage.CODEC.send(link, answer));
        });
  }

  AuditMessage answer(String endpoint, AuditMessage request) {
    try {
      if (request instanceof AuditMessage.GetUse) {
        return use();
      } else if (request instanceof AuditMessage.TimeSyncs) {
        Conditions.IdleSync sync = Resources.idleSync(config.node(node).data());
        return new AuditMessage.Syncs(sync.p50Ns(), sync.p99Ns());
      } else if (request instanceof AuditMessage.ListFiles list) {
        return new AuditMessage.Listing(files(directory(endpoint, list.shelf())));
      } else if (request instanceof AuditMessage.Read read && read.offset() >= 0) {
        return new AuditMessage.Content(read(directory(endpoint, read.shelf()), read));
      }
      return new AuditMessage.Failure("that is no request");
    } catch (IOException e) {
      return new AuditMessage.Failure(Failures.reason(e));
    }
  }

  private AuditMessage.Use use() throws IOException {
    ProcessHandle process = ProcessHandle.current();
    Map<String, Long> memory = Resources.memoryOf(process.pid());
    Map<String, Long> sent = new TreeMap<>();
    networks.forEach(n -> n.sentBytes().forEach((to, bytes) -> sent.merge(to, bytes, Long::sum)));
    return new AuditMessage.Use(
        process.pid(),
        startedMs,
        process.info().totalCpuDuration().orElse(Duration.ZERO).toMillis(),
        memory.getOrDefault("VmRSS", 0L),
        memory.getOrDefault("VmHWM", 0L),
        Directories.bytes(config.node(node).data()),
        Directories.bytes(config.node(node).archive()),
        sent);
  }

  private Path directory(String endpoint, AuditMessage.Shelf shelf) {
    return switch (shelf) {
      case DATA -> config.dataDirectory(endpoint);
      case ARCHIVE -> config.archiveDirectory(endpoint);
      case HASHES -> hashes(config, node);
    };
  }

  private static Map<String, Long> files(Path directory) throws IOException {
    Map<String, Long> bytesByName = new TreeMap<>();
    Directories.list(directory)
        .forEach(
            (path, about) -> {
              if (about.isRegularFile() && directory.equals(path.getParent())) {
                bytesByName.put(path.getFileName().toString(), about.size());
              }
            });
    return bytesByName;
  }

  /** Only a name that the directory lists is opened, so none can lead out of it. */
  private static byte[] read(Path directory, AuditMessage.Read read) throws IOException {
    long left = files(directory).getOrDefault(read.name(), 0L) - read.offset();
    if (left <= 0) {
      return new byte[0];
    }
    ByteBuffer piece = ByteBuffer.allocate((int) Math.min(left, AuditMessage.PIECE_BYTES));
    try (FileChannel file = FileChannel.open(directory.resolve(read.name()))) {
      file.read(piece, read.offset());
    } catch (NoSuchFileException trimmed) {
      return new byte[0];
    }
    return Arrays.copyOf(piece.array(), piece.position());
  }
}
