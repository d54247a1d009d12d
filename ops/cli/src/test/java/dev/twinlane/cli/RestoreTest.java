package dev.twinlane.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.admin.client.Operator;
import dev.twinlane.admin.client.StrategyClient;
import dev.twinlane.wire.OrderIds;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster is lost, and a new one goes on from a copy of some of its directories. */
class RestoreTest {
  /** It trades on only if its state, its timer, its data set and the venue's position all came. */
  private static final String KEEPER =
      """
      import dev.twinlane.api.*;

      public class Keeper implements Strategy {
        private Cell secret, restored;
        private long lot;

        public void declare(Setup setup) {
          secret = setup.cell("secret");
          restored = setup.cell("restored");
          lot = setup.data("lots").byteAt(1);
        }
        public void onQuote(Context context, Tick quote) {
          if (secret.get() == 0 && quote.symbol() == 0) {
            secret.set(42);
            context.buy(0, 1, 1);
            context.setTimer(0, context.timeNs());
          }
        }
        public void onRestore(Context context) {
          restored.set(secret.get() == 42 && context.openOrderCount() == 0 ? 1 : 0);
        }
        public void onReconfigure(Context context) {
          restored.set(0);
        }
        public void onTimer(Context context, int timer) {
          context.setTimer(0, context.timeNs() + 50_000_000);
          if (restored.get() == 1 && context.position(1) == -300 && context.openOrderCount() == 0) {
            context.marketOrder(Side.BUY, 1, lot).send();
          }
        }
      }
      """;

  /** With a size of 0, each of its orders is a breach. */
  private static final String WILD =
      """
      import dev.twinlane.api.*;

      public class Wild implements Strategy {
        public void onTick(Context context, Tick tick) {
          if (context.openOrderCount() == 0 && context.position(0) == 0) {
            long size = context.parameters().whole("size", -1);
            for (int i = 0; i < 5 && size == 0; i++) {
              context.buy(0, size, 1);
            }
          }
        }
      }
      """;

  /** Its cell lies behind an array whose length depends on the tick size. */
  private static final String LADDER =
      """
      import dev.twinlane.api.*;

      public class Ladder implements Strategy {
        private Cell secret;

        public void declare(Setup setup) {
          setup.array("steps", 10_000 / setup.tickSize(0));
          secret = setup.cell("secret");
          setup.parameters().text("padding", "");
        }
        public void onStart(Context context) {
          secret.set(4242);
        }
      }
      """;

  @TempDir Path old;
  @TempDir Path fresh;

  @Test
  void strategyGoesOnWithItsStateAndTheVenuesPositions() throws Exception {
    try (LocalCluster cluster = start(old)) {
      Files.write(old.resolve("lots"), new byte[] {0, 7});
      String jar = cluster.jar("keeper", "Keeper", KEEPER);
      String terms = " --home south --symbols 3,1,2 --state-mb 2 --data lots=DIR/lots";
      cluster.run("deploy --class Keeper --name keeper" + terms + jar).succeeded();
      cluster.run("subscribe keeper --drop 2").succeeded();
      cluster.run("set-group firm --strategies * --max-position 1=400").succeeded();
      cluster.run("open-market").succeeded();
      cluster.await("orders", "keeper");
      awaitSnapshotWithTheOrder(cluster, "north");
      awaitSnapshotWithTheOrder(cluster, "south");
      cluster.await(restore("north") + " --dry-run", "Group firm comes back");
    }

    try (LocalCluster cluster = start(fresh)) {
      String restore = restore("north");
      venueSays("keeper,1,-300,12.5\n", "keeper,A17\n");
      assertRefused(cluster.run(restore), "open.csv:2: order A17 of keeper is still open");
      venueSays("keeper,1,-300,12.5\nkeeper,0,5,1\n", "");
      assertRefused(cluster.run(restore), "positions.csv:3: the copy of keeper never subscribed");
      venueSays("keeper,1,many,12.5\n", "");
      assertRefused(cluster.run(restore), "positions.csv:2: the quantity must be a whole number");
      venueSays("keeper,1,-300,12.5\n", "");
      damage("data/north.worker1", ".snapshot", 1 << 20);
      assertRefused(cluster.run(restore), "every snapshot of strategy 0 in the copy is damaged");
      damage("data/north.worker1", ".snapshot", 3);
      Outcome headless = cluster.run(restore);
      assertRefused(headless, "every snapshot of strategy 0 in the copy is damaged");
      assertThat(headless.out()).contains("has a damaged header");
      assertThat(cluster.run("status").out()).contains("no strategy is deployed");

      damage("archive/north.log", "data-", 0);
      assertThat(Outcome.of("log verify DIR/archive/north.log", old).out())
          .containsPattern("DAMAGED .*data-.* does not match its name");
      restore += " --from %1$s/data/south.worker1 --from %1$s/archive/south.log".formatted(old);
      assertThat(cluster.run(restore).succeeded()).contains("the copy holds 0, the venue -300");
      assertThat(cluster.run(restore).succeeded())
          .contains("To restore: 0.", "Groups are left as they are")
          .doesNotContain("Group firm comes back");
      assertThat(cluster.run("show keeper").succeeded())
          .contains("restored from a backup", "-300", "lots")
          .doesNotContain("twinlane-saved-state");
      cluster.run("open-market").succeeded();
      cluster.run("lift --all").succeeded();
      cluster.await("positions", "-293");
      assertThat(cluster.run("groups").succeeded()).containsPattern("firm +1 +S1 short +\\d+ +400");
    }

    String verify = "log verify DIR/data/south.log DIR/archive/south.log";
    assertThat(Outcome.of(verify, old).out()).doesNotContain("MISSING", "DAMAGED");
    for (String kind : List.of("data", "archive")) {
      Files.move(old.resolve(kind + "/south.log/lane1"), old.resolve("lost-" + kind));
    }
    assertThat(Outcome.of(verify, old).out()).containsPattern("MISSING .*lane1: it is gone");
  }

  @Test
  void restraintsComeBackAndTheOldClusterIsRefused() throws Exception {
    String restore = restore("north");
    venueSays("", "");
    try (LocalCluster cluster = start(old)) {
      String jar = cluster.jar("wild", "Wild", WILD);
      for (String terms :
          List.of(
              "free", "halted", "latched", "late", "paused", "reducing", "wild --param size=0")) {
        cluster
            .run(
                "deploy --class Wild --home north --symbols 0 --runaway-denials 1"
                    + jar
                    + " --name "
                    + terms)
            .succeeded();
      }
      cluster.run("pause paused").succeeded();
      cluster.run("halt halted --reason bad-model").succeeded();
      cluster.run("reduce-only reducing").succeeded();
      cluster.run("open-market").succeeded();
      cluster.await("strategies wild", "runaway");
      cluster.run("snapshot north").succeeded();
      for (String line :
          List.of("resume.\nreducing: ", "stays so.\nwild: ", "resume.\nTo restore")) {
        cluster.await(restore + " --dry-run", line);
      }
      cluster.await(restore + " --dry-run", "free: ");
      cluster.run("pause late").succeeded();
      cluster.run("halt late --reason after-the-snapshot").succeeded();
      cluster.await(restore + " --dry-run", "after-the-snapshot");
      assertRefused(cluster.run(restore), "the copy is of this very cluster");
      List.of("south.log", "witness").forEach(cluster::stop);
      assertThat(cluster.run("halt latched --reason no-majority").out())
          .contains("does not hold the halt yet");
    }

    try (LocalCluster cluster = start(fresh)) {
      String lastStep = cluster.run(restore).succeeded().strip().replaceAll("(?s).*twinlane ", "");
      cluster.run("open-market").succeeded();
      cluster.run(lastStep).succeeded();
      cluster.await("strategies free", " trading ");
      assertThat(cluster.run("show halted").out())
          .contains("HALTED", "bad-model")
          .doesNotContain("restored from");
      assertThat(cluster.run("show latched").out()).contains("no-majority");
      assertThat(cluster.run("show late").out()).contains("halted, paused", "after-the-snapshot");
      cluster.await("strategies reducing", "reduce-only");
      assertThat(cluster.run("strategies paused").out()).containsPattern("paused +paused");
      assertThat(cluster.run("strategies wild").out()).containsPattern("wild +paused");
    }
  }

  @Test
  void aClusterThatLostAllItsDisksRepeatsNoOrderId() throws Exception {
    String deploy =
        "deploy --class dev.twinlane.examples.Momentum --symbols 0,1 --max-age-ms 1400"
            + " --param orders_per_second=0:50 --name trend --home north --jar "
            + LocalCluster.JAR;
    String before;
    try (LocalCluster cluster = start(old)) {
      before = firstOrderId(cluster, deploy);
    }

    String after;
    try (LocalCluster cluster = new LocalCluster(old)) {
      startOnEmptyDisks(cluster, old);
      after = firstOrderId(cluster, deploy);

      // Lane, number and positions all come again, so only the series can part two IDs.
      String lost = OrderIds.prefix(OrderIds.parse(before).series());
      assertThat(after).doesNotStartWith(lost);
      assertThat(cluster.run("explain " + after).succeeded()).contains("trend");
      assertThat(cluster.run("explain " + lost + after.substring(lost.length())).err())
          .contains("a log that is lost");
    }
    assertThat(Outcome.of("log dump DIR/data --lane 0 --type report", old).out()).contains(after);
  }

  @Test
  void eachRestoreOfOneCopyStartsOtherOrderIds() throws Exception {
    List<Integer> series = new ArrayList<>();
    try (LocalCluster cluster = start(old)) {
      deployLadders(cluster, 1, "none");
      series.add(laddersSeries(old));
    }
    try (LocalCluster cluster = start(fresh)) {
      cluster.run(restore("north")).succeeded();
      series.add(laddersSeries(fresh));
    }
    try (LocalCluster cluster = new LocalCluster(fresh)) {
      startOnEmptyDisks(cluster, fresh);
      cluster.run(restore("north")).succeeded();
      series.add(laddersSeries(fresh));
    }

    // An earlier release's strategies have 0, so theirs do not come again either.
    assertThat(series).doesNotHaveDuplicates().doesNotContain(0);
  }

  private static int laddersSeries(Path directory) throws IOException {
    Duration patience = Duration.ofSeconds(60);
    try (Operator operator = new Operator(directory)) {
      return StrategyClient.named(operator, operator.surveyWhenLed(patience), "ladder0", patience)
          .describeLatest()
          .deployment()
          .series();
    }
  }

  private static void startOnEmptyDisks(LocalCluster cluster, Path directory) throws Exception {
    IoUtil.delete(directory.resolve("data").toFile(), false);
    IoUtil.delete(directory.resolve("archive").toFile(), false);
    cluster.startAll("node --print-command");
    cluster.awaitStatus("no strategy is deployed");
  }

  private static String firstOrderId(LocalCluster cluster, String deploy) throws Exception {
    cluster.run(deploy).succeeded();
    cluster.run(deploy).succeeded();
    cluster.run("open-market").succeeded();
    cluster.await("export --partial", ",accepted,");
    return cluster.run("export --partial").out().lines().toList().get(1).split(",", -1)[0];
  }

  @Test
  void uncheckedSnapshotIsTakenOnlyIfAskedForOrIfThereIsNoOther() throws Exception {
    String check = restore("north") + " --dry-run";
    try (LocalCluster cluster = start(old)) {
      deployLadders(cluster, 1, "none");
      for (int i = 0;
          i < 600 && cluster.run(check).succeeded().contains("no twin has checked");
          i++) {
        Thread.sleep(50);
      }
      cluster.stop("south.worker1");
      cluster.run("set-positions ladder0 S0=70@12.5").succeeded();
      cluster
          .run(
              "deploy --class Ladder --home north --symbols S0 --state-mb 1 --name lone"
                  + cluster.jar("ladder", "Ladder", LADDER))
          .succeeded();
      cluster.run("snapshot north").succeeded();
      cluster.await(check, "lone: ");

      cluster.await(check + " --unchecked", "the copy holds 70");
      assertThat(cluster.run(check).succeeded())
          .contains("--unchecked takes the later one")
          .containsPattern("Taken: .*, which no twin has checked")
          .doesNotContain("the copy holds 70");
    }
  }

  @Test
  void aRetiredStrategyKeepsItsPositions() throws Exception {
    String restore = restore("north");
    venueSays("gone,S0,70,12.5\n", "");
    try (LocalCluster cluster = start(old)) {
      String deploy =
          "deploy --class Wild --home north --symbols 0" + cluster.jar("wild", "Wild", WILD);
      cluster.run(deploy + " --name stays").succeeded();
      cluster.run(deploy + " --name gone").succeeded();
      cluster.run("set-positions gone S0=70@12.5").succeeded();
      cluster.run("retire gone --keep-positions").succeeded();
      cluster.run("snapshot north").succeeded();
      cluster.await(restore + " --dry-run", "gone: retired");

      venueSays("", "");
      assertThat(cluster.run(restore + " --dry-run").succeeded())
          .contains("gone: retired, and left out", "S0: the copy holds 70, the venue 0");
      venueSays("gone,S0,70,12.5\n", "");
    }

    try (LocalCluster cluster = start(fresh)) {
      cluster.run(restore).succeeded();
      cluster.run(restore).succeeded();
      assertThat(cluster.run("positions").out()).containsPattern("gone +S0 +70 ");
      assertThat(cluster.run("strategies gone").out()).containsPattern("gone +retired");

      assertThat(cluster.run("exposure").exitCode()).isOne();
      cluster.run("set-positions gone S0=0@12.5").succeeded();
      assertThat(cluster.run("exposure").succeeded()).doesNotContain("70");
      assertThat(cluster.run("strategies gone").out()).containsPattern("gone +retired");
      assertRefused(cluster.run("subscribe gone --add 1"), "it is retired");
    }
  }

  @Test
  void stateKeepsItsLayoutThoughTheTickSizeHasChanged() throws Exception {
    try (LocalCluster cluster = startWithTickSize(old, "0.05")) {
      deployLadders(cluster, 1, "none");
    }

    try (LocalCluster cluster = startWithTickSize(fresh, "0.01")) {
      cluster.run(restore("north")).succeeded();
      assertThat(cluster.run("inspect ladder0 state").succeeded()).containsPattern("secret +4242");
      cluster.run("set ladder0 --max-notional 900000").succeeded();
      assertThat(cluster.run("inspect ladder0 state").succeeded()).containsPattern("secret +4242");
    }
  }

  @Test
  void aFleetThatNoSingleRequestHoldsIsRestored() throws Exception {
    try (LocalCluster cluster = start(old)) {
      deployLadders(cluster, 20, "x".repeat(450_000));
    }

    try (LocalCluster cluster = start(fresh)) {
      assertThat(cluster.run(restore("north")).succeeded()).contains("To restore: 20.");
      assertThat(cluster.run("inspect ladder19 state").succeeded()).containsPattern("secret +4242");
    }
  }

  /** Returns once North has a snapshot of each. */
  private void deployLadders(LocalCluster cluster, int count, String padding) throws Exception {
    String deploy =
        "deploy --class Ladder --home north --symbols S0 --state-mb 1 --param padding="
            + padding
            + cluster.jar("ladder", "Ladder", LADDER);
    for (int i = 0; i < count; i++) {
      cluster.run(deploy + " --name ladder" + i).succeeded();
    }
    venueSays("", "");
    cluster.run("snapshot north").succeeded();
    cluster.await(restore("north") + " --dry-run", "left as they are: " + count + ".");
  }

  private static LocalCluster startWithTickSize(Path directory, String size) throws Exception {
    Path market =
        Files.writeString(
            directory.resolve("market.toml"),
            """
            duration = "600s"
            strategies = [{ kind = "twap", symbols = 1 }]
            [market]
            symbols = 4
            rates = [{ from = "0s", ticks_per_second = 500, orders_per_second = 20 }]
            listings = [{ name = "S0", tick_size = %s }]
            """
                .formatted(size));
    LocalCluster cluster = new LocalCluster(directory);
    cluster.configure(LocalCluster.toml(directory) + "market = '" + market + "'").succeeded();
    cluster.startAll("node --print-command");
    cluster.awaitStatus("no strategy is deployed");
    return cluster;
  }

  private static LocalCluster start(Path directory) throws Exception {
    LocalCluster cluster = new LocalCluster(directory);
    cluster.startOnDemoMarket();
    return cluster;
  }

  /** Returns the command that restores a site's worker with what {@link #venueSays}. */
  private String restore(String site) {
    return "restore --from %1$s/data/%2$s.worker1 --from %1$s/archive/north.log"
            .formatted(old, site)
        + " --positions %1$s/positions.csv --open-orders %1$s/open.csv".formatted(fresh);
  }

  private void awaitSnapshotWithTheOrder(LocalCluster cluster, String site) throws Exception {
    venueSays("", "");
    cluster.run("snapshot " + site).succeeded();
    cluster.await(restore(site) + " --dry-run", "when 1 orders were open");
  }

  private void damage(String directory, String inName, long position) throws IOException {
    try (Stream<Path> files = Files.walk(old.resolve(directory))) {
      for (Path file : files.filter(each -> each.toFile().getName().contains(inName)).toList()) {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
          channel.write(ByteBuffer.wrap(new byte[] {1}), position);
        }
      }
    }
  }

  private void venueSays(String positions, String orders) throws IOException {
    Files.writeString(
        fresh.resolve("positions.csv"), "strategy,symbol,quantity,price\n" + positions);
    Files.writeString(fresh.resolve("open.csv"), "strategy,order_id\n" + orders);
  }

  private static void assertRefused(Outcome outcome, String reason) {
    assertThat(outcome.exitCode()).isEqualTo(2);
    assertThat(outcome.err()).contains(reason);
  }
}
