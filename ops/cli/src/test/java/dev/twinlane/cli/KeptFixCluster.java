package dev.twinlane.cli;

import static dev.twinlane.cli.KeptCluster.STRATEGY;

import dev.twinlane.admin.client.Operator;
import dev.twinlane.gateway.GatewayControl;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/**
 * A kept cluster of two lanes that died while it traded at the FIX test venue. The venue's own
 * files are kept with it, so that both go on from their sequence numbers.
 */
final class KeptFixCluster {
  static final String SUFFIX = "-fix.zip";
  static final List<String> STRATEGIES = List.of("maker2", "book");
  static final List<String> NODES =
      List.of("witness", "north.log", "north.worker1", "south.log", "south.worker1");

  /** Given before its strategy changed lanes. */
  static final String MANUAL_ORDER = "order book buy 7 CCC --market --key kept-order";

  /** The shares of BBB that the split added to the books, of which the venue knows nothing. */
  static final int SPLIT_SHARES = 100;

  private static final int VENUE_PORT_OFFSET = 25;
  private static final double SURPRISE_RATIO = 0.2;
  private static final String GROUPS =
      """
      [[groups]]
      name = "firm"
      strategies = ["*"]
      max_gross = 50_000_000
      max_day_loss = 5_000_000
      [[groups]]
      name = "makers"
      strategies = ["maker*"]
      max_net = 2_000_000
      max_position = { AAA = 2_000 }
      """;

  private KeptFixCluster() {}

  static boolean isOne(Path zip) {
    return zip.toString().endsWith(SUFFIX);
  }

  /** Trades for two days, kills every node while orders flow, and packs the files. */
  static void make(Path directory, Path zip) throws Exception {
    Files.writeString(directory.resolve("groups.toml"), GROUPS);
    try (LocalCluster cluster = new LocalCluster(directory)) {
      cluster.configure(toml(directory, zip)).succeeded();
      cluster.startAll(KeptCluster.NODE);
      withVenue(directory, 0, () -> firstDayAndNight(cluster));
      withVenue(directory, SURPRISE_RATIO, () -> secondDay(cluster, directory));
    }
    KeptCluster.pack(directory, zip, STRATEGIES, "venue");
  }

  static LocalCluster unpack(Path zip, Path directory) throws IOException {
    return KeptCluster.unpack(zip, directory, toml(directory, zip));
  }

  /** Runs the venue for as long as the trading takes, and then has it write its record. */
  static void withVenue(Path directory, double surpriseRatio, Trading trading) throws Exception {
    Process venue = FixClusterTest.startVenue(directory, surpriseRatio);
    try {
      trading.run();
    } finally {
      venue.destroy();
      venue.waitFor();
    }
  }

  interface Trading {
    void run() throws Exception;
  }

  private static void firstDayAndNight(LocalCluster cluster) throws InterruptedException {
    cluster.awaitStatus("no strategy is deployed");
    String deploy =
        "deploy --state-mb 1 --jar " + LocalCluster.JAR + " --class dev.twinlane.examples.";
    String maker = deploy + "MarketMaker --symbols AAA --param orders_per_second=0:10 --name ";
    KeptHistory.run(
        cluster,
        maker + STRATEGY + " --home north",
        maker + "maker2 --home south",
        deploy + "TargetBook --symbols AAA,BBB,CCC --name book --home north",
        "apply DIR/groups.toml --yes",
        "open-market");
    cluster.awaitStatus("3 of 3");
    KeptHistory.run(cluster, "signal book BBB=" + SPLIT_SHARES);
    cluster.await("show book", "BBB " + SPLIT_SHARES + ", cost");
    KeptHistory.run(
        cluster,
        MANUAL_ORDER,
        "halt maker2 --cancel-orders --reason drill",
        "lift maker2",
        "flatten maker2 --yes --key kept-flatten",
        "resume maker2",
        "close-market");
    cluster.await("symbol split BBB 2:1", "is split");
    KeptHistory.run(cluster, "move book --lane 1");
  }

  private static void secondDay(LocalCluster cluster, Path directory) throws Exception {
    cluster.await("open-market", "open");
    cluster.awaitStatus("3 of 3");
    KeptHistory.run(cluster, "signal book AAA=300", "restrict firm CCC");
    cluster.await("export fills", ",bust,");
    tradeUntilOrdersAreForgotten(cluster, directory);
    KeptCluster.archiveSegments(cluster, directory);
    cluster.awaitStatus("READY");
    cancelThroughAnotherLogin(cluster, directory);
    KeptHistory.run(cluster, "order book buy 5 AAA --limit 1 --key kept-resting");
    // The gateway makes a summary every five seconds.
    Thread.sleep(7_000);
    NODES.forEach(cluster::stop);
  }

  private static void cancelThroughAnotherLogin(LocalCluster cluster, Path directory)
      throws Exception {
    for (String login : List.of("ORDERS1", "ORDERS2")) {
      // The logins that have just come back must carry orders again.
      Thread.sleep(5_000);
      try (Operator operator = new Operator(directory)) {
        var silence = new GatewayControl.Silence(login);
        operator
            .config()
            .gateway()
            .orElseThrow()
            .ask(operator::ask, silence, Duration.ofSeconds(30));
      }
      KeptHistory.run(cluster, "halt maker --cancel-orders --reason silent", "lift maker");
      cluster.awaitStatus("READY");
    }
  }

  private static void tradeUntilOrdersAreForgotten(LocalCluster cluster, Path directory)
      throws Exception {
    KeptHistory.run(cluster, "set maker2 --param orders_per_second=0:200");
    while (KeptCluster.names(directory.resolve("archive/north.log/gateway")).stream()
        .noneMatch(name -> name.startsWith("old-orders-"))) {
      Thread.sleep(300);
    }
    KeptHistory.run(cluster, "set maker2 --param orders_per_second=0:10");
  }

  /** Returns whether a kept cluster's release had drop copies, cross cancels and named feeds. */
  static boolean hasOffers(Path zip) {
    return !Set.of("0.4.0" + SUFFIX, "0.5.0" + SUFFIX).contains(zip.getFileName().toString());
  }

  private static String toml(Path directory, Path zip) {
    String nodes = KeptCluster.toml(directory, 2, NODES);
    return nodes
        + FixClusterTest.VENUE
            .formatted(KeptCluster.basePort(nodes) + VENUE_PORT_OFFSET)
            .replace("\"ORDERS1\"", "'ORDERS1', 'ORDERS2'")
            .replace("\"AAA\"", "'AAA', 'BBB', 'CCC'")
        + (hasOffers(zip) ? "cross_cancel = true\ndrop_copy_logins = ['COPY1']\n" : "");
  }
}
