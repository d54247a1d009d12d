package dev.twinlane.admin.audit;

import dev.twinlane.admin.client.SymbolNames;
import dev.twinlane.host.ReadOnlyDisk;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Disk;
import dev.twinlane.io.Names;
import dev.twinlane.server.ClusterConfig;
import dev.twinlane.server.ClusterFiles;
import dev.twinlane.server.NodeDirectories;
import dev.twinlane.trail.StableCopies;
import dev.twinlane.trail.StoredTrail;
import dev.twinlane.wire.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The directories, at or below those that a person names, that hold some of one cluster's log. */
public final class LogDirectories {
  private static final Pattern LANE_FILE =
      Pattern.compile("lane(\\d{1,2})-.*\\.(log|archive|trail|causes|stand-in)1");
  private static final Pattern LANE_DIRECTORY = Pattern.compile("lane(\\d{1,2})");

  private final Map<Integer, List<Disk>> lanes = new TreeMap<>();
  private final Set<Disk> ofWitness = new HashSet<>();
  private final Map<Integer, Path> clusters = new TreeMap<>();
  private final Set<Path> searched = new TreeSet<>();
  private final Set<Path> seen = new HashSet<>();
  private final Map<Path, Integer> bare = new TreeMap<>();

  /** The log nodes' directories that hold the gateway's log, each with its number. */
  final Map<Path, Integer> gateways = new TreeMap<>();

  /** By lane, one data directory and one archive, where there is any. */
  final Map<Integer, Path> data = new TreeMap<>();

  final Map<Integer, Path> archives = new TreeMap<>();

  /** Throws {@link BadInputException} if they hold no log, or they are of different clusters. */
  public LogDirectories(List<Path> roots) throws IOException {
    for (Path directory : below(roots)) {
      search(directory);
    }
    // The witness keeps the gateway's log among the lanes'.
    Stream.of(lanes, data, archives).forEach(byLane -> byLane.remove(Topology.GATEWAY_LOG));
    if (lanes.isEmpty()) {
      throw new BadInputException("there is no log and no archive in " + roots);
    } else if (clusters.size() > 1) {
      throw new BadInputException("these are of different clusters: " + clusters.values());
    }
  }

  /** Returns each lane's directories, opened only for reading. */
  public Map<Integer, List<Disk>> lanes() {
    return lanes;
  }

  /** Returns a lane's directories, but for the witness's. */
  List<Disk> ofLogNodes(int lane) {
    return lanes.getOrDefault(lane, List.of()).stream()
        .filter(disk -> !ofWitness.contains(disk))
        .toList();
  }

  /**
   * Returns, by lane, a log node's directory for each lane of which nothing at all is here. A
   * worker's are told from those by having no neighbour that holds a log.
   */
  public Map<Integer, Path> emptyLanes() {
    Map<Integer, Path> empty = new TreeMap<>();
    bare.forEach(
        (directory, lane) -> {
          if (!lanes.containsKey(lane)
              && seen.stream()
                  .anyMatch(other -> directory.resolveSibling(other.getFileName()).equals(other))) {
            empty.put(lane, directory);
          }
        });
    return empty;
  }

  /** Returns whether a lane's archive is here, which should hold its jars and data sets. */
  public boolean hasArchive(int lane) {
    return archives.containsKey(lane);
  }

  /** Returns the lanes for which a worker's directory is here. */
  public Set<Integer> workersLanes() throws IOException {
    Set<Integer> found = new TreeSet<>();
    for (Path directory : searched) {
      Matcher named = LANE_DIRECTORY.matcher(String.valueOf(directory.getFileName()));
      if (named.matches()
          && ownerAbove(directory).filter(node -> Names.workerOf(node) > 0).isPresent()) {
        found.add(Integer.parseInt(named.group(1)));
      }
    }
    return found;
  }

  /** Returns the log nodes' directories for a lane. The witness keeps no summaries. */
  public List<Path> sitesData(int lane) throws IOException {
    List<Path> found = new ArrayList<>();
    for (Path directory : searched) {
      if (directory.endsWith("lane" + lane)
          && ownerAbove(directory).filter(Names::isLogNode).isPresent()) {
        found.add(directory);
      }
    }
    return found;
  }

  private static Optional<String> ownerAbove(Path directory) throws IOException {
    return NodeDirectories.nodeOf(new ReadOnlyDisk(directory.resolve("..")));
  }

  /**
   * Returns the lanes' directories that a log node lacks. Its directories list its lanes. Where
   * they are too old for that, each shows what the other should have.
   */
  Set<Path> lostDirectories() throws IOException {
    Map<String, List<Path>> nodes = new TreeMap<>();
    for (Path directory : searched) {
      NodeDirectories.nodeOf(new ReadOnlyDisk(directory))
          .filter(Names::isLogNode)
          .ifPresent(
              node -> nodes.computeIfAbsent(node, first -> new ArrayList<>()).add(directory));
    }
    Set<Path> lost = new TreeSet<>();
    for (List<Path> own : nodes.values()) {
      for (Path directory : own) {
        List<String> named = NodeDirectories.lanesOf(new ReadOnlyDisk(directory));
        try (Stream<Path> listed = Files.list(directory)) {
          Stream.concat(named.stream(), listed.map(path -> path.getFileName().toString()))
              .filter(LANE_DIRECTORY.asMatchPredicate())
              .flatMap(name -> own.stream().map(other -> other.resolve(name)))
              .filter(lane -> !Files.isDirectory(lane))
              .forEach(lost::add);
        }
      }
    }
    return lost;
  }

  /** Returns the cluster's ID, or -1 for segments that were copied away from their node's mark. */
  public int clusterId() {
    return clusters.keySet().stream().findAny().orElse(-1);
  }

  /**
   * Returns the names of symbols, which only the cluster's configuration has. Unless told where
   * that is, it looks in the directories above the log's. Without it, symbols go by their numbers.
   */
  public SymbolNames symbols(@Nullable Path clusterDirectory) {
    Path at = clusterDirectory == null ? clusters.get(clusterId()) : clusterDirectory;
    for (; at != null; at = at.getParent()) {
      if (at.equals(clusterDirectory) || Files.isReadable(at.resolve(ClusterFiles.CONFIG_FILE))) {
        ClusterConfig config = ClusterFiles.read(at);
        if (config.topology().clusterId() == clusterId()) {
          return SymbolNames.orNumbers(config);
        } else if (clusterDirectory != null) {
          throw new BadInputException("those files are not of the cluster in " + clusterDirectory);
        }
      }
    }
    return SymbolNames.orNumbers(null);
  }

  int requireClusterId() {
    if (clusters.isEmpty()) {
      throw new BadInputException(
          "these files do not say whose they are; add the archive, or the node's file named owner");
    }
    return clusterId();
  }

  /**
   * Returns each directory at or below some, once, but for those that a file system keeps for root.
   */
  public static List<Path> below(List<Path> roots) throws IOException {
    Map<Path, Path> found = new LinkedHashMap<>();
    for (Path root : roots) {
      if (!Files.isDirectory(root)) {
        throw new BadInputException(root + " is not a directory");
      }
      walk(root, found);
    }
    return List.copyOf(found.values());
  }

  private static void walk(Path directory, Map<Path, Path> byRealPath) throws IOException {
    if (byRealPath.putIfAbsent(directory.toRealPath(), directory) == null) {
      try (Stream<Path> listed = Files.list(directory).sorted()) {
        for (Path path : listed.toList()) {
          if (!path.endsWith("lost+found") && Files.isDirectory(path)) {
            walk(path, byRealPath);
          }
        }
      }
    }
  }

  private void search(Path directory) throws IOException {
    Set<Integer> here = new TreeSet<>();
    try (Stream<Path> listed = Files.list(directory).sorted()) {
      for (Path path : listed.toList()) {
        Matcher name = LANE_FILE.matcher(path.getFileName().toString());
        if (name.matches()) {
          here.add(Integer.parseInt(name.group(1)));
        }
      }
    }
    searched.add(directory);
    if (directory.toRealPath().endsWith(ClusterConfig.GATEWAY_DIRECTORY)) {
      for (int log : here) {
        gateways.put(directory.toRealPath(), log);
      }
      return;
    }
    Matcher named = LANE_DIRECTORY.matcher(String.valueOf(directory.getFileName()));
    if (here.isEmpty() && named.matches()) {
      int lane = Integer.parseInt(named.group(1));
      bare.put(directory.toRealPath(), lane);
      if (ownerAbove(directory).filter(Names::isLogNode).isPresent()) {
        noteKind(directory, lane);
      }
    } else if (!here.isEmpty() && seen.add(directory.toRealPath())) {
      add(directory, here);
    }
  }

  private void noteKind(Path directory, int lane) throws IOException {
    String live = "lane" + lane + "(\\.ballot|-.*\\.log1)";
    boolean isData =
        new ReadOnlyDisk(directory).list().stream().anyMatch(name -> name.matches(live));
    (isData ? data : archives).putIfAbsent(lane, directory);
  }

  private void add(Path directory, Set<Integer> itsLanes) throws IOException {
    Disk disk = new ReadOnlyDisk(directory, StableCopies.needed(new ReadOnlyDisk(directory)));
    Path node = directory.toRealPath().resolve("..").normalize();
    OptionalInt owner = NodeDirectories.clusterOf(new ReadOnlyDisk(node));
    if (ownerAbove(directory).equals(Optional.of(Names.WITNESS))) {
      ofWitness.add(disk);
    }
    for (int lane : itsLanes) {
      lanes.computeIfAbsent(lane, first -> new ArrayList<>()).add(disk);
      noteKind(directory, lane);
      owner = owner.isPresent() ? owner : StoredTrail.clusterOf(disk, lane);
    }
    owner.ifPresent(cluster -> clusters.putIfAbsent(cluster, node));
  }
}
