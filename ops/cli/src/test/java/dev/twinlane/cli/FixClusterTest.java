package dev.twinlane.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.lab.rig.Ports;
import dev.twinlane.server.NodeJvm;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows {@code docs/venue.md}, with each node and the venue as a process of its own. */
class FixClusterTest {
  private static final String VENUE =
      """
      [venues.broker]
      kind = "fix"
      host = "127.0.0.1"
      port = %d
      target = "VENUE"
      logins = ["ORDERS1"]
      data_logins = ["DATA1"]
      heartbeat = "1s"
      symbols = ["AAA"]
      """;

  @TempDir Path directory;

  @Test
  void configuredClusterTradesAndEndsWithTheVenuesPosition() throws Exception {
    try (Ports ports = new Ports();
        LocalCluster cluster = new LocalCluster(directory)) {
      String nodes = LocalCluster.toml(directory);
      String toml = nodes.substring(0, nodes.indexOf("[exchange]")) + VENUE.formatted(ports.take());
      cluster.configure(toml).succeeded();
      cluster.startAll("node --print-command");
      cluster.awaitStatus("LoginDown (warning) ORDERS1: it is not logged on: ");
      Process venue = startVenue();
      try {
        trade(cluster);
      } finally {
        venue.destroy();
        venue.waitFor();
      }

      List<String> record = Files.readAllLines(directory.resolve("venue/positions.csv"));
      assertThat(record).hasSize(2);
      String position = record.get(1).replace("0,AAA,exchange,", "");
      assertThat(cluster.run("positions").succeeded())
          .containsPattern("maker +AAA +" + position + " ");
    }
  }

  private void trade(LocalCluster cluster) throws InterruptedException {
    cluster
        .run(
            "deploy --jar "
                + LocalCluster.JAR
                + " --class dev.twinlane.examples.MarketMaker --name maker --home north"
                + " --symbols AAA --param orders_per_second=0:20")
        .succeeded();
    cluster.run("open-market").succeeded();
    cluster.await("export fills", ",maker,");
    assertThat(Outcome.of("doctor south.log --cluster DIR/nodes/south.log", directory).out())
        .containsPattern("OK +venue +broker at .* answers, without TLS");
    assertThat(cluster.run("settle unheard-of --rejected").err()).contains("no unanswered request");
    cluster.run("login restart ORDERS1").succeeded();
    cluster.awaitStatus("1 of 1 known strategies trading");
    cluster.run("close-market").succeeded();
    cluster.awaitStatus("waiting for the market to open");
    cluster.await("show maker", " 0 open");
  }

  private Process startVenue() throws IOException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    return new ProcessBuilder(
            java,
            "-XX:TieredStopAtLevel=1",
            "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
            "-cp",
            NodeJvm.classPath(),
            Main.class.getName(),
            "lab",
            "venue",
            "--cluster=" + directory,
            "--out=" + directory.resolve("venue"))
        .redirectErrorStream(true)
        .redirectOutput(directory.resolve("venue.out").toFile())
        .start();
  }
}
