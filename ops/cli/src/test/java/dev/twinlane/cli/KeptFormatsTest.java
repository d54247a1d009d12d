package dev.twinlane.cli;

import static dev.twinlane.cli.KeptCluster.KEPT;
import static dev.twinlane.cli.KeptCluster.STRATEGY;
import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** This build must read, and go on trading from, the files that earlier ones left. */
@Timeout(300)
class KeptFormatsTest {
  private static final int DAY_COLUMN = 20;

  @TempDir Path directory;

  static List<Path> kept() throws IOException {
    return KeptCluster.files(KEPT).stream().filter(not(KeptFixCluster::isOne)).toList();
  }

  @Test
  @EnabledIfSystemProperty(named = "keep", matches = ".+", disabledReason = "it adds a fixture")
  void keepThisBuildsFiles() throws Exception {
    Path zip = KEPT.resolve(System.getProperty("keep") + ".zip");
    assertThat(zip).doesNotExist();
    KeptCluster.make(directory, zip);
  }

  @ParameterizedTest
  @MethodSource("kept")
  void filesGiveTheKnownOrdersAndHashes(Path zip) throws IOException {
    KeptCluster.unpack(zip, directory).close();
    assertThat(String.join(" ", KeptCluster.names(directory)))
        .contains(".log1", ".archive1", ".trail1", ".snapshot", ".summary", ".journal", "halts");
    KeptCluster.assertReadAsKnown(directory, moreStrategies());
    assertThat(known("hashes.csv")).hasSizeGreaterThan(5);
    assertThat(known("export-fills.csv")).isNotEmpty();
    assertThat(run("explain " + firstOrder() + " --log DIR/archive/north.log"))
        .contains("accepted");
  }

  @ParameterizedTest
  @MethodSource("kept")
  void clusterComesBackHaltedAndThenTradesAnotherDay(Path zip) throws Exception {
    try (LocalCluster cluster = KeptCluster.unpack(zip, directory)) {
      cluster.startAll(KeptCluster.NODE);
      cluster.await("show " + STRATEGY, KeptCluster.HALT_REASON);
      for (String name : moreStrategies()) {
        String[] books = known(name + "/positions.csv").get(0).split(",", -1);
        cluster.await("show " + name, books[0] + " " + books[1] + ", cost");
      }
      cluster.run("lift --all").succeeded();
      cluster.run("open-market").succeeded();
      // The log is trimmed, so replicas can only have come from the snapshots.
      List<String> sound =
          moreStrategies().stream().filter(name -> !name.equals(KeptHistory.FAULTED)).toList();
      cluster.awaitStatus("%d of %d".formatted(1 + sound.size(), 1 + moreStrategies().size()));
      cluster.await("export --day " + (lastDay() + 1), ",accepted,");
      assertThat(cluster.run("export --day 1").succeeded()).contains(firstOrder());
      if (moreStrategies().contains(KeptHistory.FAULTED)) {
        assertThat(cluster.run("show " + KeptHistory.FAULTED).out()).contains("a bad fill");
      }
      for (String name : sound) {
        // It is under the new rules by itself: these replace its position, whatever it traded
        // before.
        cluster.run("pause --cancel-orders " + name).succeeded();
        cluster.run("close-market").succeeded();
        assertThat(cluster.run("set-positions " + name + " 0=260@50 --clear-others").succeeded())
            .contains(" 260, cost 13000.00");
        assertThat(run("replay " + name + " --cluster DIR --out DIR/both"))
            .contains("are the replay's");
      }
      KeptCluster.assertNoDamage(cluster, KeptCluster.NODES);
    }
  }

  /**
   * Returns the strategies that a fixture has beside the usual one, each with a folder of results.
   */
  private List<String> moreStrategies() throws IOException {
    try (Stream<Path> known = Files.list(directory.resolve("known"))) {
      return known
          .filter(Files::isDirectory)
          .map(folder -> folder.getFileName().toString())
          .toList();
    }
  }

  private String firstOrder() throws IOException {
    return known("export-orders.csv").get(0).split(",", -1)[0];
  }

  private int lastDay() throws IOException {
    return known("export-orders.csv").stream()
        .mapToInt(row -> Integer.parseInt(row.split(",", -1)[DAY_COLUMN]))
        .max()
        .orElseThrow();
  }

  private List<String> known(String file) throws IOException {
    return Files.readAllLines(directory.resolve("known/" + file)).stream().skip(1).toList();
  }

  private String run(String line) {
    return Outcome.of(line, directory).succeeded();
  }
}
