package dev.twinlane.lab.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.twinlane.admin.client.Operator;
import dev.twinlane.admin.setup.Setup;
import dev.twinlane.exchange.hosted.SimulatedExchange;
import dev.twinlane.lab.Audit;
import dev.twinlane.server.ClusterFiles;
import dev.twinlane.server.HostedVenue;
import dev.twinlane.server.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster's journal and log know ticks and symbols by number, so an upgrade must keep those. */
class ScenarioMarketsTest {
  /** A is the busier symbol only if each repeat of its last price is a trade. */
  private static final String ROWS =
      """
      time,symbol,right,bid,ask,last,size
      9:30:00,A,P,1,2,1,5
      9:30:01,A,P,1,2,1,5
      9:30:02,A,P,1,2,1,5
      9:30:03,B,P,1,2,,
      9:30:04,B,P,3,4,,
      """;

  @TempDir Path directory;

  @BeforeEach
  void makeACluster() throws IOException {
    Files.writeString(directory.resolve("ticks.csv"), ROWS);
    Files.writeString(
        directory.resolve("market.toml"),
        """
        duration = "600s"
        strategies = [{ kind = "twap", symbols = 1 }]
        market = { file = "ticks.csv" }
        """);
    Files.writeString(
        directory.resolve("cluster.toml"),
        """
        data = "/data"
        archive = "/archive"
        north = { logs = ["127.0.0.1"], workers = ["127.0.0.1"] }
        south = { logs = ["127.0.0.1"], workers = ["127.0.0.1"] }
        witness = { host = "127.0.0.1" }
        exchange = { host = "127.0.0.1", market = "market.toml" }
        """);
    configure();
  }

  @Test
  void aNewClusterHasTheNewReading() throws IOException {
    configure();

    assertPlays(6, "B", "A");
  }

  @Test
  void anUpgradedClusterKeepsItsTicksAndTheNumbersOfItsSymbols() throws IOException {
    storeWithout(cluster(), "reading");

    assertPlays(9, "A", "B");
    for (int run = 0; run < 2; run++) {
      configure();
      assertPlays(9, "A", "B");
    }
  }

  @Test
  void anUpgradedClusterKeepsAFileThatANewOneWouldRefuse() throws IOException {
    storeWithout(cluster(), "reading");
    Files.writeString(directory.resolve("ticks.csv"), ROWS.replace("01,A,P", "01,A,C"));

    configure();

    assertPlays(9, "A", "B");
  }

  @Test
  void aClusterOfTheFirstReleaseKeepsItsReadingToo() throws IOException {
    storeWithout(cluster(), "reading", "timeZone");
    Files.writeString(
        directory.resolve("ticks.csv"),
        """
        time,symbol,bid,ask
        9:30:00,A,1,0
        9:30:00,A,0,2
        9:30:01,A,1,0
        9:30:02,B,1,0
        9:30:03,B,2,0
        9:30:04,B,3,0
        """);

    assertPlays(8, "A", "B");
    for (int run = 0; run < 2; run++) {
      configure();
      assertPlays(8, "A", "B");
    }
  }

  @Test
  void anUpgradedClusterCanBeAuditedOnItsScenario() throws IOException {
    Files.writeString(
        directory.resolve("cluster.toml"),
        Files.readString(directory.resolve("cluster.toml"))
            .replace("market = ", "closes = true, market = "));
    Path audited = directory.resolve("audited");
    new Setup(audited).apply(directory.resolve("cluster.toml"), List.of(), new ScenarioMarkets());
    storeWithout(audited, "reading");

    try (Operator operator = new Operator(audited)) {
      assertThatNoException()
          .isThrownBy(() -> new Audit(directory.resolve("market.toml"), operator, System.out));
    }
  }

  /** Stores the settings as a release did that pinned no file and lacked these options. */
  private static void storeWithout(Path cluster, String... options) throws IOException {
    ObjectNode all = (ObjectNode) Json.tree(ClusterFiles.read(cluster));
    all.withObject("/exchange").remove("pinnedFile");
    all.withObject("/exchange/market/options").remove(List.of(options));
    Files.writeString(cluster.resolve(ClusterFiles.CONFIG_FILE), Json.write(all));
  }

  private void assertPlays(long ticks, String... symbols) {
    var exchange = (SimulatedExchange) HostedVenue.of(ClusterFiles.read(cluster())).orElseThrow();
    assertThat(exchange.symbols()).containsExactly(symbols);
    assertThat(exchange.config().loadMarket().ticksBefore(4_000_000_001L)).isEqualTo(ticks);
  }

  private void configure() throws IOException {
    new Setup(cluster()).apply(directory.resolve("cluster.toml"), List.of(), new ScenarioMarkets());
  }

  private Path cluster() {
    return directory.resolve("prod");
  }
}
