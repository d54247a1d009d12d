package dev.twinlane.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.admin.client.Operator;
import dev.twinlane.node.admin.LaneChangeMessage;
import dev.twinlane.wire.LaneChange;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Commands and listings give the same whether or not a strategy has changed lanes. */
@Timeout(300)
class LaneChangeTest {
  private static final String NODE = "node --print-command";
  private static final String RESTING = "order mover buy 1 S0 --limit 0.01 --key first";
  private static final String ADJUSTMENT = "adjust mover FIRST=+2 --reason why --key second";
  private static final String BUYER =
      """
      import dev.twinlane.api.*;
      public class Buyer implements Strategy {
        public void onSignal(Context context, Signal signal) {
          if (context.lastPrice(0) > 0) context.order(Side.BUY, 0, 1, context.lastPrice(0) / 200 * 100).immediateOrCancel().send();
        }
      }
      """;

  @TempDir Path directory;

  @Test
  void aNameMeansOneStrategy() throws Exception {
    try (LocalCluster cluster = new LocalCluster(directory)) {
      cluster
          .configure(
              LocalCluster.toml(directory)
                  + "market = '%s/scenarios/demo.toml'\n".formatted(Outcome.ROOT))
          .succeeded();
      cluster.startAll(NODE);
      cluster.awaitStatus("no strategy is deployed");
      String jar = cluster.jar("buyer", "Buyer", BUYER);
      cluster
          .run(
              "deploy --class Buyer --home north --name mover --symbols S0 --max-age-ms 20000"
                  + jar)
          .succeeded();
      cluster.run("open-market").succeeded();
      cluster.await("order mover buy 1 S0 --market", "is filled");
      String rested = cluster.run(RESTING).succeeded().split(" ", -1)[1];
      cluster.run("cancel " + rested).succeeded();

      loseAnIntent(cluster);
      cluster.run("close-market").succeeded();
      tradesAfterHours(cluster);
      signalDuringAMove(cluster);
      assertThat(cluster.run("cancelled mover --unacknowledged").out()).contains(" 1 of 1 ");
      cluster.run("acknowledge mover").succeeded();
      assertThat(cluster.run("strategies").out()).doesNotContain("mover~0");

      cluster.run("open-market").succeeded();
      cluster.await("order mover buy 1 S0 --market", "is filled");
      cluster.run("signal mover go=1").succeeded();
      List<String> rows =
          cluster
              .await("export --strategy mover --day 2", ",signal,")
              .lines()
              .filter(row -> row.contains(",mover,1,"))
              .toList();
      String from = rows.get(0).split(",", -1)[3];
      assertThat(cluster.run("replay mover --out DIR/replay --to " + from).succeeded())
          .doesNotContain("has left");
      assertThat(directory.resolve("replay/orders.csv")).content().contains(from + ",0,");

      splitsAndRenames(cluster);
      cluster.run(ADJUSTMENT).succeeded();
      aDeskFinishesAMove(cluster);
      assertThat(cluster.run(ADJUSTMENT).succeeded()).contains("from 8 to 10", "key was known");
      assertThat(cluster.run(RESTING.replace("S0", "FIRST")).out())
          .contains("Order " + rested + " of mover is cancelled", "key was known");
      retiresAwayFromHome(cluster);
    }
  }

  private void splitsAndRenames(LocalCluster cluster) throws Exception {
    cluster.run("close-market").succeeded();
    cluster.await("symbol split S0 4:1", "is split");
    for (String rename : List.of("S0 ACME", "ACME FIRST", "S1 ACME", "ACME SECOND")) {
      cluster.run("symbol rename " + rename).succeeded();
    }
    assertThat(cluster.run("symbols ACME").succeeded()).contains("SECOND").doesNotContain("FIRST");

    cluster.start(NODE, "north.desk");
    try (StreamReaders readers = new StreamReaders(directory)) {
      readers.assertPositions(Map.of("mover", Map.of("FIRST", 8)));
      cluster.run("adjust mover FIRST=+5 --reason phone").succeeded();
      readers.assertPositions(Map.of("mover", Map.of("FIRST", 13)));
      cluster.run("set-positions mover FIRST=8@10").succeeded();
      readers.assertPositions(Map.of("mover", Map.of("FIRST", 8)));
    }
  }

  private void aDeskFinishesAMove(LocalCluster cluster) throws Exception {
    Duration timeout = Duration.ofSeconds(60);
    cluster.run("set-group firm --strategies * --max-gross 900000000").succeeded();
    Files.writeString(directory.resolve("fleet.toml"), cluster.run("fleet").succeeded());
    cluster.stop("north.desk");
    try (Operator operator = new Operator(directory)) {
      operator.command(1, List.of(new LaneChange.Leave(1, 0, "ann")), timeout);
      long leaveAt =
          operator
              .askProvenLeader(
                  1, new LaneChangeMessage.GetPassage(1), LaneChangeMessage.Passage.class, timeout)
              .crossing()
              .leaveAt();
      operator.command(1, List.of(new LaneChange.Left(1, leaveAt, 2, "ann")), timeout);
    }
    var set = start(cluster, "set mover --max-quantity 5 --timeout 10");
    var adjust = start(cluster, "adjust mover FIRST=+1 --reason why --timeout 10");
    var repeat = start(cluster, ADJUSTMENT + " --timeout 10");
    var apply = start(cluster, "apply DIR/fleet.toml --prune --yes --timeout 10");
    cluster.run("pause move?").refused("lane");
    assertThat(cluster.run("flatten firm --yes").out()).contains("mover~1 is NOT KNOWN TO BE FLAT");
    set.get().refused("between lanes");
    adjust.get().refused("between lanes");
    apply.get().refused("mover is between lanes");
    assertThat(repeat.get().err()).contains("may have been done");
    assertThat(repeat.get().exitCode()).isOne();

    cluster.start(NODE, "north.desk");
    var signal = start(cluster, "signal mover go=1 --timeout 120");
    var change = start(cluster, "set mover --max-quantity 900 --timeout 120");
    assertThat(signal.get().succeeded()).contains("mover heard signal");
    assertThat(change.get().succeeded()).contains("mover has the new settings");
    assertThat(
            Files.readString(cluster.output("north.log"))
                + Files.readString(cluster.output("south.log")))
        .contains("change 1 (REVISE) by north.desk");
  }

  private static CompletableFuture<Outcome> start(LocalCluster cluster, String line) {
    return CompletableFuture.supplyAsync(() -> cluster.run(line), work -> new Thread(work).start());
  }

  private static void retiresAwayFromHome(LocalCluster cluster) throws Exception {
    cluster.run("handover north").succeeded();
    cluster.awaitStatus("north.worker1 is handed over");
    cluster.run("retire mover --keep-positions").succeeded();
    assertThat(cluster.run("status").out()).doesNotContain("north.worker1 is handed over");
  }

  /** No worker runs when the signal is logged, and a halt follows it. */
  private static void loseAnIntent(LocalCluster cluster) throws Exception {
    cluster.stop("north.worker1");
    cluster.stop("south.worker1");
    assertThat(cluster.run("signal mover go=1 --timeout 3").err()).contains("which the log holds");
    cluster.run("halt mover").succeeded();
    cluster.start(NODE, "north.worker1");
    cluster.start(NODE, "south.worker1");
    cluster.await("cancelled mover --unacknowledged", " 1 of 1 ");
    cluster.run("lift mover").succeeded();
    cluster.awaitStatus("1 with a ready standby");
  }

  private static void tradesAfterHours(LocalCluster cluster) throws Exception {
    cluster.await("strategies", " closed ");
    cluster.run("signal mover go=1").succeeded();
    cluster.await("strategies", "sends orders while the market is closed");
  }

  private void signalDuringAMove(LocalCluster cluster) throws Exception {
    try (Operator operator = new Operator(directory)) {
      operator.command(0, List.of(new LaneChange.Leave(0, 1, "ann")), Duration.ofSeconds(60));
    }
    var signal = start(cluster, "signal mover go=1 --timeout 120");
    cluster.run("move mover --lane 1").succeeded();

    assertThat(signal.get().succeeded()).contains("heard signal 3");
  }
}
