package dev.twinlane.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.lab.rig.Ports;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Symbols change at a FIX venue with no restart, and that outlasts a site and the cluster. */
@Timeout(300)
class FixInstrumentsTest {
  private static final String AT_THE_VENUE =
      """
      symbols = ["AAA", "META", "ZN"]
      listings = [{ name = "ZN", tick_size = 0.0078125, negative_prices = true }]
      """;
  private static final String CALENDAR =
      """
      [venues.broker.calendar]
      zone = "UTC"
      open = "%1$s"
      close = "%1$s"
      days = ["Mon", "Tue", "Wed", "Thu", "Fri", "Sat", "Sun"]
      until = "2200-01-01"
      """;
  private static final String WATCHER =
      """
      import dev.twinlane.api.*;
      public class Watcher implements Strategy {
        public void onOpen(Context c) { c.log("closes at {}", c.sessionCloseNs(0) / 1_000_000_000); }
      }
      """;

  private final Instant close =
      Instant.now().plus(Duration.ofHours(12)).truncatedTo(ChronoUnit.HOURS);

  @TempDir Path directory;
  @TempDir Path broker;
  @TempDir Path restored;

  @Test
  void listedRenamedAndSplitSymbolsOutlastASiteAndComeBackFromABackup() throws Exception {
    try (Ports ports = new Ports();
        LocalCluster cluster = new LocalCluster(directory)) {
      int port = ports.take();
      new LocalCluster(broker)
          .configure(toml(broker, port).replace("symbols = [\"AAA\"]\n", AT_THE_VENUE))
          .succeeded();
      start(cluster, toml(directory, port));
      Process venue = FixClusterTest.startVenue(broker);
      try {
        trade(cluster);
      } finally {
        venue.destroy();
        venue.waitFor();
      }
    }
    Outcome.of("replay book --cluster DIR --out DIR/replay", directory).succeeded();
    restore();
  }

  private void trade(LocalCluster cluster) throws Exception {
    cluster
        .run("symbol add ZN --tick-size 0.0078125 --multiplier 1000 --negative-prices")
        .succeeded();
    cluster.run("symbol add TYPO").succeeded();
    cluster
        .run(
            "deploy --class Watcher --name book --home north --symbols AAA,ZN"
                + cluster.jar("watcher", "Watcher", WATCHER))
        .succeeded();
    cluster.await("inspect book log", "closes at " + close.getEpochSecond());
    cluster.await("order book buy 10 AAA --market", "is filled");
    cluster.await("order book buy 2 ZN --market", "is filled");
    String id = cluster.run("order book buy 1 ZN --limit -5.0078125").succeeded().split(" ", -1)[1];
    cluster.await("explain " + id, "|44=-5.0078125|");
    assertThat(cluster.run("explain " + id).out()).contains("buy 1 ZN at -5.0078125");
    cluster.run("symbol rename AAA META").succeeded();

    cluster.run("close-market").succeeded();
    cluster.await("symbol split META 3:2", "is split");
    cluster.run("snapshot north").succeeded();
    Files.writeString(directory.resolve("open.csv"), "strategy,order_id\n");
    Files.writeString(
        directory.resolve("held.csv"),
        "strategy,symbol,quantity,price\nbook,META,16,20\nbook,ZN,2,-0.0078125\n");
    cluster.await(restoring() + " --dry-run", "META: the copy holds 15");

    InstrumentsTest.splitAtTheVenueAlone(directory, 0, 4, true);
    cluster.await("positions book", " 40 ");
    cluster.powerOff("north.log");
    cluster.powerOff("north.worker1");
    cluster.await("order book sell 5 META --market", "is filled");
    cluster.await("flatten book --yes", "book is flat");
    cluster.await("export fills", ",ZN,sell,");
    String fill =
        cluster
            .run("export fills")
            .out()
            .lines()
            .filter(row -> row.contains(",ZN,sell,"))
            .findAny()
            .orElseThrow();
    String price = new BigDecimal(fill.split(",", -1)[7]).stripTrailingZeros().toPlainString();
    assertThat(cluster.run("explain " + fill.split(",", -1)[0]).out())
        .contains("|31=" + price + "|");
  }

  private void restore() throws Exception {
    try (Ports ports = new Ports();
        LocalCluster cluster = new LocalCluster(restored)) {
      start(cluster, toml(restored, ports.take()));
      cluster.run(restoring()).succeeded();
      assertThat(cluster.run("symbols").succeeded())
          .contains("formerly AAA")
          .containsPattern("ZN +broker +0.0078125 +1 +1000 +7 +true");
      assertThat(cluster.run("positions").out())
          .containsPattern("META +16 +320.0000")
          .containsPattern("ZN +2 +-15.6250");
    }
  }

  private String restoring() {
    return "restore --from %1$s/data --from %1$s/archive --positions %1$s/held.csv --open-orders %1$s/open.csv"
        .formatted(directory);
  }

  private String toml(Path home, int port) {
    String nodes = LocalCluster.toml(home);
    return nodes.substring(0, nodes.indexOf("[exchange]"))
        + FixClusterTest.VENUE.formatted(port)
        + CALENDAR.formatted(LocalTime.ofInstant(close, ZoneOffset.UTC));
  }

  private static void start(LocalCluster cluster, String toml) throws Exception {
    cluster.configure(toml).succeeded();
    cluster.startAll("node --print-command");
    cluster.awaitStatus("no strategy is deployed");
  }
}
