package dev.twinlane.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.server.ClusterFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Follows {@code docs/operating.md} with real processes, from an empty directory to a lost site.
 */
@Timeout(300)
class OperatingTest {
  private static final String JAR = "ROOT/examples/target/twinlane-examples.jar";
  private static final int PORTS = 10;
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  @TempDir Path directory;
  private final Map<String, Process> nodes = new HashMap<>();

  @AfterEach
  void stopNodes() throws Exception {
    for (String node : nodes.keySet()) {
      powerOff(node);
    }
  }

  @Test
  void anOperatorRunsAClusterThroughTheLossOfASiteAndAReboot() throws Exception {
    init("ROOT/scenarios/demo.toml");
    for (String node : ClusterFiles.read(directory).nodes().keySet()) {
      start(node);
    }
    awaitStatus("no strategy is deployed");

    String deploy =
        "deploy --jar ROOT/examples/target/twinlane-examples.jar --class dev.twinlane.examples.Momentum --home north --symbols 0,1 --name ";
    assertThat(run(deploy + "trend").succeeded()).isEqualTo(run(deploy + "trend").succeeded());
    run(deploy + "trend --param seed=2").refused("trend");
    run(deploy + "greedy --param model_bytes=99999999").refused("does not start");
    run("open-market").succeeded();
    awaitStatus("READY: 1 of 1 known strategies trading (1 from north, 0 from south), 1 with");

    run("lab audit --out DIR/out --gather true --jar " + JAR).refused("never closes");

    run("handover north").succeeded();
    awaitStatus("(0 from north, 1 from south), 1 with");
    assertThat(run("status --json").succeeded()).contains("\"emitter\" : \"south\"");
    run("snapshot south.worker1").succeeded();
    run("rebuild other").refused("no strategy is named other");
    run("rebuild trend").succeeded();
    run("handover north --undo").succeeded();
    awaitStatus("(1 from north, 0 from south), 1 with");

    powerOff("north.log");
    powerOff("north.worker1");
    awaitStatus("(0 from north, 1 from south), 0 with");
    assertThat(run("status").exitCode()).isEqualTo(1);
    run("site-gone north").succeeded();

    powerOff("south.log");
    start("south.log");
    awaitStatus("south.log/0: waiting to hear from north.log");
    awaitStatus("south.log/1: waiting to hear from north.log");
    // The witness may hold the last entries, and a vouch is refused until they are fetched.
    await("vouch south.log", "now trusts its disk");
    awaitStatus("(0 from north, 1 from south), 0 with");
  }

  @Test
  void anAuditJudgesAClusterThatTheLabDidNotStart() throws Exception {
    String market = Files.readString(Outcome.ROOT.resolve("tools/power-loss/market.toml"));
    Files.writeString(directory.resolve("market.toml"), market.replace("720s", "4s"));
    Files.writeString(directory.resolve("gather"), "cp -R ../data ../archive ../hash-logs .");
    assertThat(directory.resolve("gather").toFile().setExecutable(true)).isTrue();
    init("DIR/market.toml --closes");
    for (String node : ClusterFiles.read(directory).nodes().keySet()) {
      start("lab node-command --hashes DIR/hash-logs --writes cached ", node);
    }
    awaitStatus("no strategy is deployed");
    run("deploy --class dev.twinlane.examples.Momentum --home south --symbols 0,1 --name trend"
            + " --param orders_per_second=0:20 --jar "
            + JAR)
        .succeeded();
    awaitStatus("(0 from north, 1 from south), 1 with");

    assertThat(run("lab audit --out DIR/out --gather DIR/gather --jar " + JAR).succeeded())
        .contains("PASS");
    assertThat(directory.resolve("out/exchange.csv")).content().contains(",order,trend,");
    assertThat(run("lab audit --out DIR/out --gather false --jar " + JAR).err())
        .contains("--gather ended with exit code 1");
  }

  private void init(String market) {
    run("cluster init --north 127.0.0.1 --south 127.0.0.1 --witness 127.0.0.1 --exchange 127.0.0.1"
            + " --data DIR/data --archive DIR/archive --failure-timeout-ms 1000 --base-port "
            + freePorts()
            + " --market "
            + market)
        .succeeded();
  }

  private Outcome run(String line) {
    return Outcome.of(line + " --cluster DIR", directory);
  }

  private void awaitStatus(String text) throws InterruptedException {
    await("status", text);
  }

  private void await(String line, String text) throws InterruptedException {
    long startNs = System.nanoTime();
    Outcome outcome = run(line);
    while (!outcome.out().contains(text) && System.nanoTime() - startNs < PATIENCE.toNanos()) {
      Thread.sleep(300);
      outcome = run(line);
    }
    assertThat(outcome.out()).as(outcome.err()).contains(text);
  }

  private void start(String node) throws IOException {
    start("node --print-command ", node);
  }

  private void start(String printer, String node) throws IOException {
    Path script =
        Files.writeString(
            directory.resolve(node + ".sh"), "exec " + run(printer + node).succeeded());
    nodes.put(
        node,
        new ProcessBuilder("sh", script.toString())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve(node + ".out").toFile())
            .start());
  }

  private void powerOff(String node) throws Exception {
    nodes.get(node).destroyForcibly().waitFor();
    Path scratch = ClusterFiles.read(directory).node(node).scratch();
    if (Files.exists(scratch)) {
      try (Stream<Path> files = Files.walk(scratch)) {
        files.sorted(Comparator.reverseOrder()).forEach(file -> file.toFile().delete());
      }
    }
  }

  /** Returns the first of a run of free ports, below those that the kernel hands out itself. */
  private static int freePorts() {
    return new Random()
        .ints(100, 10_000, 30_000)
        .filter(first -> IntStream.range(first, first + PORTS).allMatch(OperatingTest::isFree))
        .findFirst()
        .orElseThrow();
  }

  private static boolean isFree(int port) {
    try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return socket.isBound();
    } catch (IOException taken) {
      return false;
    }
  }
}
