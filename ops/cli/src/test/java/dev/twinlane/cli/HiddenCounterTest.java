package dev.twinlane.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.admin.client.Operator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A strategy that keeps state where no snapshot sees it is halted, and can be mended. */
@Timeout(300)
class HiddenCounterTest {
  /** The check admits it. A replica that starts from a snapshot counts from 0 again. */
  private static final String CODE =
      """
      import dev.twinlane.api.*;
      public class Hidden implements Strategy {
        final long[][] all = {{0}, {0}};
        Cell seen;
        public void declare(Setup setup) { seen = setup.cell("seen"); }
        public void onQuote(Context context, Tick quote) {
          long[][] copy = all.clone();
          copy[0] = copy[0].clone();
          seen.set(++copy[all.length - 1][0]);
          if (seen.get() > 5 && context.position(0) + context.openOrderCount() == 0) { context.marketOrder(Side.BUY, 0, 7).send(); }
        }
        public static class Mended implements Strategy {
          public void declare(Setup setup) { setup.cell("seen"); }
          public void onQuote(Context context, Tick quote) {
            if (context.position(0) == 7 && context.openOrderCount() == 0) { context.marketOrder(Side.BUY, 0, 3).send(); }
          }
        }
      }
      """;

  private static final List<String> WORKERS = List.of("north.worker1", "south.worker1");

  private static final String RESTORE =
      "restore --dry-run --from DIR/data/north.worker1 --from DIR/archive/north.log"
          + " --positions DIR/positions.csv --open-orders DIR/open.csv";

  @TempDir Path directory;

  @Test
  void itIsHaltedAtOnceAndTradesAgainOnceAReplicaIsAdopted() throws Exception {
    try (LocalCluster cluster = new LocalCluster(directory)) {
      cluster.startOnDemoMarket();
      String jar = cluster.jar("hidden", "Hidden", CODE);
      cluster.run("deploy --name one --class Hidden --home north --symbols 0" + jar).succeeded();
      cluster.run("open-market").succeeded();
      cluster.await("show one", "by twinlane: it changes what its field all holds");
      cluster.run("adopt one north").refused("is not suspended");
      cluster.run("lift one").succeeded();
      cluster.await("positions", " 7 ");
      for (String site : List.of("north", "south")) {
        cluster.run("snapshot " + site).succeeded();
        awaitAgreedCheckpoints(4);
      }

      WORKERS.forEach(cluster::stop);
      assertThat(cluster.run("strategies --json").out())
          .contains("\"openOrders\" : null", "no replica in reach has caught up with one");
      for (String worker : WORKERS) {
        cluster.start("node --print-command", worker);
      }
      cluster.await("positions", " 7 ");
      Outcome upgrade = cluster.run("upgrade one --class Hidden$Mended" + jar);
      assertThat(upgrade.out()).contains("one runs the new code");
      cluster.await("status", "not deterministic");
      assertThat(cluster.run("show one").out()).doesNotContain("by twinlane");

      Files.writeString(directory.resolve("positions.csv"), "strategy,symbol,quantity,price\n");
      Files.writeString(directory.resolve("open.csv"), "strategy,order_id\n");
      cluster.await(RESTORE, "seemed not deterministic, and is paused");

      cluster.run("adopt one north").succeeded();
      cluster.await("strategies one", "halted");
      cluster.await(RESTORE, "adopted the replica");
      awaitAgreedCheckpoints(4);
      cluster.run("lift one").succeeded();
      cluster.run("resume one").succeeded();
      cluster.await("positions", " 10 ");
      WORKERS.forEach(cluster::stop);
      for (String worker : WORKERS) {
        cluster.start("node --print-command", worker);
      }
      awaitAgreedCheckpoints(2);
      cluster.await("strategies one", " trading ");
      assertThat(cluster.run(RESTORE).succeeded()).doesNotContain("not deterministic");
    }
  }

  @Test
  void itIsHaltedAgainWhenARollbackBringsItsCodeBack() throws Exception {
    try (LocalCluster cluster = new LocalCluster(directory)) {
      cluster.startOnDemoMarket();
      String jar = cluster.jar("hidden", "Hidden", CODE);
      cluster.run("deploy --name one --class Hidden --home north --symbols 0" + jar).succeeded();
      cluster.run("open-market").succeeded();
      cluster.await("show one", "by twinlane");
      cluster.run("upgrade one --class Hidden$Mended" + jar).succeeded();
      cluster.run("lift one").succeeded();

      cluster.run("rollback one").succeeded();

      cluster.await("show one", "by twinlane");
    }
  }

  /** The hashes of later checkpoints make a snapshot trusted. */
  private void awaitAgreedCheckpoints(int count) throws IOException, InterruptedException {
    Set<Long> agreed = new HashSet<>();
    try (Operator operator = new Operator(directory)) {
      while (agreed.size() <= count) {
        operator.surveyWhenLed(Duration.ofSeconds(60)).lanes().values().stream()
            .flatMap(lane -> lane.strategies().stream())
            .map(status -> status.twins().agreedPosition())
            .min(Long::compare)
            .ifPresent(agreed::add);
        Thread.sleep(100);
      }
    }
  }
}
