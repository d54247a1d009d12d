package dev.twinlane.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A desk finds a pair that is left with one leg, and closes it under reduce-only. */
@Timeout(300)
class IncidentTest {
  private static final String PAIR =
      """
      import dev.twinlane.api.*;
      public class Pair implements Strategy {
        Cell sent;
        boolean closes;
        Gauge held;
        public void declare(Setup setup) {
          sent = setup.cell("sent");
          held = setup.gauge("held");
          closes = setup.parameters().flag("close", false);
        }
        public void onFill(Context context, OrderEvent fill) {
          held.set(context.position(0));
          context.log("filled {}, holds {}", fill.quantity(), context.position(0));
        }
        public void onQuote(Context context, Tick quote) {
          if (context.openOrderCount() > 0 || quote.symbol() != 0) return;
          if (sent.get() == 0) {
            Ticket pair = context.marketOrder(Side.BUY, 0, 7).linkedWith(Side.BUY, 1, 9, 1);
            sent.set(pair.immediateOrCancel().send().isSaved() ? 1 : 0);
          } else if (closes) {
            context.marketOrder(Side.SELL, 0, 1).send();
          }
        }
      }
      """;

  @TempDir Path directory;

  @Test
  void anUnhedgedPairIsFoundAndClosedAndNothingMoreIsSold() throws Exception {
    try (LocalCluster cluster = new LocalCluster(directory)) {
      cluster.startOnDemoMarket();
      String deploy = "deploy --class Pair --symbols 1,0" + cluster.jar("pair", "Pair", PAIR);
      cluster.run(deploy + " --home north --name one").succeeded();
      cluster.run(deploy + " --home south --name two").succeeded();
      cluster.run("open-market").succeeded();
      cluster.await("show one", "S1 7, cost");
      cluster.await("show two", "S1 7, cost");

      assertThat(cluster.run("exposure").succeeded()).containsPattern("S1 +14 +14 +0 .* 2\n");
      assertThat(cluster.run("unhedged one").succeeded())
          .containsPattern("S1 +buy +7 +7 +0 +0 ")
          .containsPattern("S0 +buy +9 +0 +0 +9 ");

      assertThat(cluster.run("inspect one log").succeeded()).contains("holds 7");
      assertThat(cluster.run("inspect one gauges").succeeded()).containsPattern("held +7.0");
      assertThat(cluster.run("inspect one state").succeeded()).containsPattern("sent +1");
      cluster.run("inspect one state --name snet").refused("no state named snet");

      cluster.run("reduce-only nobody").refused("no strategy is named nobody");
      cluster.run("reduce-only --all").succeeded();
      cluster.run(deploy + " --home north --name late").succeeded();
      cluster.run("set one --param close=true").succeeded();
      cluster.await("show late", "REDUCE_ONLY");
      cluster.await("show one", "REDUCE_ONLY");
      cluster.awaitStatus("3 REDUCE-ONLY");
      assertThat(cluster.run("exposure").succeeded()).containsPattern("S1 +7 +7 +0 .* 1\n");
      assertThat(cluster.run("unhedged").succeeded()).contains("two ").doesNotContain("one ");

      cluster.run("reduce-only late --undo").succeeded();
      cluster.await("show late", "S1 7, cost");
      cluster.awaitStatus("2 REDUCE-ONLY");
    }
  }
}
