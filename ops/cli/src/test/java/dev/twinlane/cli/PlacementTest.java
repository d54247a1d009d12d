package dev.twinlane.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.admin.backup.ClusterCopy;
import dev.twinlane.admin.client.LaneMove;
import dev.twinlane.admin.client.LaneMover;
import dev.twinlane.admin.client.Operator;
import dev.twinlane.admin.client.Survey;
import dev.twinlane.engine.Replica;
import dev.twinlane.server.ClusterFiles;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.LaneChange;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Strategies move between real processes while they trade. An order may be 2 s old and a lease
 * lasts longer, so a move that waited for any lease to run out would cancel orders.
 */
@Timeout(400)
class PlacementTest {
  private static final String NODE = "node --print-command";
  private static final String DEPLOY =
      "deploy --class dev.twinlane.examples.Momentum --symbols 0,1 --max-age-ms 2000"
          + " --param orders_per_second=0:50 --param model_bytes=4000000 --jar "
          + LocalCluster.JAR;

  @TempDir Path directory;

  @Test
  void workersJoinAndRetireWithNoOrderCancelled() throws Exception {
    try (LocalCluster cluster = new LocalCluster(directory)) {
      String toml =
          LocalCluster.toml(directory).replace("1000ms\"", "1500ms\"\nsegment_size = \"1MB\"")
              + "market = '%s/scenarios/demo.toml'\n".formatted(Outcome.ROOT);
      cluster.configure(toml).succeeded();
      cluster.startAll(NODE);
      cluster.awaitStatus("no strategy is deployed");
      cluster.run(DEPLOY + " --name first --home north").succeeded();
      cluster.run(DEPLOY + " --name second --home south").succeeded();
      cluster.awaitStatus("(1 from north, 1 from south), 2 with");
      cluster.run("open-market").succeeded();
      cluster.run("drain 1").refused("no worker can take");
      cluster.run("move first 2").refused("there is no worker 2");
      cluster.run("move third 1").refused("no strategy is named third");
      cluster
          .run(DEPLOY + " --name huge --home north --state-mb 1048576")
          .refused("1024.0 GB free");

      addSecondPair(cluster, toml);
      assertThat(cluster.run("rebalance --dry-run").succeeded()).contains("not made: 1.");
      assertThat(cluster.run("rebalance").succeeded()).contains("worker 1 -> 2", "Moves made: 1.");
      assertThat(cluster.run("rebalance").succeeded()).contains("No move would");

      assertThat(cluster.run("move first 2").succeeded())
          .isEqualTo(cluster.run("move first 2").succeeded());
      cluster.run("move second 2").succeeded();
      cluster.run(DEPLOY + " --name first --home north").succeeded();
      assertThat(cluster.run(DEPLOY + " --name third --home north").succeeded())
          .contains("on worker 1");

      // The first pair has never been restarted, and fetches from workers that it did not know.
      assertThat(cluster.run("drain 2").succeeded()).contains("first: worker 2 -> 1", "is empty");
      cluster.run("drain 2").succeeded();
      cluster.run("move first 2").refused("is retired");
      cluster.awaitStatus("(2 from north, 1 from south), 3 with");
      assertThat(cluster.run("placement").succeeded())
          .containsPattern("1 +3 +3\\d MB")
          .containsPattern("2 +0 +0 MB.*retired");
      cluster.stop("north.worker2");
      cluster.stop("south.worker2");
      assertThat(cluster.statusWithNoSlowPart().succeeded())
          .contains("retired  worker 2")
          .doesNotContain("ALERT", "cancelled unsent");
      assertThat(snapshots("north.worker2/0")).isEmpty();
      assertThat(snapshots("north.worker1/0")).isNotEmpty();
      addLaneAndMoveThere(cluster, toml);

      assertThat(cluster.run("drain 2 --undo").succeeded()).contains("may take strategies again");
      assertThat(cluster.run("status").out()).doesNotContain("retired").contains("NodeUnreachable");
    }
  }

  /** The new lane must take up the orders that were given before it existed. */
  private void addLaneAndMoveThere(LocalCluster cluster, String toml) throws Exception {
    Files.write(directory.resolve("model"), new byte[200_000]);
    cluster.run("attach first --data model=DIR/model").succeeded();
    cluster.run("move first --lane 1").refused("only while the market is closed");
    cluster.run("move first --lane 2").refused("there is no lane 2");
    cluster.run("close-market").succeeded();
    cluster.run("halt --all --reason earlier").succeeded();
    try (Operator outdated = new Operator(directory)) {
      addLane(cluster, toml);
      assertThatThrownBy(() -> outdated.halt("*", false, "ann", "", Duration.ofSeconds(5)))
          .hasMessageContaining("has not reached the newest lanes");
      assertThatThrownBy(
              () ->
                  outdated.commandAllLanes(new Entry.DrainWorker(2, true), Duration.ofSeconds(60)))
          .hasMessageContaining(Survey.LACKS_LANES);
      Survey partial = outdated.survey(Duration.ofSeconds(60));
      assertThat(partial.doubt(0)).contains(Survey.LACKS_LANES);
      assertThatThrownBy(() -> partial.requireLeaders(2)).hasMessage(Survey.LACKS_LANES);
    }
    moveToTheNewLane(cluster);
  }

  private static void addLane(LocalCluster cluster, String toml) throws Exception {
    cluster
        .configure(
            toml.replaceAll("(logs|workers) = \\[", "$0\"127.0.0.1\", ")
                .replace("\"1500ms\"", "\"1000ms\"\nlanes = 3"))
        .succeeded();
    for (String node :
        List.of("witness", "north.log", "north.worker1", "south.log", "south.worker1")) {
      cluster.stop(node);
      cluster.start(NODE, node);
    }
    cluster.start(NODE, "north.log2");
    cluster.start(NODE, "south.log2");
    cluster.await(DEPLOY + " --name fourth --home north", "in lane 2");
    assertThat(cluster.run("show fourth").out()).contains("earlier");
    cluster.awaitStatus("4 with a ready standby");
  }

  private void moveToTheNewLane(LocalCluster cluster) throws Exception {
    String positions = cluster.run("positions first").succeeded();
    String exposure = cluster.run("exposure").succeeded();
    moveAllButTheLastStep();
    cluster.await("strategies", "first~0");
    assertThat(cluster.run("positions first").succeeded()).isEqualTo(positions);
    assertThat(cluster.run("exposure").succeeded()).isEqualTo(exposure);
    cluster.run("move first --lane 2").succeeded();
    cluster.run("move first --lane 2").succeeded();
    assertThat(cluster.run("positions first").succeeded()).isEqualTo(positions);
    assertThat(cluster.run("show first").out()).contains("model").doesNotContain("saved-state");
    assertThat(cluster.run("strategies").out()).containsOnlyOnce("first");
    cluster.run("lift --all").succeeded();
    cluster.run("open-market").succeeded();
    cluster.await("export --strategy first", ",first,2,");
    assertThat(cluster.run("export --strategy first").out()).contains(",first,0,");
    assertThat(cluster.run("replay first --out DIR/replay").succeeded()).doesNotContain("has left");
    assertThat(cluster.run("replay first --lane 0 --out DIR/replay").succeeded())
        .contains("has left");
    ClusterCopy copy =
        new ClusterCopy(List.of(directory.resolve("data/north.worker1")), false, note -> {});
    assertThat(copy.retired()).isEmpty();
    Replica saved = copy.open("first");
    assertThat(saved.deployment().lane()).isEqualTo(2);
    saved.memory().free();
  }

  private void moveAllButTheLastStep() throws IOException {
    try (Operator operator = new Operator(directory)) {
      LaneMover real = new LaneMover(operator, Duration.ofMinutes(1));
      InvocationHandler cut =
          (self, method, arguments) -> {
            if (arguments != null
                && Stream.of(arguments).anyMatch(LaneChange.Vacate.class::isInstance)) {
              throw new IOException("cut off");
            }
            return method.invoke(real, arguments);
          };
      Object cluster =
          Proxy.newProxyInstance(
              getClass().getClassLoader(), new Class<?>[] {LaneMove.Cluster.class}, cut);
      assertThatThrownBy(new LaneMove((LaneMove.Cluster) cluster, 0, 0, 2, "ann")::run)
          .hasMessage("cut off");
    }
  }

  private static void addSecondPair(LocalCluster cluster, String toml) throws Exception {
    cluster
        .configure(
            toml.replace("workers = [\"127.0.0.1\"", "workers = [\"127.0.0.1\", \"127.0.0.1\""))
        .succeeded();
    cluster.start(NODE, "north.worker2");
    assertThat(cluster.run("move first 2").err()).contains("worker2 does not answer");
    cluster.start(NODE, "south.worker2");
    cluster.await("rebalance --dry-run", "worker 1 -> 2");
  }

  private List<Path> snapshots(String endpoint) throws IOException {
    try (Stream<Path> files = Files.list(ClusterFiles.read(directory).dataDirectory(endpoint))) {
      return files.filter(file -> file.toString().endsWith(".snapshot")).toList();
    }
  }
}
