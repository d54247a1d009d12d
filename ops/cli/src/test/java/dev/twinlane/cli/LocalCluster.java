package dev.twinlane.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.admin.setup.Setup;
import dev.twinlane.io.Names;
import dev.twinlane.lab.rig.Ports;
import dev.twinlane.server.ClusterFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;

/** Real processes on this machine, each started from its own directory as on a host of its own. */
final class LocalCluster implements AutoCloseable {
  static final String JAR = "ROOT/sdk/examples/target/twinlane-examples.jar";

  /** Held until this JVM ends, so that no other test takes a port while its node is down. */
  private static final Ports CLAIMED = new Ports();

  private static final int PORTS = 30;
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final long STRAGGLER_MS = 10_000;

  private final Path directory;
  private final Map<String, Process> nodes = new HashMap<>();
  private final Map<String, Long> printedBefore = new HashMap<>();

  LocalCluster(Path directory) {
    this.directory = directory;
  }

  /** Returns the text of a {@code cluster.toml} that ends within its {@code [exchange]} table. */
  static String toml(Path directory) {
    return """
        data = "%1$s/data"
        archive = "%1$s/archive"
        base_port = %2$d
        [cluster]
        failure_timeout = "1000ms"
        [north]
        logs = ["127.0.0.1"]
        workers = ["127.0.0.1"]
        [south]
        logs = ["127.0.0.1"]
        workers = ["127.0.0.1"]
        [witness]
        host = "127.0.0.1"
        [exchange]
        host = "127.0.0.1"
        """
        .formatted(directory, freePorts() + 2); // the desks have the two ports below
  }

  /** Saves the text as {@code cluster.toml}, and makes or updates the cluster. */
  Outcome configure(String toml) throws IOException {
    Files.writeString(directory.resolve("cluster.toml"), toml);
    return run("cluster configure DIR/cluster.toml");
  }

  /** Makes a cluster that plays the demo's market, starts its nodes, and waits until they serve. */
  void startOnDemoMarket() throws IOException, InterruptedException {
    configure(toml(directory) + "market = '" + Outcome.ROOT + "/scenarios/demo.toml'").succeeded();
    startAll("node --print-command");
    awaitStatus("no strategy is deployed");
  }

  Outcome run(String line) {
    return Outcome.of(line + " --cluster DIR", directory);
  }

  void awaitStatus(String text) throws InterruptedException {
    await("status", text);
  }

  /** Also waits for every node that was started: a majority can give an answer before the rest. */
  String await(String line, String text) throws InterruptedException {
    long startNs = System.nanoTime();
    while (nodes.keySet().stream().anyMatch(this::isStarting)) {
      assertThat(System.nanoTime() - startNs).as(this::lastWords).isLessThan(PATIENCE.toNanos());
      Thread.sleep(100);
    }
    startNs = System.nanoTime();
    Outcome outcome = run(line);
    while (!outcome.out().contains(text) && System.nanoTime() - startNs < PATIENCE.toNanos()) {
      Thread.sleep(300);
      outcome = run(line);
    }
    assertThat(outcome.out()).as("%s%s", outcome.err(), lastWords()).contains(text);
    return outcome.out();
  }

  /**
   * Returns one status, without the alert that calls a part slow, which any may be for a moment.
   * That alert must then clear.
   */
  Outcome statusWithNoSlowPart() throws InterruptedException {
    Outcome status = run("status");
    long startNs = System.nanoTime();
    for (String now = status.out(); now.contains("PartSlow"); now = run("status").out()) {
      assertThat(System.nanoTime() - startNs).as(now).isLessThan(PATIENCE.toNanos());
      Thread.sleep(300);
    }
    String rest = status.out().replaceAll("(?m)^ALERT .*\\bPartSlow\\b.*\\n", "");
    return new Outcome(status.exitCode(), rest, status.err());
  }

  private boolean isStarting(String node) {
    return nodes.get(node).isAlive() && !printed(node).contains("listening at");
  }

  private String lastWords() {
    StringBuilder words = new StringBuilder();
    for (String node : nodes.keySet()) {
      List<String> lines = printed(node).lines().toList();
      words.append("\n").append(node).append(nodes.get(node).isAlive() ? ":\n" : " has ended:\n");
      words.append(String.join("\n", lines.subList(Math.max(0, lines.size() - 15), lines.size())));
    }
    return words.toString();
  }

  /** Returns what a node has printed since its last start. */
  private String printed(String node) {
    try (InputStream in = Files.newInputStream(output(node))) {
      in.skipNBytes(printedBefore.get(node));
      return new String(in.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void startAll(String printer) throws IOException {
    for (String node : ClusterFiles.read(directory).nodes().keySet()) {
      start(printer, node);
    }
  }

  /** Starts a node with the command line that {@code printer} gives. */
  void start(String printer, String node) throws IOException {
    start(printer, node, "");
  }

  /** Likewise, with JVM options that override the node's own. */
  void start(String printer, String node, String options) throws IOException {
    String line = printer + " " + node + " --cluster " + Setup.nodeDirectory(directory, node);
    Path script =
        Files.writeString(
            directory.resolve(node + ".sh"), "exec " + Outcome.of(line, directory).succeeded());
    ProcessBuilder process = new ProcessBuilder("sh", script.toString());
    if (!options.isEmpty()) {
      process.environment().put("_JAVA_OPTIONS", options);
    }
    start(node, process);
  }

  private void start(String node, ProcessBuilder process) throws IOException {
    // The optimizing compilers of a whole cluster would starve this test and those beside it.
    process.environment().put("JAVA_TOOL_OPTIONS", "-XX:TieredStopAtLevel=1");
    process
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(output(node).toFile()));
    printedBefore.put(node, output(node).toFile().length());
    nodes.put(node, process.start());
  }

  Path output(String node) {
    return directory.resolve(node + ".out");
  }

  void stop(String node) {
    nodes.remove(node).destroyForcibly().onExit().join();
  }

  /** Sends a node a signal, such as STOP or CONT. */
  void signal(String node, String signal) throws IOException, InterruptedException {
    String command = "kill -" + signal + " " + nodes.get(node).pid();
    if (new ProcessBuilder("sh", "-c", command).start().waitFor() != 0) {
      throw new IOException(node + " has ended, and said: " + Files.readString(output(node)));
    }
    long startNs = System.nanoTime();
    while (signal.equals("STOP") && !hasStopped(nodes.get(node))) {
      assertThat(System.nanoTime() - startNs).as("%s stops", node).isLessThan(PATIENCE.toNanos());
      Thread.sleep(5);
    }
  }

  /** One thread takes the signal, and each of the others runs on until it gets a core. */
  private static boolean hasStopped(Process node) throws IOException {
    try (Stream<Path> threads = Files.list(Path.of("/proc/" + node.pid() + "/task"))) {
      return threads.allMatch(LocalCluster::hasStopped);
    }
  }

  private static boolean hasStopped(Path thread) {
    try {
      return Files.readString(thread.resolve("status")).contains("T (stopped)");
    } catch (IOException ended) {
      return true;
    }
  }

  void powerOff(String node) throws IOException {
    stop(node);
    if (Names.isDesk(node)) {
      return;
    }
    Path scratch = ClusterFiles.read(directory).node(node).scratch();
    if (Files.exists(scratch)) {
      try (Stream<Path> files = Files.walk(scratch)) {
        files.sorted(Comparator.reverseOrder()).forEach(file -> file.toFile().delete());
      }
    }
  }

  @Override
  public void close() throws IOException {
    for (String node : nodes.keySet().toArray(String[]::new)) {
      powerOff(node);
    }
    awaitThreads("api");
    awaitThreads("actions");
  }

  /**
   * A halt returns at the first whole answer, and its other calls would end with its process. Here
   * they run on, and one could write its record while the directory is being deleted.
   */
  private static void awaitThreads(String name) throws InterruptedIOException {
    for (Thread thread : Thread.getAllStackTraces().keySet()) {
      try {
        if (thread.getName().equals(name)) {
          thread.join(STRAGGLER_MS);
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted");
      }
    }
  }

  private static int freePorts() {
    try {
      return CLAIMED.takeRun(PORTS);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Compiles one class into a jar of its own, and returns the option that names that. */
  String jar(String name, String className, String code) throws IOException {
    Path classes = Files.createDirectories(directory.resolve(name));
    Path source = Files.writeString(classes.resolve(className + ".java"), code);
    tool("javac", "-proc:none", "-cp", System.getProperty("java.class.path"), source.toString());
    tool("jar", "cf", classes + ".jar", "-C", classes.toString(), ".");
    return " --jar " + classes + ".jar";
  }

  private static void tool(String name, String... arguments) {
    assertThat(ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, arguments))
        .isZero();
  }
}
