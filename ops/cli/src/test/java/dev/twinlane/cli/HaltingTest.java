package dev.twinlane.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.desk.HaltRoutes;
import dev.twinlane.desk.client.ApiClients;
import dev.twinlane.desk.client.HaltCall;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Follows {@code docs/risk.md} with real processes. No desk runs. */
@Timeout(300)
class HaltingTest {
  private static final String NODE = "node --print-command";

  @TempDir Path directory;

  @Test
  void aRunawayIsResetAndAHaltWithNoMajorityOutlastsARestart() throws Exception {
    try (LocalCluster cluster = new LocalCluster(directory)) {
      cluster.startOnDemoMarket();
      String deploy =
          "deploy --jar "
              + LocalCluster.JAR
              + " --class dev.twinlane.examples.MarketMaker --home north --symbols 0,1 --name ";
      cluster.run(deploy + "maker").succeeded();
      cluster.run(deploy + "wild --max-notional 1 --runaway-denials 1").succeeded();
      cluster.run("open-market").succeeded();

      cluster.await("show wild", "latched off as a runaway for NOTIONAL");
      cluster.awaitStatus("runaway  wild");
      cluster.run("set wild --max-order-rate 0").refused("--max-order-rate");
      cluster.run("set wild --max-notional 5000000").succeeded();
      assertThat(cluster.run("show wild").out()).contains("latched off");
      cluster.run("resume wild").succeeded();
      assertThat(cluster.run("show wild").out()).doesNotContain("latched off");

      cluster.run("halt").refused("name one strategy");
      cluster.run("halt nobody").refused("no strategy is named nobody");
      cluster.run("lift maker").refused("maker is not halted");

      String reason = "x".repeat(200) + "\n\u001b[2J";
      assertThat(cluster.run("halt maker --reason " + reason).succeeded())
          .contains("The log holds");
      assertThat(cluster.run("lift maker").succeeded()).contains("maker, by admin: xxx", "x....");

      cluster.stop("witness");
      cluster.stop("south.log");
      cluster.stop("south.worker1");
      Outcome halt = cluster.run("halt --all --cancel-orders --reason drill");
      assertThat(halt.exitCode()).isEqualTo(1);
      assertThat(halt.out())
          .contains(
              "Halted at north.log, north.worker1",
              "hedges and the later legs of pairs too",
              "NOT REACHED: south.worker1",
              "asked to cancel");
      assertThat(cluster.run("lift --all --timeout 1").exitCode()).isEqualTo(1);

      cluster.stop("north.worker1");
      cluster.stop("north.log");
      for (String node :
          new String[] {"north.log", "north.worker1", "witness", "south.log", "south.worker1"}) {
        cluster.start(NODE, node);
      }
      cluster.await("show maker", ": drill");
      cluster.await("show maker", " 0 open");
      cluster.run(deploy + "late").succeeded();
      cluster.awaitStatus("halted   maker, wild, late");
      assertThat(cluster.run("lift maker").succeeded()).contains("maker");
      cluster.awaitStatus("halted   wild, late");
      assertThat(cluster.run("lift --all").succeeded()).contains("2 strategies");

      refusesAKeyThatWasLifted();
      latchesANameAfterABlackout(cluster);
      showsTheWorkersLastViewWithoutAnyLogNode(cluster);
    }
  }

  private void refusesAKeyThatWasLifted() throws IOException {
    var halt = new HaltRoutes.Halt("maker", false, "", "panic", false, List.of(), 30);
    Duration patience = Duration.ofSeconds(60);
    PrintStream alarms = System.err;
    try (ApiClients ways = new ApiClients(directory, null, alarms)) {
      assertThat(new HaltCall(halt, patience).send(ways).logged()).isTrue();
      Outcome.of("lift maker --cluster DIR", directory).succeeded();

      assertThatThrownBy(() -> new HaltCall(halt, patience).send(ways))
          .hasMessageContaining("NOT HALTED");
    }
  }

  private void latchesANameAfterABlackout(LocalCluster cluster) throws Exception {
    List<String> sites = List.of("north.log", "north.worker1", "south.log", "south.worker1");
    cluster.powerOff("witness");
    for (String node : sites) {
      cluster.powerOff(node);
    }
    for (String node : sites) {
      cluster.start(NODE, node);
    }
    cluster.await("halt maker --reason dark", "Halted at " + String.join(", ", sites));

    cluster.start(NODE, "witness");
    cluster.await("strategies maker", "halted by admin: dark");
    cluster.awaitStatus("2 of 3 known strategies trading");
  }

  private void showsTheWorkersLastViewWithoutAnyLogNode(LocalCluster cluster) throws Exception {
    cluster.await("positions wild", "\nwild ");
    cluster.stop("north.log");
    cluster.stop("south.log");

    Outcome positions = cluster.run("positions wild");
    assertThat(positions.out()).contains("\nwild ").containsPattern("last view, [\\d.]+ s old");
    assertThat(positions.exitCode()).isEqualTo(1);
  }
}
