package dev.twinlane.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.admin.client.Parallel;
import dev.twinlane.desk.client.ApiClient;
import dev.twinlane.desk.client.ApiClients;
import dev.twinlane.io.Codec;
import dev.twinlane.wire.Instruments;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs strategies as a fleet on real processes, as {@code docs/fleet.md} describes. */
@Timeout(300)
class FleetTest {
  private static final String NODE = "node --print-command";
  private static final int STRATEGIES = 20;

  @TempDir Path directory;
  private LocalCluster cluster;

  @BeforeEach
  void startCluster() throws Exception {
    cluster = new LocalCluster(directory);
    cluster
        .configure(
            LocalCluster.toml(directory) + "market = '" + Outcome.ROOT + "/scenarios/demo.toml'")
        .succeeded();
    // No test waits for leaders, since a command must do that itself.
    cluster.startAll(NODE);
    cluster.start(NODE, "south.desk");
  }

  @AfterEach
  void stopNodes() throws IOException {
    cluster.close();
  }

  @Test
  void fleetIsAppliedChangedRolledBackAndPrunedThroughTheLossOfASite() throws Exception {
    save(STRATEGIES, "Momentum", 1);
    Outcome asked = cluster.run("apply DIR/fleet.toml --timeout 120");
    assertThat(asked.out()).contains("+ s19: dev.twinlane.examples.Momentum", "to change: 20");
    assertThat(asked.err()).contains("nothing was changed");
    assertThat(run("fleet")).isEqualTo("strategies = []\n");

    run("apply DIR/fleet.toml --yes");
    cluster.awaitStatus("of 20 known");
    assertThat(run("apply DIR/fleet.toml --yes")).contains("is as the file says");
    assertThat(run("show s3")).contains("S3,S0");
    Files.writeString(directory.resolve("exported.toml"), run("fleet"));
    assertThat(run("apply DIR/exported.toml")).contains("is as the file says");

    String good = save(STRATEGIES, "Momentum", 2);
    Files.writeString(
        directory.resolve("fleet.toml"), good.replaceFirst("(?s)(.*)seed = 2", "$1sead = 2"));
    cluster.run("apply DIR/fleet.toml --yes").refused("fleet.toml:116: s19 is unchanged");
    assertThat(run("fleet")).isEqualTo(Files.readString(directory.resolve("exported.toml")));

    save(STRATEGIES, "Twap", 2);
    assertThat(run("apply DIR/fleet.toml --yes"))
        .contains("parameters.seed 1 -> 2", "s19 is as listed");
    assertThat(run("rollback s1?")).contains("s10 runs its earlier code").doesNotContain("s1 runs");
    assertThat(run("rollback s10")).contains("has no earlier code");
    assertThat(run("show s10")).contains("Momentum in jar", "seed=1", "by admin");
    assertThat(run("pause s1 s2")).contains("s1 is paused", "s2 is paused");
    cluster.run("pause s1 t*").refused("no strategy matches t*");

    cluster.powerOff("north.log");
    cluster.powerOff("north.worker1");
    save(STRATEGIES - 2, "Twap", 3);
    assertThat(run("apply DIR/fleet.toml --yes")).contains("s19: is not listed, and stays");
    assertThat(run("apply DIR/fleet.toml --yes --prune"))
        .contains("s18 is retired", "s19 is retired");
    assertThat(run("fleet").lines().filter(line -> line.contains("\"seed\" = \"3\"")))
        .hasSize(STRATEGIES - 2);
  }

  @Test
  void overlappingDeploymentsAllSucceedButNeverShareAName() throws Exception {
    String deploy =
        "deploy --timeout 120 --jar "
            + LocalCluster.JAR
            + " --class dev.twinlane.examples.Momentum --symbols 0 --name ";
    List<Outcome> outcomes =
        Parallel.map(
            List.of(
                "a --home north",
                "b --home north",
                "c --home north",
                "d --home south",
                "twin --home north",
                "twin --home south"),
            rest -> cluster.run(deploy + rest));
    outcomes.subList(0, 4).forEach(Outcome::succeeded);
    assertThat(outcomes.subList(4, 6))
        .extracting(Outcome::exitCode)
        .containsExactlyInAnyOrder(0, 2);

    String tooLarge = " --param seed=" + "0".repeat(600_000) + "1";
    for (List<String> homes : List.of(List.of("north", "south"), List.of("south", "north"))) {
      String named = deploy + "from-" + homes.get(0) + " --home ";
      cluster.run(named + homes.get(0) + tooLarge).refused("one strategy's may take");
      run(named + homes.get(1));
    }
    assertThat(run("fleet").lines().filter(line -> line.startsWith("name = ")))
        .hasSize(7)
        .doesNotHaveDuplicates();
  }

  @Test
  void mistakesAreRefusedWholeHoweverAFileNamesItsJar() throws Exception {
    save(2, "Momentum", 1);
    run("apply DIR/fleet.toml --yes --timeout 120");
    cluster.awaitStatus("of 2 known");
    String running = run("fleet");
    String s1 = running.substring(running.lastIndexOf("[[strategies]]"));
    String extra = s1.replace("\"s1\"", "\"extra\"");
    String large =
        s1.replace("\"s1\"", "\"large\"").replace("= \"1\"", "= \"" + "0".repeat(600_000) + "1\"");
    Map<String, String> refusals =
        Map.of(
            running + extra.replace("\"seed\"", "\"sead\""),
            "has no parameter sead",
            running + extra.replace("= \"1\"", "= \"one\""),
            "does not start",
            running + extra + large,
            "one strategy's may take",
            running.replace("[\"S1\", \"S0\"]", "[\"S0\", \"S2\"]"),
            "each symbol keeps its index");
    for (Map.Entry<String, String> refusal : refusals.entrySet()) {
      Files.writeString(directory.resolve("bad.toml"), refusal.getKey());
      cluster.run("apply DIR/bad.toml --yes").refused(refusal.getValue());
      assertThat(run("fleet")).isEqualTo(running);
    }

    run("subscribe s1 --drop S1");
    assertThat(run("fleet")).contains("symbols = [\"S1\", \"S0\"]\ndropped = [\"S1\"]");
    Files.writeString(directory.resolve("exported.toml"), run("fleet"));
    assertThat(run("apply DIR/exported.toml")).contains("is as the file says");

    String deploy =
        "deploy --jar "
            + LocalCluster.JAR
            + " --class dev.twinlane.examples.Momentum --symbols 0 --home north --name once";
    run(deploy);
    cluster.awaitStatus("of 3 known");
    run("pause once");
    run(deploy);
    run("set once --max-notional 1000");
    cluster.run(deploy).refused("with other code or settings");
    run("retire once");
    cluster.run(deploy).refused("it is retired");
  }

  @Test
  void aDeploymentWithFirstPositionsIsTriedLikeAnyOther() throws Exception {
    save(1, "Momentum", 1);
    run("apply DIR/fleet.toml --yes --timeout 120");
    String body =
        """
        {"target": {"strategies": [{"name": "more", "jar": "%s", "symbols": ["S0"],
          "className": "dev.twinlane.examples.Momentum", "parameters": {"sead": "1"},
          "origin": {"positions": [], "instruments": "%s"}}]}}
        """
            .formatted(
                run("fleet").replaceFirst("(?s).*sha256:(\\w+).*", "$1"),
                Base64.getEncoder()
                    .encodeToString(Codec.of(Instruments.class).toBytes(Instruments.NONE)));
    PrintStream alarms = new PrintStream(OutputStream.nullOutputStream());
    try (ApiClients desks = new ApiClients(directory, null, alarms)) {
      ApiClient desk = desks.best();
      byte[] request = body.getBytes(StandardCharsets.UTF_8);
      assertThatThrownBy(() -> desk.ask("/api/deploy", request, Duration.ofSeconds(60)))
          .hasMessageContaining("has no parameter sead");
    }
  }

  private String save(int count, String kind, int seed) throws IOException {
    String table =
        """
        [[strategies]]
        name = "s%1$d"
        jar = '%2$s'
        class = "dev.twinlane.examples.%3$s"
        symbols = ["%1$d", "S0"]
        parameters = { seed = %4$d }
        """;
    String jar = LocalCluster.JAR.replace("ROOT", Outcome.ROOT.toString());
    String text =
        IntStream.range(0, count)
            .mapToObj(i -> table.formatted(i, jar, kind, seed))
            .collect(Collectors.joining());
    Files.writeString(directory.resolve("fleet.toml"), text);
    return text;
  }

  private String run(String line) {
    return cluster.run(line).succeeded();
  }
}
