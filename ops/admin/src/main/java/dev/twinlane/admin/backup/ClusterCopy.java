package dev.twinlane.admin.backup;

import dev.twinlane.engine.Replica;
import dev.twinlane.engine.artifact.ArtifactFinder;
import dev.twinlane.engine.artifact.Artifacts;
import dev.twinlane.host.ReadOnlyDisk;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.MalformedException;
import dev.twinlane.io.SmallFiles;
import dev.twinlane.state.Memory;
import dev.twinlane.state.snapshot.StoredSnapshot;
import dev.twinlane.wire.Deployment;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The snapshots, jars and data sets anywhere under some directories. It never writes there. */
public final class ClusterCopy {
  private final List<Path> directories = new ArrayList<>();
  private final Map<String, List<Found>> byName = new TreeMap<>();
  private final Consumer<String> passedOver;

  private record Found(StoredSnapshot snapshot, Deployment deployment) {}

  /** {@code passedOver} hears of each snapshot that turns out to be damaged. */
  public ClusterCopy(List<Path> roots, Consumer<String> passedOver) throws IOException {
    this.passedOver = passedOver;
    for (Path root : roots) {
      if (!Files.isDirectory(root)) {
        throw new BadInputException(root + " is not a directory");
      }
      try (Stream<Path> all = Files.walk(root, FileVisitOption.FOLLOW_LINKS)) {
        all.filter(Files::isDirectory).sorted().forEach(directories::add);
      }
    }
    List<StoredSnapshot> snapshots = new ArrayList<>();
    for (Path directory : directories) {
      snapshots.addAll(StoredSnapshot.list(new ReadOnlyDisk(directory)));
    }
    if (snapshots.stream().map(StoredSnapshot::clusterId).distinct().count() > 1) {
      throw new BadInputException("the copy holds snapshots of more than one cluster");
    }
    snapshots.sort(
        Comparator.comparing(StoredSnapshot::trusted)
            .thenComparingLong(StoredSnapshot::position)
            .reversed());
    for (StoredSnapshot snapshot : snapshots) {
      try {
        Deployment deployment = Replica.deploymentIn(snapshot);
        byName
            .computeIfAbsent(deployment.name(), name -> new ArrayList<>())
            .add(new Found(snapshot, deployment));
      } catch (MalformedException e) {
        passedOver.accept(String.valueOf(e.getMessage()));
      }
    }
    byName.values().removeIf(all -> all.stream().anyMatch(found -> found.deployment.retired()));
    if (byName.isEmpty()) {
      throw new BadInputException("the copy holds no snapshot of a strategy that is not retired");
    }
  }

  /** Returns the strategies that have a snapshot and are not retired, in order. */
  public Set<String> names() {
    return byName.keySet();
  }

  /**
   * Returns a strategy as its newest sound snapshot has it, a trusted one first. It has books and
   * state but no code. The caller frees its memory.
   */
  public Replica open(String name) throws IOException {
    for (Found found : byName.getOrDefault(name, List.of())) {
      try {
        Memory memory = found.snapshot.read();
        return Replica.resume(
            found.deployment, found.snapshot.position(), Artifacts.NONE.code().get(), memory);
      } catch (MalformedException e) {
        passedOver.accept(String.valueOf(e.getMessage()));
      }
    }
    throw new BadInputException("every snapshot of " + name + " in the copy is damaged");
  }

  public byte[] jar(Deployment deployment) throws IOException {
    String file = ArtifactFinder.JAR_PREFIX + deployment.jarHash();
    for (Path directory : directories) {
      Optional<byte[]> jar = SmallFiles.read(new ReadOnlyDisk(directory), file);
      if (jar.isPresent()) {
        return jar.get();
      }
    }
    throw lacks(deployment, file);
  }

  public Path dataSet(Deployment deployment, String hash) {
    String file = ArtifactFinder.DATA_PREFIX + hash;
    return directories.stream()
        .map(directory -> directory.resolve(file))
        .filter(Files::isRegularFile)
        .findFirst()
        .orElseThrow(() -> lacks(deployment, file));
  }

  private static BadInputException lacks(Deployment deployment, String file) {
    return new BadInputException(
        deployment.name() + " needs " + file + "; add a log node's archive directory to the copy");
  }
}
