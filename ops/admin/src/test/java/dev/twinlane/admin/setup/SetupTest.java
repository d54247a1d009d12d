package dev.twinlane.admin.setup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.exchange.ExchangeConfig;
import dev.twinlane.host.CertificateFiles;
import dev.twinlane.host.Identity;
import dev.twinlane.io.BadInputException;
import dev.twinlane.market.MarketConfig;
import dev.twinlane.server.ClusterConfig;
import dev.twinlane.server.ClusterFiles;
import dev.twinlane.server.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SetupTest {
  private static final String TOML =
      """
      data = "/srv/data"
      archive = "/srv/archive"
      base_port = 7000
      [cluster]
      lanes = 4
      failure_timeout = "100ms"
      [north]
      logs = ["n1", "n2"]
      workers = ["n3"]
      [south]
      logs = ["s1", "fd00::2"]
      workers = ["s1"]
      [witness]
      host = "w"
      [exchange]
      host = "x"
      market = "cluster.toml"
      [nodes."north.log2"]
      data = "/fast"
      listen = "0.0.0.0"
      """;
  private static final ClusterToml.Markets MARKETS =
      (file, closes, settings, earlier) ->
          Json.tree(
              ExchangeConfig.of(
                  1,
                  MarketConfig.steady(10, 100),
                  closes ? 1 : ExchangeConfig.ENDLESS,
                  0,
                  0,
                  settings,
                  List.of()));

  @TempDir Path directory;

  @Test
  void eachNodeGetsItsPlaceAndNoKeyButItsOwn() throws IOException {
    ClusterConfig config = apply(TOML).config();

    assertThat(config.endpoint("north.log/1").dial()).hasToString("n1:7003");
    assertThat(config.endpoint("north.log2/2").dial()).hasToString("n2:7004");
    assertThat(config.endpoint("north.log2/2").listen()).hasToString("0.0.0.0:7004");
    assertThat(config.endpoint("south.worker1/0").dial()).hasToString("s1:7014");
    assertThat(config.node("north.log2").data()).hasToString("/fast/north.log2");
    assertThat(config.node("witness").archive()).hasToString("/srv/archive/witness");
    assertThat(config.endpoints().values())
        .map(endpoint -> endpoint.dial().port())
        .doesNotHaveDuplicates();
    for (String node : config.nodes().keySet()) {
      assertThat(ClusterFiles.read(Setup.nodeDirectory(cluster(), node))).isEqualTo(config);
      assertThat(certificates(node).toFile().list())
          .containsExactlyInAnyOrder("ca.crt", node + ".crt", node + ".key");
      assertThat(new Identity(certificates(node), config.topology().clusterId(), node)).isNotNull();
    }
    try (Stream<Path> files = Files.list(cluster().resolve("certificates"))) {
      assertThat(files.map(file -> file.getFileName().toString()).filter(n -> n.endsWith(".key")))
          .containsExactlyInAnyOrder("ca.key", "operator.key");
    }
  }

  @Test
  void aDeskListensOnLoopbackUnlessToldAndThenUsesTls() throws IOException {
    ClusterConfig config = apply(TOML).config();
    Setup.Result opened = apply(TOML + "[nodes.\"south.desk\"]\nlisten = \"0.0.0.0\"\n");

    assertThat(config.desk("north.desk").url()).isEqualTo("http://127.0.0.1:6998");
    assertThat(config.desk("south.desk").listen()).hasToString("127.0.0.1:6999");
    assertThat(opened.config().desk("south.desk").url()).isEqualTo("https://s1:6999");
    assertThat(opened.toRestart()).containsExactly("south.desk");
    assertThat(certificates("south.desk").toFile().list())
        .containsExactlyInAnyOrder("ca.crt", "south.desk.crt", "south.desk.key");
  }

  @Test
  void desksTakeNewLanesWithNoRestart() throws Exception {
    apply(TOML);
    String grown =
        TOML.replace("lanes = 4", "lanes = 6")
            .replace("\"n2\"]", "\"n2\", \"n4\"]")
            .replace("::2\"]", "::2\", \"s4\"]");

    assertThat(apply(grown).toRestart())
        .contains("witness")
        .doesNotContain("north.desk", "south.desk");
  }

  @ParameterizedTest
  @CsvSource({"north_desk", "north-desk.", "north-.example"})
  void aDeskIsNotGivenANameThatHttpsRefuses(String host) {
    String toml = TOML.replace("[north]", "[north]\ndesk = \"" + host + "\"");
    assertThatThrownBy(() -> apply(toml + "[nodes.\"north.desk\"]\nlisten = \"0.0.0.0\"\n"))
        .hasMessageContaining(":8: north.desk would serve HTTPS as");
  }

  @Test
  void aDeskThatFollowsItsLogNodeIsNamedAsMoved() throws IOException {
    apply(TOML);
    assertThat(apply(TOML.replace("n1", "new")).formerHosts())
        .containsOnlyKeys("north.log", "north.desk")
        .containsValue("n1");
  }

  @Test
  void addingWorkersKeepsAllThatWasThere() throws IOException {
    ClusterConfig before = apply(TOML).config();
    String serial = serial("north.worker1");

    Setup.Result result = apply(TOML.replaceAll("(workers = .*)]", "$1, \"more\"]"));

    assertThat(result.issued()).containsExactly("north.worker2", "south.worker2");
    assertThat(result.toRestart()).isEmpty();
    assertThat(result.config().endpoints()).containsAllEntriesOf(before.endpoints());
    assertThat(result.config().topology().clusterId()).isEqualTo(before.topology().clusterId());
    assertThat(serial("north.worker1")).isEqualTo(serial);
    assertThat(new Identity(certificates("south.worker2"), 1, "south.worker2")).isNotNull();
    assertThatThrownBy(() -> apply(TOML)).hasMessageContaining(":9: workers can be added but not");
  }

  @Test
  void aMovedOrRenewedNodesOldCertificateIsRevokedForGood() throws IOException {
    apply(TOML);
    List<String> old = List.of(serial("north.log"), serial("north.desk"), serial("witness"));
    String moved = TOML.replace("\"n1\"", "\"n9\"");

    assertThat(apply(moved).issued()).containsExactly("north.log", "north.desk");
    assertThat(apply(moved, "witness").issued()).containsExactly("witness");
    Setup.Result again = apply(moved.replace("lanes = 4", "lanes = 4\nspin = false"));

    assertThat(again.issued()).isEmpty();
    assertThat(again.toRestart()).contains("witness", "south.worker1");
    assertThat(again.config().revoked())
        .containsExactlyInAnyOrderElementsOf(old)
        .doesNotContain(serial("north.log"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "/srv/data" | "data" | 1: data must be an absolute path
          "/srv/archive" | "/srv/data" | 2: a node's data, archive and scratch directories overlap
          7000 | 65530 | 3: north.worker1/0 would need the port 65540
          lanes = 4 | lanes = 1 | 8: [north] needs logs: a list of 1 to 1 hosts
          lanes = 4 | lanes = 63 | 5: lanes must be from 1 to 62
          lanes = 4 | lnaes = 4 | 5: unknown key "lnaes"
          "100ms" | "5ms" | 6: the failure timeout must be from
          ["n3"] | "n3" | 9: workers must be a list
          ["n3"] | ["n3", "n4"] | 12: both sites need as many workers
          "n2" | "n2:7400" | 8: "n2:7400" is not a host name
          host = "w" | # | 13: [witness] needs host
          market = "cluster.toml" | market = "none.toml" | 17: there is no file
          market = "cluster.toml" | closes = true | 17: closes needs a market
          "north.log2" | north.log2 | 18: no node is named north;
          "0.0.0.0" | "0.0.0.0"~[nodes."south.worker1"]~port = 7007 | 22: south.log/1 and south.worker1/0 would both listen at s1:7007
          """)
  void aMistakeIsRefusedWithItsLineAndWritesNothing(String good, String bad, String cause) {
    assertThatThrownBy(() -> apply(TOML.replace(good, bad.replace('~', '\n'))))
        .isInstanceOf(BadInputException.class)
        .hasMessageStartingWith(directory.resolve("cluster.toml") + ":" + cause);
    assertThat(cluster()).doesNotExist();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          lanes = 4 | lanes = 6 | 5: new lanes need a new log node
          lanes = 4 | lanes = 3 | 5: lanes can be added but not removed; there are 4
          100ms | 201ms | 6: failure_timeout is 100ms, and can at most be doubled or halved
          100ms | 49ms | 6: failure_timeout is 100ms, and can at most be doubled or halved
          logs = [ | logs = ["a", | 8: a lane stays on its log node
          7000 | 7001 | 3: exchange listens at port 7000
          "x" | "y" | 16: the exchange's host and data cannot change
          /srv/archive | /srv/other | 16: the exchange's archive cannot change
          "/fast" | "/fast"~archive = "/new"~[nodes."south.log2"]~archive = "/new" | 11: north.log2 and south.log2 hold each other's
          host = "x" | host = "x"~closes = true | 18: the market cannot change
          1", | 9", | 11: north.log and south.log hold each other's copies
          "/fast" | "/new"~[nodes.witness]~data = "/new" | 8: witness and north.log2 hold each other's
          workers = [" | workers = ["new | 12: north.worker1 and south.worker1 hold each other's
          """)
  void whatALiveClusterCannotTakeIsRefused(String was, String is, String cause) throws IOException {
    ClusterConfig before = apply(TOML).config();
    assertThatThrownBy(() -> apply(TOML.replace(was, is.replace('~', '\n'))))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("cluster.toml:" + cause);
    assertThat(ClusterFiles.read(cluster())).isEqualTo(before);
  }

  @Test
  void aFileSavedOnWindowsReadsTheSame() throws IOException {
    assertThat(read("\uFEFF" + TOML.replace("\n", "\r\n"))).isEqualTo(read(TOML));
  }

  @Test
  void anyDamagedFileIsReadOrRefusedInOneLine() throws IOException {
    Random random = new Random(1);
    String characters = "\"[]=,.:/\\\n\0 #-09aé";
    int refused = 0;
    for (int i = 0; i < 1000; i++) {
      StringBuilder text = new StringBuilder(TOML);
      int at = random.nextInt(text.length());
      text.replace(
          at, at + random.nextInt(3), "" + characters.charAt(random.nextInt(characters.length())));
      try {
        assertThat(read(text.toString()).nodes()).containsKey("witness");
      } catch (BadInputException e) {
        assertThat(e.getMessage()).matches(".*cluster\\.toml:\\d+: .+");
        refused++;
      }
    }
    assertThat(refused).isBetween(500, 999);
  }

  @ParameterizedTest
  @CsvSource({
    "archive_retention = \"30d\", true",
    "snapshot_interval = \"2h\", false",
    "witness_quota = \"1GB\", false",
    "log_memory = \"8MB\", false",
    "snapshot_rate = \"8MB\", false"
  })
  void changedSettingIsTakenAndNamesEveryProcessThatReadsIt(String line, boolean exchangeToo)
      throws IOException {
    ClusterConfig first = apply(TOML).config();
    Setup.Result result = apply(TOML.replace("lanes = 4", "lanes = 4\n" + line));
    assertThat(result.config().topology().settings()).isNotEqualTo(first.topology().settings());
    assertThat(result.toRestart())
        .contains("witness", "north.log", "south.worker1", "north.desk", "south.desk");
    assertThat(result.toRestart().contains("exchange")).isEqualTo(exchangeToo);
  }

  @ParameterizedTest
  @CsvSource({"1, 4, 64, 1000000", "2, 4, 128, 8000", "8, 16, 256, 8000", "4, 62, 64, 8000"})
  void defaultsFollowTheClustersSize(int logNodes, int lanes, int memoryMb, int streamRate)
      throws IOException {
    String toml =
        TOML.replace("lanes = 4", "lanes = " + lanes)
            .replace("north.log2", "north.log")
            .replaceAll("logs = \\[(\"..\",).*", "logs = [" + "$1".repeat(logNodes) + "]");
    var settings = apply(toml).config().topology().settings();
    assertThat(settings.logMemoryBytes()).isEqualTo(memoryMb << 20);
    assertThat(settings.streamFramesPerSecond()).isEqualTo(streamRate);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      lanes = 4 | lanes = 4;witness_quota = "2MB" | at least 4MB
      lanes = 4 | lanes = 4;witness_quota = "8MB";segment_size = "1GB" | at least 1GB
      lanes = 4 | lanes = 4;snapshot_interval = "1ms" | at least 500ms
      lanes = 4 | lanes = 4;archive_retention = "1ms" | at least 1s
      host = "w" | host = "999.1.1.1" | not a host name
      """)
  void valueOnWhichNoClusterCanLiveIsRefused(String was, String is, String cause) {
    assertThatThrownBy(() -> read(TOML.replace(was, is.replace(';', '\n'))))
        .isInstanceOf(BadInputException.class)
        .hasMessageMatching(".*cluster\\.toml:\\d+: .*" + cause + ".*");
  }

  @Test
  void clusterGrowsInStepsAndNothingThatRunsMoves() throws IOException {
    String moreLanes =
        TOML.replace("lanes = 4", "lanes = 7")
            .replace("\"n2\"]", "\"n2\", \"n1\", \"n4\"]")
            .replace("::2\"]", "::2\", \"s1\", \"s4\"]");
    String moreWorkers =
        moreLanes.replace("[\"n3\"]", "[\"n3\", \"n3\"]").replace("[\"s1\"]", "[\"s1\", \"s1\"]");
    String again = moreWorkers.replace("lanes = 7", "lanes = 8").replace("4\"]", "4\", \"s1\"]");
    ClusterConfig config = apply(TOML).config();
    for (String text : List.of(moreLanes, moreWorkers, again, again)) {
      ClusterConfig next = apply(text).config();
      assertThat(next.endpoints()).containsAllEntriesOf(config.endpoints());
      assertThat(next.endpoints().values())
          .extracting(each -> each.dial().port())
          .doesNotHaveDuplicates();
      config = next;
    }
    assertThat(IntStream.range(0, 8).map(config.topology().logNodes()::number))
        .containsExactly(1, 1, 2, 2, 3, 3, 4, 5);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          100ms | 200ms
          100ms | 50ms
          lanes = 4 | lanes = 4;segment_size = "1MB"
          lanes = 4 | lanes = 4;leaders = "home"
          """)
  void changeThatEveryNodeMustTakeAsksForTheirRestart(String was, String is) throws IOException {
    apply(TOML);
    assertThat(apply(TOML.replace(was, is.replace(';', '\n'))).toRestart())
        .contains("witness", "north.log", "south.log2", "south.worker1", "north.desk");
  }

  @Test
  void eachNodeWaitsForTheMountsOfItsDataAndArchive() throws IOException {
    apply(TOML);
    assertThat(Setup.nodeDirectory(cluster(), "north.log2").resolve("mounts.conf"))
        .hasContent(
            "[Unit]\nRequiresMountsFor=\"/fast/north.log2\"\nRequiresMountsFor=\"/srv/archive/north.log2\"\n");
  }

  private ClusterConfig read(String text) throws IOException {
    return new ClusterToml(save(text), 1, MARKETS, null).config();
  }

  private Setup.Result apply(String text, String... renewed) throws IOException {
    return new Setup(cluster()).apply(save(text), List.of(renewed), MARKETS);
  }

  private Path save(String text) throws IOException {
    return Files.writeString(directory.resolve("cluster.toml"), text);
  }

  private Path cluster() {
    return directory.resolve("prod");
  }

  private Path certificates(String node) {
    return Setup.nodeDirectory(cluster(), node).resolve("certificates");
  }

  private String serial(String node) {
    return CertificateFiles.serial(CertificateFiles.read(certificates(node), node));
  }
}
