package dev.twinlane.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.admin.client.Operator;
import dev.twinlane.admin.health.Health;
import dev.twinlane.admin.setup.Setup;
import dev.twinlane.exchange.ExchangeControl;
import dev.twinlane.exchange.hosted.SimulatedExchange;
import dev.twinlane.server.ClusterConfig;
import dev.twinlane.server.ClusterFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Planned stops of real processes while they trade. An order may be 1.4 s old and a lease lasts
 * longer, so a stop that waited for any lease to run out would cancel orders.
 */
@Timeout(400)
class MaintenanceTest {
  private static final String NODE = "node --print-command";
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  @TempDir Path directory;
  private LocalCluster cluster;
  private String toml;

  @BeforeEach
  void trade() throws Exception {
    cluster = new LocalCluster(directory);
    toml =
        LocalCluster.toml(directory).replace("1000ms\"", "1500ms\"\nsegment_size = \"1MB\"")
            + "market = '%s/scenarios/demo.toml'\n".formatted(Outcome.ROOT);
    cluster.configure(toml).succeeded();
    cluster.startAll(NODE);
    cluster.awaitStatus("no strategy is deployed");
    for (String home : List.of("north", "south")) {
      String deploy =
          "deploy --class dev.twinlane.examples.Momentum --symbols 0,1 --max-age-ms 1400"
              + " --param orders_per_second=0:50 --name %1$s-trend --home %1$s --jar %2$s";
      cluster.run(deploy.formatted(home, LocalCluster.JAR)).succeeded();
    }
    cluster.awaitStatus("(1 from north, 1 from south), 2 with");
    cluster.run("open-market").succeeded();
  }

  @AfterEach
  void stopNodes() throws IOException {
    cluster.close();
  }

  @Test
  void aRebuildIsRefusedWhileALogNodeIsDown() throws Exception {
    cluster.stop("north.log");
    cluster.awaitStatus("2 of 2 known strategies trading (0 from north, 2 from south)");

    Outcome rebuild = cluster.run("rebuild south-trend");
    assertThat(rebuild.err()).contains("nothing was done", "until north.log/");
    assertThat(rebuild.exitCode()).isEqualTo(1);
  }

  @Test
  void ofTwoCrossedHandoversOnlyOneThatSucceedsStands() throws Exception {
    for (int round = 0; round < 3; round++) {
      FutureTask<Outcome> north = new FutureTask<>(() -> cluster.run("handover north"));
      new Thread(north).start();
      Map<String, Outcome> given =
          Map.of("south", cluster.run("handover south"), "north", north.get());

      assertThat(given.values()).anyMatch(one -> one.exitCode() == 2);
      try (Operator operator = new Operator(directory)) {
        Health health = Health.of(operator.config().topology(), operator.survey(PATIENCE));
        given.forEach(
            (site, outcome) ->
                assertThat(outcome.exitCode())
                    .as("%s", given)
                    .isEqualTo(health.handedOver().contains(site + ".worker1") ? 0 : 2));
      }
      given.keySet().forEach(site -> cluster.run("handover " + site + " --undo").succeeded());
    }
  }

  @Test
  void everyNodeIsRestartedOrReplacedWithNoOrderCancelled() throws Exception {
    restart("north.worker1", "south.worker1", "south.log");
    restart("south.worker1", "north.log");
    restart("witness", "north.log");
    restart("north.log", "witness");
    aWorkerStaysInMaintenanceWhenItsLogNodeComesOut();
    anEndNamesTheHandoverThatItLeaves();
    replaceSouthLog();
    cluster.run("maintenance begin exchange").refused("nothing can stand in");

    assertThat(cluster.statusWithNoSlowPart().succeeded()).doesNotContain("ALERT");
    try (Operator operator = new Operator(directory)) {
      Health health = Health.of(operator.config().topology(), operator.survey(PATIENCE));
      assertThat(health.strategies()).hasSize(2).allMatch(s -> s.cancelledUnsent() == 0);
      SimulatedExchange.ask(operator::ask, new ExchangeControl.WriteCsv(List.of()), PATIENCE);
      List<String> rows =
          Files.readAllLines(
              operator.config().archiveDirectory("exchange").resolve(ExchangeControl.CSV_FILE));
      assertThat(rows).noneMatch(row -> row.endsWith(",duplicate"));
      for (Health.StrategyHealth strategy : health.strategies()) {
        for (String site : List.of("north", "south")) {
          assertThat(rows)
              .anyMatch(
                  row ->
                      row.matches(
                          "\\d+,order," + strategy.number() + ",\\d+," + site + ",.*,accepted"));
        }
      }
    }
  }

  /** Restarts a node. Meanwhile those that cover for it cannot be taken out. */
  private void restart(String node, String... needed) throws IOException {
    cluster.run("maintenance begin " + node).succeeded();
    for (String other : needed) {
      Outcome refusal = cluster.run("maintenance begin " + other);
      assertThat(refusal.exitCode()).isEqualTo(1);
      assertThat(refusal.err()).contains("cannot do without " + other, node, "maintenance");
    }
    cluster.powerOff(node);
    cluster.start(NODE, node);
    cluster.run("maintenance end " + node).succeeded();
  }

  private void aWorkerStaysInMaintenanceWhenItsLogNodeComesOut() {
    cluster.run("maintenance begin north.worker1").succeeded();
    cluster.run("maintenance begin north.log").succeeded();
    cluster.run("maintenance end north.log").succeeded();
    assertThat(cluster.run("status").out()).contains("drained  north.worker1", "0 from north");
    cluster.run("maintenance end north.worker1").succeeded();
  }

  private void anEndNamesTheHandoverThatItLeaves() {
    cluster.run("handover north.worker1").succeeded();
    Outcome nothingEnded = cluster.run("maintenance end north.worker1");
    assertThat(nothingEnded.out()).contains("was not in maintenance", "STILL HANDED OVER");
    assertThat(nothingEnded.exitCode()).isEqualTo(1);
    cluster.run("handover north.worker1 --undo").succeeded();
  }

  /** North dials South, so it must learn the new address. Then the old machine comes back. */
  private void replaceSouthLog() throws Exception {
    Path home = Setup.nodeDirectory(directory, "south.log");
    Path old = directory.resolve("old");
    Outcome.of(new ProcessBuilder("cp", "-Rp", home.toString(), old.toString()).start())
        .succeeded();
    cluster.run("maintenance begin south.log").succeeded();
    cluster.powerOff("south.log");

    String moved =
        toml.replace("[south]\nlogs = [\"127.0.0.1\"]", "[south]\nlogs = [\"127.0.0.2\"]")
            + "[nodes.'south.log']\ndata = '%1$s/new-data'\narchive = '%1$s/new-archive'\n"
                .formatted(directory);
    assertThat(cluster.configure(moved).succeeded())
        .containsPattern("south.log +127.0.0.2.*new certificate");
    cluster.start(NODE, "south.log");
    cluster.run("maintenance end south.log").succeeded();
    ClusterConfig config = ClusterFiles.read(directory);
    assertThat(config.dataDirectory("south.log/0"))
        .startsWith(directory.resolve("new-data"))
        .isNotEmptyDirectory();

    assertThat(doctor(home, "south.log").succeeded())
        .contains("witness answers", "north.log answers");
    Outcome stale = doctor(old, "south.log");
    assertThat(stale.exitCode()).isEqualTo(1);
    assertThat(stale.out())
        .containsPattern("FAIL +link +witness.*south.log is revoked")
        .containsPattern("FAIL +link +north.log.*south.log is revoked");
  }

  private Outcome doctor(Path home, String node) {
    return Outcome.of(List.of("doctor", "--cluster", home.toString(), node));
  }
}
