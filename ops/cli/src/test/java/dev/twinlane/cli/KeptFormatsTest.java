package dev.twinlane.cli;

import static dev.twinlane.cli.KeptCluster.STRATEGY;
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
  private static final Path KEPT = Outcome.ROOT.resolve("ops/cli/src/test/kept");

  @TempDir Path directory;

  static List<Path> kept() throws IOException {
    try (Stream<Path> zips = Files.list(KEPT)) {
      return zips.sorted().toList();
    }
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
    for (String node : List.of("north.log", "south.log")) {
      run("log verify DIR/data/" + node + " DIR/archive/" + node);
    }
    run("replay " + STRATEGY + " --cluster DIR --out DIR/read");
    for (String table : List.of("orders", "fills")) {
      run(
          "export %1$s --log DIR/data --log DIR/archive --out DIR/read/export-%1$s.csv"
              .formatted(table));
    }
    for (String file : KeptCluster.names(directory.resolve("known"))) {
      assertThat(directory.resolve("read/" + file))
          .hasSameTextualContentAs(directory.resolve("known/" + file));
    }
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
      cluster.run("lift --all").succeeded();
      cluster.run("open-market").succeeded();
      // The log is trimmed, so replicas can only have come from the snapshots.
      cluster.awaitStatus("1 of 1");
      cluster.await("export --day 2", ",accepted,");
      assertThat(cluster.run("export --day 1").succeeded()).contains(firstOrder());
      for (String node : KeptCluster.NODES) {
        assertThat(Files.readString(cluster.output(node)))
            .doesNotContain("damaged", "not used", "differ", "starting again", "is halted:");
      }
    }
  }

  private String firstOrder() throws IOException {
    return known("export-orders.csv").get(0).split(",", -1)[0];
  }

  private List<String> known(String file) throws IOException {
    return Files.readAllLines(directory.resolve("known/" + file)).stream().skip(1).toList();
  }

  private String run(String line) {
    return Outcome.of(line, directory).succeeded();
  }
}
