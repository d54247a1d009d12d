package dev.twinlane.admin.backup;

import dev.twinlane.api.Strategy;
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
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The snapshots, jars and data sets anywhere under some directories. It never writes there. */
public final class ClusterCopy {
  private final List<Path> directories = new ArrayList<>();
  private final Map<String, Found> byName = new TreeMap<>();

  private final Map<String, Found> retired = new TreeMap<>();

  private record Found(StoredSnapshot snapshot, Deployment deployment) {}

  /** {@code notes} hears of each snapshot that is damaged, or is taken unchecked. */
  public ClusterCopy(List<Path> roots, Consumer<String> notes) throws IOException {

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
        Comparator.comparingLong(StoredSnapshot::position)
            .thenComparing(StoredSnapshot::trusted)
            .reversed());
    Map<Integer, List<StoredSnapshot>> byNumber =
        snapshots.stream()
            .collect(
                Collectors.groupingBy(StoredSnapshot::strategy, TreeMap::new, Collectors.toList()));
    for (List<StoredSnapshot> ofOne : byNumber.values()) {
      choose(ofOne, notes);
    }
    if (byName.isEmpty()) {
      throw new BadInputException("the copy holds no snapshot of a strategy that is not retired");
    }
  }

  /** Only a header has a checksum of its own, so a name counts once the whole image is sound. */
  private void choose(List<StoredSnapshot> bestFirst, Consumer<String> notes) throws IOException {
    for (StoredSnapshot snapshot : bestFirst) {
      try {
        Memory memory = snapshot.read();
        Deployment deployment = Replica.deploymentIn(memory);
        memory.free();
        (deployment.retired() ? retired : byName)
            .put(deployment.name(), new Found(snapshot, deployment));
        if (!deployment.retired() && !snapshot.trusted()) {
          notes.accept(unchecked(snapshot, bestFirst));
        }
        return;
      } catch (MalformedException e) {
        notes.accept("Passed over: " + e.getMessage());
      }
    }
    throw new BadInputException(
        "every snapshot of strategy %d in the copy is damaged; add another copy, or delete them"
            .formatted(bestFirst.get(0).strategy()));
  }

  private static String unchecked(StoredSnapshot taken, List<StoredSnapshot> bestFirst) {
    return bestFirst.subList(bestFirst.indexOf(taken), bestFirst.size()).stream()
        .filter(StoredSnapshot::trusted)
        .findFirst()
        .map(
            older ->
                "Passed over: %s, for the later %s, which no twin has checked. Delete that one if its replica had gone wrong"
                    .formatted(older, taken))
        .orElse(
            "Taken: " + taken + ", which no twin has checked. The copy has no other that one has");
  }

  public int clusterId() {
    return byName.values().iterator().next().snapshot.clusterId();
  }

  /** Returns the strategies that have a snapshot and are not retired, in order. */
  public Set<String> names() {
    return byName.keySet();
  }

  /** Returns the retired strategies, in order. */
  public Set<String> retired() {
    return retired.keySet();
  }

  /**
   * Returns a strategy as its newest sound snapshot has it. It has books and state but no code. The
   * caller frees its memory.
   */
  public Replica open(String name) throws IOException {
    Found found = Objects.requireNonNull(byName.getOrDefault(name, retired.get(name)));
    Strategy none = Artifacts.NONE.code().get();
    return Replica.resume(found.deployment, found.snapshot.position(), none, found.snapshot.read());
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
