package dev.twinlane.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Follows {@code docs/operating.md} with real processes, from an empty directory to a lost site.
 */
@Timeout(300)
class OperatingTest {
  private static final String NODE = "node --print-command";

  @TempDir Path directory;
  private LocalCluster cluster;

  @BeforeEach
  void makeCluster() {
    cluster = new LocalCluster(directory);
  }

  @AfterEach
  void stopNodes() throws IOException {
    cluster.close();
  }

  @Test
  void anOperatorRunsAClusterThroughTheLossOfASiteAndAReboot() throws Exception {
    init("market = '" + Outcome.ROOT + "/scenarios/demo.toml'");
    cluster.startAll(NODE);
    cluster.awaitStatus("no strategy is deployed");

    String deploy =
        "deploy --jar ROOT/sdk/examples/target/twinlane-examples.jar --class dev.twinlane.examples.Momentum --home north --symbols 0,1 --name ";
    assertThat(cluster.run(deploy + "trend").succeeded())
        .isEqualTo(cluster.run(deploy + "trend").succeeded());
    cluster.run(deploy + "trend --param seed=2").refused("trend");
    cluster.run(deploy + "greedy --param model_bytes=99999999").refused("does not start");
    cluster.run("close-market").refused("has not opened yet");
    cluster.run("open-market").succeeded();
    assertThat(cluster.run("open-market").succeeded()).contains("trading day 1");
    assertThat(cluster.run("close-market").succeeded()).contains("Trading day 1 has closed");
    assertThat(cluster.run("open-market").succeeded()).contains("trading day 2");
    cluster.awaitStatus("day      2");
    cluster.awaitStatus(
        "READY: 1 of 1 known strategies trading (1 from north, 0 from south), 1 with");

    cluster.run("lab audit ROOT/scenarios/demo.toml --out DIR/out").refused("never closes");

    cluster.run("handover north").succeeded();
    cluster.awaitStatus("(0 from north, 1 from south), 1 with");
    assertThat(cluster.run("status --json").succeeded()).contains("\"emitter\" : \"south\"");
    cluster.run("snapshot south.worker1").succeeded();
    cluster.run("rebuild other").refused("no strategy is named other");
    cluster.run("rebuild trend").succeeded();
    cluster.run("handover north --undo").succeeded();
    cluster.awaitStatus("(1 from north, 0 from south), 1 with");
    cluster.await("vouch north.log", "north.log serves already, and needs no vouch");
    cluster.await("vouch witness", "witness serves already, and needs no vouch");

    cluster.powerOff("north.log");
    cluster.powerOff("north.worker1");
    cluster.awaitStatus("(0 from north, 1 from south), 0 with");
    assertThat(cluster.run("status").exitCode()).isEqualTo(1);
    cluster.run("site-gone north").succeeded();

    cluster.powerOff("south.log");
    cluster.start(NODE, "south.log");
    cluster.awaitStatus("south.log/0: waiting to hear from north.log");
    cluster.awaitStatus("south.log/1: waiting to hear from north.log");
    // The witness may hold the last entries, and a vouch is refused until they are fetched.
    cluster.await("vouch south.log", "now trusts its disk");
    cluster.awaitStatus("(0 from north, 1 from south), 0 with");
    assertThat(awaitInTrail("site-gone")).contains("north", "admin");
    assertThat(awaitInTrail("vouched")).contains("south.log", "admin");
  }

  @Test
  void aVouchIsRecordedThoughItsCommandEndsBeforeAnyLaneHasALeader() throws Exception {
    init("market = '" + Outcome.ROOT + "/scenarios/demo.toml'");
    cluster.startAll(NODE);
    cluster.awaitStatus("no strategy is deployed");
    for (String node : List.of("witness", "north.log", "south.log")) {
      cluster.powerOff(node);
    }
    cluster.start(NODE, "north.log");
    cluster.start(NODE, "south.log");
    cluster.awaitStatus("south.log/0: waiting to hear from witness");
    cluster.awaitStatus("south.log/1: waiting to hear from witness");

    assertThat(cluster.await("vouch south.log", "now trusts its disk")).contains("has a leader");
    cluster.await("vouch north.log", "now trusts its disk");

    assertThat(awaitInTrail("vouched", "south.log")).contains("south.log", "admin");
  }

  private String awaitInTrail(String type) throws InterruptedException {
    return awaitInTrail(type, type);
  }

  private String awaitInTrail(String type, String text) throws InterruptedException {
    String archive = directory.resolve("archive/south.log").toString();
    List<String> dump = List.of("log", "dump", archive, "--trail", "--type", type);
    for (int tries = 0; tries < 300 && !Outcome.of(dump).out().contains(text); tries++) {
      Thread.sleep(100);
    }
    return Outcome.of(dump).out();
  }

  @Test
  void anAuditJudgesAClusterThatTheLabDidNotStart() throws Exception {
    String market = Files.readString(Outcome.ROOT.resolve("tools/power-loss/market.toml"));
    String faults =
        """
        [[faults]]
        at = "1s"
        do = "snapshot"
        target = "south"
        [[faults]]
        at = "3s"
        do = "reboot"
        target = "north"
        """;
    Files.writeString(directory.resolve("market.toml"), market.replace("720s", "6s") + faults);
    init("market = 'market.toml'\ncloses = true");
    cluster.startAll("lab node-command --writes cached");
    cluster
        .run("lab audit ROOT/tools/power-loss/market.toml --out DIR/out")
        .refused("another market");

    CompletableFuture<Outcome> audit =
        CompletableFuture.supplyAsync(() -> cluster.run("lab audit DIR/market.toml --out DIR/out"));
    while (!hasWatchedFor(Duration.ofSeconds(3)) && !audit.isDone()) {
      Thread.sleep(100);
    }
    cluster.powerOff("north.log");
    cluster.powerOff("north.worker1");

    assertThat(audit.get().succeeded()).contains("PASS");
    assertThat(directory.resolve("out/exchange.csv")).content().contains(",order,momentum-2,");
    assertThat(directory.resolve("out/hashes.csv")).content().contains("momentum-2,north,");
    assertThat(directory.resolve("out/faults.csv"))
        .content()
        .contains(",start,snapshot,south,", ",start,reboot,north");
    assertThat(directory.resolve("out/report.json"))
        .content()
        .containsPattern("\"bytes_between_sites\" : [1-9]\\d{5,}");
  }

  /** Returns whether the audit has seen North trade for so long, and has copied hashes of it. */
  private boolean hasWatchedFor(Duration time) throws IOException {
    Path looks = directory.resolve("out/status.csv");
    File[] hashes = directory.resolve("out/hash-logs").toFile().listFiles();
    return Files.exists(looks)
        && hashes != null
        && Stream.of(hashes).anyMatch(f -> f.getName().startsWith("north") && f.length() > 0)
        && Files.readAllLines(looks).stream()
            .filter(row -> row.contains(",north.worker1/"))
            .anyMatch(row -> Long.parseLong(row.split(",", 2)[0]) > time.toNanos());
  }

  private void init(String market) throws IOException {
    cluster.configure(LocalCluster.toml(directory) + market).succeeded();
  }
}
