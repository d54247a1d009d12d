package dev.twinlane.cli.fleet;

import dev.twinlane.admin.client.DataFile;
import dev.twinlane.admin.client.Parallel;
import dev.twinlane.admin.fleet.Plan;
import dev.twinlane.api.DataSet;
import dev.twinlane.cli.Ranges;
import dev.twinlane.desk.FleetRoutes;
import dev.twinlane.desk.client.ApiClient;
import dev.twinlane.desk.http.Route;
import dev.twinlane.engine.artifact.LoadedData;
import dev.twinlane.engine.sandbox.StrategyCode;
import dev.twinlane.host.Failures;
import dev.twinlane.io.BadInputException;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.wire.Deployment;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import picocli.CommandLine.Option;

/** The jars and data sets that one command names, and their way to the cluster. */
public final class Uploads {
  /**
   * A larger state is tried alone, so that trying a fleet needs no more memory than its largest.
   */
  private static final long SMALL_STATE_BYTES = 64 << 20;

  /**
   * It lets new code or data in while a site is out of reach. It is off because one lost disk then
   * loses the files. Turn it on for a change that cannot wait, and keep the files. No gain was
   * measured. See journal/switches.md.
   */
  @Option(
      names = "--one-site",
      description = "Goes ahead while a site is out of reach, with one copy of the files.")
  boolean oneSite;

  private final Map<Path, String> hashes = new HashMap<>();
  private final Map<String, Jar> jars = new HashMap<>();
  private final Map<String, DataFile> dataSets = new HashMap<>();

  private record Jar(Path path, byte[] bytes) {}

  public static byte[] readJar(Path jarFile) {
    try {
      Ranges.check(jarFile + ": its size", Files.size(jarFile), 1, AdminMessage.MAX_JAR_BYTES);
      return Files.readAllBytes(jarFile);
    } catch (IOException e) {
      throw new BadInputException("--jar: " + Failures.reason(e));
    }
  }

  /** Reads a jar once, and returns its hash. */
  String jar(Path file) {
    return hashes.computeIfAbsent(
        file,
        path -> {
          byte[] bytes = readJar(path);
          String hash = StrategyCode.hash(bytes);
          jars.put(hash, new Jar(path, bytes));
          return hash;
        });
  }

  /** Reads a data set through once, and returns its hash. */
  String dataSet(Path file) {
    DataFile data =
        dataSets.values().stream()
            .filter(known -> known.path().equals(file))
            .findAny()
            .orElseGet(() -> DataFile.of(file));
    dataSets.put(data.hash(), data);
    return data.hash();
  }

  Map<String, String> dataSets(Map<String, Path> files) {
    return files.entrySet().stream()
        .collect(Collectors.toMap(Map.Entry::getKey, named -> dataSet(named.getValue())));
  }

  long dataBytes() {
    return dataSets.values().stream().mapToLong(DataFile::bytes).sum();
  }

  /**
   * Starts each new strategy whose files are here, so that a mistake shows before any is sent. A
   * worker tries every one again.
   */
  void tryStarts(Plan plan, Function<String, String> where) throws IOException {
    List<Deployment> starts =
        plan.starts().stream()
            .map(Deployment::fromBytes)
            .filter(
                first ->
                    jars.containsKey(first.jarHash())
                        && dataSets.keySet().containsAll(first.data().values()))
            .toList();
    Map<String, StrategyCode> codes = new ConcurrentHashMap<>();
    Map<String, DataSet> loaded = new HashMap<>();
    for (String hash :
        starts.stream().flatMap(first -> first.data().values().stream()).distinct().toList()) {
      loaded.put(hash, LoadedData.read(Objects.requireNonNull(dataSets.get(hash)).path()));
    }
    Parallel.map(
        starts,
        statesAtOnce(starts),
        first -> {
          Jar jar = Objects.requireNonNull(jars.get(first.jarHash()));
          Map<String, DataSet> data = new TreeMap<>();
          first.data().forEach((name, hash) -> data.put(name, loaded.get(hash)));
          try {
            codes
                .computeIfAbsent(first.jarHash(), any -> new StrategyCode(jar.bytes))
                .checkStarts(first, data);
          } catch (BadInputException e) {
            throw new BadInputException(
                where.apply(first.name()) + jar.path + ": " + e.getMessage());
          }
          return first;
        });
  }

  /** Returns how many of these strategies' states a command may hold at a time. */
  static int statesAtOnce(List<Deployment> deployments) {
    boolean small = deployments.stream().allMatch(one -> one.stateBytes() <= SMALL_STATE_BYTES);
    return small ? Math.min(8, Runtime.getRuntime().availableProcessors()) : 1;
  }

  /** Sends those of the files here that a plan needs. */
  void send(Plan plan, ApiClient desk, Duration timeout) throws IOException {
    String options = "?oneSite=" + oneSite + "&timeoutSeconds=" + timeout.toSeconds();
    Duration patience = timeout.multipliedBy(3);
    Map<Integer, List<DataFile>> byLane = new TreeMap<>();
    for (Map.Entry<String, Set<Integer>> upload : plan.uploads().entrySet()) {
      Jar jar = jars.get(upload.getKey());
      if (jar != null) {
        desk.ask(Route.UPLOADS + "jar" + options, jar.bytes, patience).text();
      }
      DataFile data = dataSets.get(upload.getKey());
      if (data != null) {
        for (int lane : upload.getValue()) {
          byLane.computeIfAbsent(lane, any -> new ArrayList<>()).add(data);
        }
      }
    }
    // A lane takes one data set at a time.
    Parallel.map(
        byLane.entrySet(),
        lane -> {
          for (DataFile data : lane.getValue()) {
            send(data, desk, Route.UPLOADS + "data" + options + "&lane=" + lane.getKey(), patience);
          }
          return lane;
        });
  }

  private static void send(DataFile data, ApiClient desk, String target, Duration patience)
      throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(data.path().toFile(), "r")) {
      long offset = 0;
      while (offset < data.bytes()) {
        byte[] block = new byte[(int) Math.min(FleetRoutes.MAX_BLOCK_BYTES, data.bytes() - offset)];
        file.seek(offset);
        file.readFully(block);
        String place = "&hash=%s&bytes=%d&offset=%d".formatted(data.hash(), data.bytes(), offset);
        offset =
            desk.read(desk.ask(target + place, block, patience), FleetRoutes.Stored.class).bytes();
      }
    }
  }
}
