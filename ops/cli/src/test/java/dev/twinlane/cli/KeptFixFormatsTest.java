package dev.twinlane.cli;

import static dev.twinlane.cli.KeptCluster.KEPT;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** This build must read, and go on trading from, what earlier ones left at a FIX venue. */
@Timeout(600)
class KeptFixFormatsTest {
  @TempDir Path directory;

  static List<Path> kept() throws IOException {
    return KeptCluster.files(KEPT).stream().filter(KeptFixCluster::isOne).toList();
  }

  @Test
  @EnabledIfSystemProperty(named = "keep", matches = ".+", disabledReason = "it adds a fixture")
  void keepThisBuildsFiles() throws Exception {
    Path zip = KEPT.resolve(System.getProperty("keep") + KeptFixCluster.SUFFIX);
    assertThat(zip).doesNotExist();
    KeptFixCluster.make(directory, zip);
  }

  @ParameterizedTest
  @MethodSource("kept")
  void filesGiveTheKnownOrdersAndHashes(Path zip) throws IOException {
    KeptFixCluster.unpack(zip, directory).close();
    assertThat(KeptCluster.names(directory.resolve("data/north.log/gateway")))
        .anyMatch(name -> name.contains(".summary"));
    KeptCluster.assertReadAsKnown(directory, KeptFixCluster.STRATEGIES);
    assertThat(rows("known/hashes.csv")).hasSizeGreaterThan(5);
    List<String> bust =
        rows("known/export-fills.csv").stream()
            .filter(row -> row.contains("bust"))
            .findFirst()
            .orElseThrow();
    assertThat(run("explain " + bust.get(0) + " --log DIR/data --log DIR/archive"))
        .contains("|150=F|");
  }

  @ParameterizedTest
  @MethodSource("kept")
  void clusterTradesOnBeforeAndAfterItIsFinalized(Path zip) throws Exception {
    try (LocalCluster cluster = KeptFixCluster.unpack(zip, directory)) {
      cluster.startAll(KeptCluster.NODE);
      KeptFixCluster.withVenue(directory, 0, () -> tradeOn(cluster));

      assertThat(rows("venue/exchange.csv"))
          .filteredOn(row -> row.get(1).equals("order"))
          .extracting(row -> row.get(5))
          .isNotEmpty()
          .doesNotHaveDuplicates();
      StringBuilder held = new StringBuilder("symbol,quantity\nBBB," + KeptFixCluster.SPLIT_SHARES);
      rows("venue/positions.csv").forEach(row -> held.append("\n" + row.get(1) + "," + row.get(3)));
      Files.writeString(directory.resolve("held.csv"), held);
      cluster.run("reconcile DIR/held.csv").succeeded();
      for (String name : List.of(KeptCluster.STRATEGY, "maker2", "book")) {
        assertThat(run("replay " + name + " --cluster DIR --out DIR/both"))
            .contains("are the replay's");
      }
      KeptCluster.assertNoDamage(cluster, KeptFixCluster.NODES);
    }
  }

  private static void tradeOn(LocalCluster cluster) throws InterruptedException {
    cluster.await("show book", "BBB " + 2 * KeptFixCluster.SPLIT_SHARES + ", cost");
    cluster.awaitStatus("3 of 3");
    tradeTo(cluster, 150);
    cluster.run("cluster finalize").succeeded();
    tradeTo(cluster, 50);
    cluster.run("pause * --cancel-orders").succeeded();
    cluster.run("close-market").succeeded();
    for (String name : List.of(KeptCluster.STRATEGY, "maker2", "book")) {
      cluster.await("show " + name, " 0 open");
    }
  }

  /** Trades by a signal, and requires that the old key and the old restriction still hold. */
  private static void tradeTo(LocalCluster cluster, int shares) throws InterruptedException {
    cluster.run("signal book BBB=" + shares).succeeded();
    cluster.await("show book", "BBB " + shares + ", cost");
    // Release 0.4.0 kept only the key through a change of lanes. Later ones keep its outcome too.
    Outcome repeat = cluster.run(KeptFixCluster.MANUAL_ORDER);
    assertThat(repeat.err() + repeat.out())
        .containsAnyOf("repeats an earlier request", "The key was known, so nothing new was done.");
    assertThat(cluster.run("order book buy 1 CCC --market").err())
        .containsIgnoringCase("restricted");
    cluster.await("show book", "CCC 7, cost");
  }

  private List<List<String>> rows(String file) throws IOException {
    return Files.readAllLines(directory.resolve(file)).stream()
        .skip(1)
        .map(row -> List.of(row.split(",", -1)))
        .toList();
  }

  private String run(String line) {
    return Outcome.of(line, directory).succeeded();
  }
}
