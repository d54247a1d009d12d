package dev.twinlane.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.lab.rig.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** QuickFIX/J plays a venue of each further version, and rejects what its dictionary lacks. */
class FixVersionsTest {
  private static final Map<String, String> VERSIONS = Map.of("old", "FIX.4.2", "new", "FIXT.1.1");
  private static final String VENUE =
      """
      [venues.%1$s]
      kind = "fix"
      version = "%2$s"
      host = "127.0.0.1"
      port = %3$d
      target = "VENUE"
      logins = ["ORDERS@%1$s"]
      data_logins = ["DATA@%1$s"]
      heartbeat = "1s"
      symbols = ["AAA@%1$s"]
      account = "HOUSE"
      """;

  @TempDir Path directory;

  @Test
  void eachVersionTradesThroughTheLossOfASiteAndEndsWithTheVenuesPosition() throws Exception {
    List<Process> venues = new ArrayList<>();
    try (Ports ports = new Ports();
        LocalCluster cluster = new LocalCluster(directory)) {
      configure(cluster, ports);
      try {
        for (String name : VERSIONS.keySet()) {
          venues.add(FixClusterTest.startVenue(directory, 0.1, name, name));
        }
        cluster.startAll("node --print-command");
        trade(cluster);
      } finally {
        for (Process venue : venues) {
          venue.destroy();
          venue.waitFor();
        }
      }
      String books = cluster.run("positions").out();
      for (String name : VERSIONS.keySet()) {
        String held = Files.readAllLines(directory.resolve(name + "/positions.csv")).get(1);
        assertThat(books)
            .containsPattern("AAA@" + name + " +" + held.replaceFirst(".*,", "") + " ");
        assertThat(Files.readString(directory.resolve(name + ".out"))).doesNotContain("Reject");
        assertThat(Files.readAllLines(directory.resolve(name + "/exchange.csv")))
            .map(row -> row.split(",", -1)[5])
            .doesNotHaveDuplicates();
      }
    }
  }

  private void configure(LocalCluster cluster, Ports ports) throws IOException {
    String nodes = LocalCluster.toml(directory);
    StringBuilder toml = new StringBuilder(nodes.substring(0, nodes.indexOf("[exchange]")));
    for (Map.Entry<String, String> venue : VERSIONS.entrySet()) {
      toml.append(VENUE.formatted(venue.getKey(), venue.getValue(), ports.take()));
    }
    cluster.configure(toml.toString()).succeeded();
  }

  private static void trade(LocalCluster cluster) throws Exception {
    cluster.awaitStatus("no strategy is deployed");
    cluster
        .run(
            "deploy --class dev.twinlane.examples.MarketMaker --name maker --home south"
                + " --symbols AAA@old,AAA@new --param orders_per_second=0:40 --jar "
                + LocalCluster.JAR)
        .succeeded();
    cluster.run("open-market").succeeded();
    for (String name : VERSIONS.keySet()) {
      cluster.await("export fills", "AAA@" + name);
    }
    cluster.awaitStatus("READY");
    String holder =
        cluster.run("status").out().matches("(?s).*ORDERS@old [^\n]* north.*") ? "north" : "south";
    cluster.powerOff(holder + ".log");
    cluster.powerOff(holder + ".worker1");
    cluster.awaitStatus("1 of 1 known strategies trading");
    for (String name : VERSIONS.keySet()) {
      cluster.await("order maker buy 1 AAA@" + name + " --market --operator kim", "is filled");
    }
    cluster.run("halt maker --cancel-orders");
    cluster.run("close-market").succeeded();
    cluster.await("show maker", " 0 open");
  }
}
