package dev.twinlane.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Follows the runbook's LaneHalted with real processes, after all nodes went back to an old copy.
 */
@Timeout(300)
class LostHistoryTest {
  private static final String NODE = "node --print-command";
  private static final List<String> NODES =
      List.of("witness", "north.log", "south.log", "north.worker1", "south.worker1");

  @TempDir Path directory;

  @Test
  void noListingOfAHaltedLanePassesForWhole() throws Exception {
    try (LocalCluster cluster = new LocalCluster(directory)) {
      cluster.startOnDemoMarket();
      cluster
          .run(
              "deploy --jar "
                  + LocalCluster.JAR
                  + " --class dev.twinlane.examples.MarketMaker --name maker --home north --symbols 0,1 --param orders_per_second=0:50")
          .succeeded();
      cluster.run("open-market").succeeded();
      cluster.await("positions", "\nmaker ");
      restart(
          cluster,
          "mkdir copy && cp -a --parents data/*.log data/*.worker1 data/witness archive/*.log copy");
      cluster.awaitStatus("1 of 1 known strategies trading");
      cluster.run("handover north").succeeded();
      cluster.run("positions").succeeded();

      restart(cluster, "cd copy && for node in */*; do rm -rf ../$node; mv $node ../$node; done");
      cluster.awaitStatus("LaneHalted");

      for (String command :
          List.of(
              "positions",
              "orders",
              "strategies",
              "cancelled",
              "export",
              "export fills",
              "show maker")) {
        Outcome outcome = cluster.run(command);
        assertThat(outcome.out() + outcome.err())
            .as(command)
            .containsPattern("INCOMPLETE: lane . is halted");
        assertThat(outcome.exitCode()).as(command).isEqualTo(1);
      }
      assertThat(cluster.run("export").out()).contains(",maker,");
    }
  }

  private void restart(LocalCluster cluster, String meanwhile) throws Exception {
    for (String node : NODES) {
      cluster.powerOff(node);
    }
    Outcome.of(new ProcessBuilder("sh", "-c", meanwhile).directory(directory.toFile()).start())
        .succeeded();
    for (String node : NODES) {
      cluster.start(NODE, node);
    }
  }
}
