package dev.twinlane.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.admin.client.Credentials;
import dev.twinlane.admin.client.Operator;
import dev.twinlane.admin.client.StrategyClient;
import dev.twinlane.desk.client.ApiClients;
import dev.twinlane.io.Versions;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Follows {@code docs/desk.md}: named users work through real desks, and then without any. */
@Timeout(300)
class DeskTest {
  private static final String NODE = "node --print-command";

  /** More than one part of a status holds. */
  private static final int COPIES = 140;

  @TempDir Path directory;
  private StreamReaders readers;

  @AfterEach
  void stopReading() {
    CloseHelper.close(readers);
  }

  @Test
  void usersWatchAndSteerAClusterThroughEitherDeskOrNone() throws Exception {
    try (LocalCluster cluster = new LocalCluster(directory)) {
      cluster
          .configure(
              LocalCluster.toml(directory) + "market = '" + Outcome.ROOT + "/scenarios/demo.toml'")
          .succeeded();
      Path ann = user(cluster, "ann", "operator");
      Path vic = user(cluster, "vic", "viewer");
      cluster.startAll(NODE);
      cluster.start(NODE, "north.desk");
      cluster.start(NODE, "south.desk");
      cluster.awaitStatus("no strategy is deployed");
      as(
              ann,
              "deploy --jar "
                  + LocalCluster.JAR
                  + " --class dev.twinlane.examples.MarketMaker --name maker --home north --symbols 0,1 --param orders_per_second=0:50 --operator dee")
          .succeeded();
      deployIdleCopies();
      as(ann, "open-market --operator eve").succeeded();
      cluster.awaitStatus("(141 from north, 0 from south), 141 with");
      cluster.await("positions maker", "\nmaker ");
      readers = new StreamReaders(vic);
      as(vic, "export fills --follow --after AAAA").refused("the cursor is malformed");
      assertThat(get(vic, "/healthz")).isEqualTo("{\"ok\":true}");

      assertThat(as(vic, "status --json").succeeded())
          .contains("\"replicas\" : 141", "idle-140", "\"alarms\" : [");
      assertThat(as(vic, "strategies").succeeded().lines()).hasSize(142).doesNotHaveDuplicates();
      as(vic, "strategies other").refused("no strategy is named other");
      as(vic, "halt --all").refused("vic is a viewer");
      for (String action :
          List.of(
              "handover north",
              "close-market",
              "pause maker",
              "set maker --param a=1",
              "acknowledge --all",
              "site-gone north",
              "vouch witness",
              "rebuild maker",
              "move maker 1",
              "drain 1",
              "rebalance",
              "cluster finalize",
              "maintenance begin witness")) {
        as(vic, action).refused("vic is a viewer");
      }
      assertThat(as(vic, "placement").succeeded()).containsPattern("1 +141 ");
      assertThat(as(vic, "cluster releases").succeeded())
          .containsPattern("south.worker1 +" + Versions.OWN.release())
          .contains("is at version " + Versions.OWN.newest());
      assertThat(as(ann, "cluster finalize").succeeded()).contains("Nothing has changed");
      as(ann, "move maker 1").succeeded();
      as(ann, "maintenance begin witness").succeeded();
      as(ann, "maintenance end witness").succeeded();
      as(ann, "site-gone north").refused("north is not gone");
      as(ann, "handover north").succeeded();
      as(ann, "handover south").refused("north.worker1 is handed over");
      assertThat(as(vic, "status").out()).doesNotContain("drained  south", "SiteDeclaredGone");
      assertThat(as(vic, "strategies maker --json").succeeded())
          .contains("\"emitter\" : \"south\"");

      cluster.stop("north.desk");
      assertThat(as(ann, "halt maker --reason drill --json").succeeded())
          .contains("\"logged\" : true");
      assertThat(as(vic, "strategies maker").succeeded()).contains("halted by ann: drill");
      as(ann, "lift maker").succeeded();
      cluster.await("orders maker", " resting ");
      assertThat(as(vic, "orders maker --recent --limit 3").succeeded())
          .hasLineCount(5)
          .contains(" accepted ", "The last 3 of ");
      assertThat(as(vic, "cancelled idle-1 --json").succeeded()).contains("\"total\" : 0");
      as(vic, "orders --recent --limit 0").refused("from 1 to 10000");
      assertThat(get(vic, "/metrics"))
          .containsPattern("twinlane_strategy_fills_total\\{strategy=\"maker\"} [1-9]");
      cluster.run("user revoke ann").succeeded();
      as(ann, "snapshot south").refused("refused the credentials");

      cluster.stop("south.desk");
      assertThat(as(vic, "status").err()).contains("no desk answers");
      cluster
          .run("halt --all --credentials " + vic.resolve("credentials"))
          .refused("vic is a viewer");
      assertThat(cluster.run("halt --all --cancel-orders").succeeded())
          .contains("The log holds the halt");
      cluster.await("orders --json", "\"orders\" : [ ]");
      assertThat(cluster.run("actions").exitCode()).isEqualTo(1);

      cluster.start(NODE, "north.desk");
      cluster.start(NODE, "south.desk");
      cluster.await("actions --json", "\"gaps\" : [ ]");
      assertThat(cluster.run("actions").succeeded().replaceAll(" +", " "))
          .containsSubsequence(
              "admin halt done operator",
              "user revoke done",
              "ann lift done south.desk",
              "ann halt done south.desk",
              "ann handover done",
              "ann maintenance begin done",
              "eve via ann open-market done",
              "dee via ann deploy done")
          .contains(" vic halt refused")
          .doesNotContainPattern(" vic halt (?!refused)");
      readers.assertMatch(cluster.run("export fills --partial").out());
    }
  }

  /** Returns a user's own directory, which holds no key. */
  private Path user(LocalCluster cluster, String name, String role) throws IOException {
    Path home = Files.createDirectory(directory.resolve(name));
    Files.writeString(
        home.resolve("credentials"),
        cluster.run("user add " + name + " --role " + role).succeeded());
    Files.copy(directory.resolve("cluster.json"), home.resolve("cluster.json"));
    return home;
  }

  private static String get(Path user, String path) throws IOException {
    PrintStream alarms = System.err;
    try (ApiClients api =
        new ApiClients(user, Credentials.read(user.resolve("credentials")), alarms)) {
      return api.best().ask(path, null, Duration.ofSeconds(30)).text();
    }
  }

  private static Outcome as(Path user, String line) {
    return Outcome.of(line + " --cluster DIR", user);
  }

  private void deployIdleCopies() throws IOException {
    Duration patience = Duration.ofSeconds(30);
    try (Operator operator = new Operator(directory)) {
      Deployment maker =
          StrategyClient.named(operator, operator.survey(patience), "maker", patience)
              .describe()
              .deployment();
      List<Entry> copies =
          IntStream.rangeClosed(1, COPIES)
              .mapToObj(
                  i ->
                      new Deployment(
                          maker.strategy() + i,
                          "idle-" + i,
                          maker.lane(),
                          maker.home(),
                          maker.worker(),
                          maker.jarHash(),
                          maker.className(),
                          Map.of("orders_per_second", "0:0"),
                          new int[] {40},
                          1 << 16,
                          maker.limits()))
              .<Entry>map(Entry.Deploy::new)
              .toList();
      operator.command(maker.lane(), copies, patience);
    }
  }
}
