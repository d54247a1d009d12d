package dev.twinlane.engine.artifact;

import dev.twinlane.api.DataSet;
import dev.twinlane.engine.sandbox.StrategyCode;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Disk;
import dev.twinlane.io.DiskFile;
import dev.twinlane.io.SmallFiles;
import dev.twinlane.wire.Deployment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/** Finds what deployments name among the files that log nodes keep. Safe for any thread. */
public final class ArtifactFinder {
  /** A jar's file is named by this and its hash, and is one of the {@link SmallFiles}. */
  public static final String JAR_PREFIX = "jar-";

  /** A data set's file is named by this and its hash, and is a plain copy. */
  public static final String DATA_PREFIX = "data-";

  private static final int PIECE_BYTES = 1 << 20;

  private final List<Disk> disks;
  private final Map<String, StrategyCode> code = new ConcurrentHashMap<>();
  private final Map<String, DataSet> data = new ConcurrentHashMap<>();

  /** Looks among {@code jars}, which are by hash, and then on the disks. */
  public ArtifactFinder(Map<String, byte[]> jars, List<Disk> disks) {
    this.disks = disks;
    jars.forEach((hash, jar) -> code.put(hash, new StrategyCode(jar)));
  }

  /** Throws {@link BadInputException} if something is missing. */
  public Artifacts of(Deployment deployment) {
    if (deployment.retired()) {
      return Artifacts.NONE;
    }
    StrategyCode jar =
        code.computeIfAbsent(
            deployment.jarHash(),
            hash -> find(deployment, JAR_PREFIX + hash, ArtifactFinder::readJar));
    Map<String, DataSet> sets = new TreeMap<>();
    deployment
        .data()
        .forEach(
            (name, hash) ->
                sets.put(
                    name,
                    data.computeIfAbsent(
                        hash,
                        unused -> find(deployment, DATA_PREFIX + hash, ArtifactFinder::readData))));
    return new Artifacts(() -> jar.create(deployment.className()), sets);
  }

  private interface Reader<T> {
    Optional<T> read(Disk disk, String file) throws IOException;
  }

  private <T> T find(Deployment deployment, String file, Reader<T> reader) {
    try {
      for (Disk disk : disks) {
        Optional<T> found = disk.exists(file) ? reader.read(disk, file) : Optional.empty();
        if (found.isPresent()) {
          return found.get();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    throw new BadInputException(deployment.name() + " needs the file " + file);
  }

  private static Optional<StrategyCode> readJar(Disk disk, String name) throws IOException {
    return SmallFiles.read(disk, name).map(StrategyCode::new);
  }

  private static Optional<DataSet> readData(Disk disk, String name) throws IOException {
    try (DiskFile file = disk.open(name)) {
      LoadedData loaded = new LoadedData(file.size());
      MessageDigest digest = StrategyCode.digest();
      ByteBuffer piece = ByteBuffer.allocate(PIECE_BYTES);
      for (long at = 0; at < loaded.bytes(); at += PIECE_BYTES) {
        file.read(at, piece.clear());
        digest.update(piece.flip().duplicate());
        loaded.append(piece);
      }
      return name.equals(DATA_PREFIX + StrategyCode.hash(digest))
          ? Optional.of(loaded)
          : Optional.empty();
    }
  }
}
