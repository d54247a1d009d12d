package dev.twinlane.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.host.Certificates;
import dev.twinlane.io.Names;
import dev.twinlane.server.ClusterFiles;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVRecord;

/**
 * A stopped cluster's files in a zip, with the orders and hashes that its own build read from them.
 * It holds no key, certificate or password.
 */
final class KeptCluster {
  static final Path KEPT = Outcome.ROOT.resolve("ops/cli/src/test/kept");
  static final String STRATEGY = "maker";
  static final String HALT_REASON = "kept-on-disk";
  static final String NODE = "node --print-command";

  static final List<String> NODES =
      List.of("exchange", "witness", "north.log", "north.worker1", "south.log", "south.worker1");

  private static final String PLACE = "@DIRECTORY@";
  private static final String MARKET =
      """
      duration = "300s"
      [market]
      symbols = 4
      rates = [{ from = "0s", ticks_per_second = 100, orders_per_second = 20 }]
      [[strategies]]
      kind = "market-maker"
      count = 1
      symbols = 2
      """;

  private KeptCluster() {}

  /** Trades for two days, halts with no majority, stops every node and packs the files. */
  static void make(Path directory, Path zip) throws Exception {
    Files.writeString(directory.resolve("market.toml"), MARKET);
    try (LocalCluster cluster = new LocalCluster(directory)) {
      cluster.configure(toml(directory)).succeeded();
      cluster.startAll(NODE);
      cluster.awaitStatus("no strategy is deployed");
      String code = "--jar " + LocalCluster.JAR + " --class dev.twinlane.examples.MarketMaker";
      cluster.run("deploy " + code + " --home north --symbols 0,1 --name " + STRATEGY).succeeded();
      cluster.run("open-market").succeeded();
      cluster.await("orders --recent", "accepted");
      new KeptHistory(cluster, directory).play();
      archiveSegments(cluster, directory);
      cluster.run("set " + STRATEGY + " --max-order-rate 500").succeeded();
      cluster.await("export fills", STRATEGY);
      cluster.run("close-market").succeeded();
      cluster.await("show " + STRATEGY, " 0 open");
      List.of("witness", "south.log", "south.worker1").forEach(cluster::stop);
      assertThat(cluster.run("halt --all --reason " + HALT_REASON).out())
          .contains("Halted at north.log, north.worker1", "does not hold the halt yet");
    }
    pack(directory, zip, KeptHistory.STRATEGIES, "market.toml");
  }

  static void archiveSegments(LocalCluster cluster, Path directory) throws Exception {
    for (String site : List.of("north", "south")) {
      // A restart ends a segment, which can then be archived.
      cluster.stop(site + ".log");
      cluster.start(NODE, site + ".log");
      while (names(directory.resolve("archive/" + site + ".log")).stream()
          .noneMatch(name -> name.contains(".archive"))) {
        Thread.sleep(300);
      }
    }
  }

  /** Packs a stopped cluster with what this build reads from it, and with its venue's files. */
  static void pack(Path directory, Path zip, List<String> moreStrategies, String venue)
      throws IOException {
    read(directory, moreStrategies, "DIR/known");
    for (Path file : files(directory.resolve("data"))) {
      if (file.toString().endsWith(".reserve")) {
        // It only holds room, and does not compress.
        Files.delete(file);
      }
    }
    replace(directory.resolve(ClusterFiles.CONFIG_FILE), directory.toString(), PLACE);
    Files.createDirectories(zip.getParent());
    try (FileSystem packed = FileSystems.newFileSystem(zip, Map.of("create", "true"))) {
      for (String part : List.of("data", "archive", "known", venue, ClusterFiles.CONFIG_FILE)) {
        copy(directory, directory.resolve(part), packed.getPath("/"));
      }
    }
  }

  /** Requires sound logs, and the orders, fills, state and hashes that their own build read. */
  static void assertReadAsKnown(Path directory, List<String> moreStrategies) throws IOException {
    for (String node : List.of("north.log", "south.log")) {
      Outcome.of("log verify DIR/data/" + node + " DIR/archive/" + node, directory).succeeded();
    }
    read(directory, moreStrategies, "DIR/read");
    Path known = directory.resolve("known");
    for (Path file : files(known)) {
      List<Map<String, String>> expected = rows(file);
      List<Map<String, String>> read =
          rows(directory.resolve("read").resolve(known.relativize(file)));
      // A table may have gained columns.
      expected.stream()
          .limit(1)
          .forEach(first -> read.forEach(row -> row.keySet().retainAll(first.keySet())));
      assertThat(read).as("%s", file).containsExactlyElementsOf(expected);
    }
  }

  private static List<Map<String, String>> rows(Path file) throws IOException {
    StringReader text = new StringReader(Files.readString(file));
    return CSVFormat.DEFAULT.builder().setHeader().get().parse(text).stream()
        .map(CSVRecord::toMap)
        .toList();
  }

  private static void read(Path directory, List<String> moreStrategies, String out) {
    Outcome.of("replay " + STRATEGY + " --cluster DIR --out " + out, directory).succeeded();
    for (String name : moreStrategies) {
      Outcome.of("replay %1$s --cluster DIR --out %2$s/%1$s".formatted(name, out), directory)
          .succeeded();
    }
    for (String table : List.of("orders", "fills")) {
      String export = "export %1$s --log DIR/data --log DIR/archive --out %2$s/export-%1$s.csv";
      Outcome.of(export.formatted(table, out), directory).succeeded();
    }
  }

  static LocalCluster unpack(Path zip, Path directory) throws IOException {
    return unpack(zip, directory, toml(directory));
  }

  /** Unpacks the files, and gives the cluster new ports and certificates. No node is started. */
  static LocalCluster unpack(Path zip, Path directory, String toml) throws IOException {
    try (FileSystem packed = FileSystems.newFileSystem(zip)) {
      copy(packed.getPath("/"), packed.getPath("/"), directory);
    }
    replace(directory.resolve(ClusterFiles.CONFIG_FILE), PLACE, directory.toString());
    int clusterId = ClusterFiles.read(directory).topology().clusterId();
    Path certificates = directory.resolve(ClusterFiles.CERTIFICATES);
    Certificates.generate(certificates, clusterId, List.of()).saveKey(certificates);
    LocalCluster cluster = new LocalCluster(directory);
    movePorts(directory, toml);
    cluster.configure(toml).succeeded();
    return cluster;
  }

  /** Returns the names of all files at or below a directory. */
  static List<String> names(Path directory) throws IOException {
    return files(directory).stream().map(file -> file.getFileName().toString()).toList();
  }

  private static String toml(Path directory) {
    return toml(directory, 1, NODES)
        + "[exchange]\nhost = '127.0.0.1'\nmarket = '%s/market.toml'\n".formatted(directory);
  }

  /**
   * Returns a {@code cluster.toml} that lacks only its venue. Scratch space lies in the directory,
   * since every copy of a kept cluster has the same ID.
   */
  static String toml(Path directory, int lanes, List<String> nodes) {
    String small = "[cluster]\nsegment_size = '1MB'\nsnapshot_interval = '1s'\nlanes = " + lanes;
    String usual = LocalCluster.toml(directory).replace("[cluster]", small);
    StringBuilder toml = new StringBuilder(usual.substring(0, usual.indexOf("[exchange]")));
    for (String node : nodes) {
      toml.append("[nodes.'%s']\nscratch = '%s/scratch'\n".formatted(node, directory));
    }
    return toml.toString();
  }

  static int basePort(String toml) {
    return Integer.parseInt(toml.replaceFirst("(?s).*base_port = (\\d+).*", "$1"));
  }

  static void assertNoDamage(LocalCluster cluster, List<String> nodes) throws IOException {
    for (String node : nodes) {
      assertThat(Files.readString(cluster.output(node)))
          .doesNotContain("damaged", "not used", "differ", "starting again", "is halted:");
    }
  }

  /** Shifts every port of a {@code cluster.json} to where a {@code cluster.toml} has it. */
  private static void movePorts(Path directory, String toml) throws IOException {
    int before = ClusterFiles.read(directory).endpoint(Names.WITNESS).listen().port() - 1;
    int shift = basePort(toml) - before;
    Path file = directory.resolve(ClusterFiles.CONFIG_FILE);
    Files.writeString(
        file,
        Pattern.compile("(?<=\"port\" : )\\d+")
            .matcher(Files.readString(file))
            .replaceAll(port -> Integer.toString(Integer.parseInt(port.group()) + shift)));
  }

  private static void copy(Path root, Path part, Path toRoot) throws IOException {
    for (Path file : files(part)) {
      Path target = toRoot.resolve(root.relativize(file).toString());
      Files.createDirectories(target.getParent());
      Files.copy(file, target);
    }
  }

  static List<Path> files(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.filter(Files::isRegularFile).sorted().toList();
    }
  }

  private static void replace(Path file, String text, String replacement) throws IOException {
    Files.writeString(file, Files.readString(file).replace(text, replacement));
  }
}
