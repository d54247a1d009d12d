package dev.twinlane.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Follows {@code docs/fleet.md} with real processes. */
@Timeout(300)
class ChangingTest {
  private static final String NODE = "node --print-command";
  private static final String COUNTER =
      """
      import dev.twinlane.api.*;
      public class Counter implements Strategy {
        Cell ticks;
        long lot;
        public void declare(Setup setup) {
          ticks = setup.cell("ticks");
          lot = setup.hasData("lots") ? setup.data("lots").byteAt(200_000) : setup.parameters().whole("lot", 1);
        }
        public void onUpgrade(Context context, OldState old) {
          if (ticks.get() != 20) throw new IllegalStateException("counted " + ticks.get());
        }
        public void onQuote(Context context, Tick quote) {
          if (ticks.add(1) == 21) { %s }
          if (context.openOrderCount() == 0) context.buy(quote.symbol(), 1, 1);
          if (ticks.get() > 21 && context.position(0) < lot && context.workingQuantity(0, Side.BUY) < 2) {
            context.marketOrder(Side.BUY, 0, 1).send();
          }
        }
      }
      """;

  @TempDir Path directory;
  private LocalCluster cluster;

  @BeforeEach
  void startCluster() throws Exception {
    cluster = new LocalCluster(directory);
    cluster.startOnDemoMarket();
  }

  @AfterEach
  void stopNodes() throws IOException {
    cluster.close();
  }

  private String jar(String name, String bug) throws IOException {
    return cluster.jar(name, "Counter", COUNTER.formatted(bug));
  }

  private String run(String line) {
    return cluster.run(line).succeeded();
  }

  @Test
  void bugsAreContainedAndFixedAndEveryChangeSurvivesTheLossOfASite() throws Exception {
    String deploy = "deploy --class Counter --home north --symbols 0 --operator kim --name ";
    String fixed = jar("fixed", "");
    run(deploy + "sound" + fixed);
    run(deploy + "thrower" + jar("thrower", "throw new IllegalStateException(\"oops\");"));
    run(deploy + "looper" + jar("looper", "while (lot > 0) {}"));
    run("open-market");
    cluster.await("show thrower", "threw java.lang.IllegalStateException: oops");
    cluster.await("show looper", "took too many steps");
    assertThat(run("show looper")).containsPattern("at .*Counter.onQuote\\(Counter.java:\\d+\\)");
    assertThat(run("set sound --param lot=5 --operator lee")).contains("has the new settings");
    assertThat(run("set sound --param lot=5")).contains("needs no change");
    cluster.await("show sound", " 5, cost");
    assertThat(run("show sound")).contains("change 1 by lee").doesNotContain("FAULTED");

    assertThat(run("pause thrower --cancel-orders")).contains("no open orders");
    assertThat(cluster.run("status").out()).contains("paused   thrower");
    cluster.run("upgrade thrower" + jar("clock", "System.nanoTime();")).refused("reads a clock");
    cluster.run("upgrade sound --jar DIR/looper.jar").refused("dry run onUpgrade threw");
    cluster.run("set sound --param lots=5 --dry-run").refused("has no parameter lots; it reads");
    run("subscribe sound --add 3,2");
    assertThat(run("show sound")).contains("S0,S3,S2");
    run("subscribe sound --drop 3,2");
    cluster.run("set sound --param lot=many").refused("must be a whole number");
    assertThat(run("upgrade looper --dry-run" + fixed)).contains("state kept [ticks]");
    assertThat(run("show looper")).contains("FAULTED");
    run("upgrade looper --param lot=3" + fixed);
    cluster.await("show looper", " 3, cost");
    run("snapshot north.worker1");

    byte[] lots = new byte[200_001];
    lots[200_000] = 9;
    Files.write(directory.resolve("lots.bin"), lots);
    run("attach sound --data lots=DIR/lots.bin");
    cluster.await("show sound", " 9, cost");
    run("subscribe looper --add 1,2 --drop 0");
    assertThat(run("set-positions looper 1=-200@12.5 --dry-run"))
        .contains("S1 -200, cost -2500.00");
    run("set-positions looper 1=-300@12.5");
    cluster.run("set-positions looper 2=5@10 --dry-run").refused("S1 -300");
    cluster.run("set-positions looper 2=5@10").refused("--clear-others");
    assertThat(run("set-positions looper 2=5@10 --clear-others --dry-run"))
        .contains("It zeroes", "now hold S1 -300.");
    run("set-positions looper 2=5@10 --only");
    assertThat(run("set-positions looper 2=0@0 --only"))
        .contains("S1 -300, cost")
        .doesNotContain("S2");
    Outcome noSplit = cluster.run("set-positions looper 1=600@6.25 --split");
    noSplit.refused("no split turns -300 shares");
    assertThat(noSplit.err()).doesNotContain("Exception");
    assertThat(run("set-positions looper 1=-600@6.25 --split")).contains("S1 -600, cost -3750.00");
    run("set-positions looper 1=-300@12.5 --split");
    assertThat(run("show looper")).contains("position value 20000000");
    cluster.run("set-positions looper 7=1@1").refused("never subscribed");

    cluster.powerOff("north.log");
    cluster.powerOff("north.worker1");
    cluster.awaitStatus("(0 from north, 2 from south), 0 with a ready standby; 1 PAUSED");
    String later = "upgrade thrower --param lot=4" + jar("later", "context.cancelTimer(0);");
    assertThat(cluster.run(later).err()).contains("--one-site");
    run(later + " --one-site");
    run("resume thrower");
    cluster.await("show thrower", " 4, cost");
    String changed =
        run("export --strategy sound")
            .lines()
            .filter(row -> row.matches(".*,1,\\w{64},1,.*"))
            .findFirst()
            .orElseThrow();
    assertThat(run("explain " + changed.substring(0, 20)))
        .containsPattern("lot=5 +set in change 1 by lee")
        .contains("deployed by kim", "filled", "One site was not heard: north.log");

    cluster.start(NODE, "north.log");
    cluster.start(NODE, "north.worker1");
    cluster.awaitStatus("READY: 3 of 3 known strategies trading (3 from north, 0 from south), 3");
    cluster.run("retire looper").refused("holds 3 S0, -300 S1");
    assertThat(run("retire looper --keep-positions"))
        .contains("no open orders", " 3, cost", "-300, cost -3750.00");
    cluster.run("set looper --param lot=1").refused("it is retired");
    assertThat(cluster.statusWithNoSlowPart().succeeded())
        .contains("retired  looper")
        .doesNotContainPattern("ALERT +(?! |IntentsCancelledUnsent)");
    assertThat(cluster.output("south.log")).content().doesNotContain("replicas differed");
  }
}
