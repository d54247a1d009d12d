package dev.twinlane.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a snapshot alone does not settle: which symbol is which, and what has happened since. */
class RestoredIdentityTest {
  private static final String TOUCHY =
      """
      import dev.twinlane.api.*;
      public class Touchy implements Strategy {
        public void onSignal(Context context, Signal signal) { context.position(9); }
        public void onSplit(Context context, int symbol, long now, long old) { context.log("split", now); }
      }
      """;

  @TempDir Path old;
  @TempDir Path fresh;

  @Test
  void symbolsKeepTheirPositionsSplitsAndRestrictionsWhateverWasListedFirst() throws Exception {
    String restore = restore("spread,ESH7,300,100\nspread,ESM7,-200,101\nspread,S0,200,43\n");
    try (LocalCluster cluster = start(old)) {
      List.of("ESH7", "ESM7", "NEWCO")
          .forEach(ticker -> cluster.run("symbol add " + ticker).succeeded());
      deploy(cluster, "spread", "ESH7,ESM7,S0");
      cluster.run("set-positions spread S0=100@86").succeeded();
      cluster
          .run("set-group firm --strategies * --max-position ESH7=400 --max-position S0=700")
          .succeeded();
      cluster.run("restrict firm NEWCO").succeeded();
      cluster.run("symbol split S0 2:1").succeeded();
      cluster.run("adjust spread ESH7=+7 --price 1 --reason mark").succeeded();
      cluster.run("snapshot north").succeeded();
      cluster.await(restore + " --dry-run", "the copy holds 7,");
      cluster.await(restore + " --dry-run", "Group firm comes back.\nTo restore");
    }

    try (LocalCluster cluster = start(fresh)) {
      List.of("ESM7", "OTHER").forEach(ticker -> cluster.run("symbol add " + ticker).succeeded());
      cluster.run(restore).succeeded();
      assertThat(cluster.run(restore).succeeded()).contains("To restore: 0.");
      cluster.run("symbol split S0 2:1").succeeded();

      assertThat(cluster.run("positions").out())
          .containsPattern("ESH7 +300 ")
          .containsPattern("ESM7 +-200 ")
          .containsPattern("S0 +200 ");
      assertThat(cluster.run("groups").out())
          .contains("ESH7 long", "restricts NEWCO.")
          .containsPattern("S0 long .* 1,?400 ");
      Files.writeString(
          fresh.resolve("groups.toml"),
          "[[groups]]\nname = 'firm'\nstrategies = ['*']\nmax_position = { S0 = 700 }\n");
      cluster.run("apply DIR/groups.toml --yes").succeeded();
      assertThat(cluster.run("groups").out()).containsPattern("S0 long .* 1,?400 ");
    }
  }

  @Test
  void aSplitThatOnlyTheTrailHasCountsOnceBesideAnotherStrategy() throws Exception {
    String restore = restore("one,S0,200,43\n");
    try (LocalCluster cluster = start(old)) {
      deploy(cluster, "one", "S0,S1");
      cluster.run("snapshot north").succeeded();
      cluster.await(restore + " --dry-run", "one: state of");
      cluster.stop("north.worker1");
      cluster.run("symbol split S0 2:1").succeeded();
      cluster.run("symbol set S1 --multiplier 50").succeeded();
      cluster.await(restore + " --dry-run", "first 2 symbols");
    }

    try (LocalCluster cluster = start(fresh)) {
      deploy(cluster, "other", "S0");
      cluster.run("set-positions other S0=30@43").succeeded();
      cluster.run(restore).succeeded();
      cluster.run("symbol split S0 2:1").succeeded();

      assertThat(cluster.run("positions").out())
          .containsPattern("S0 +200 ")
          .containsPattern("S0 +30 ");
      assertThat(cluster.run("symbols S1").out()).containsPattern(" 50\\b");
      assertThat(cluster.run("inspect one log").out()).containsOnlyOnce("split");
    }
  }

  @Test
  void aStrategyThatWasFaultedAfterItsSnapshotComesBackPaused() throws Exception {
    String restore = restore("");
    try (LocalCluster cluster = start(old)) {
      deploy(cluster, "mended", "S0");
      deploy(cluster, "touchy", "S0");
      cluster.run("open-market").succeeded();
      cluster.run("snapshot north").succeeded();
      cluster.await(restore + " --dry-run", "left as they are: 2.");
      cluster.stop("north.worker1");
      assertThat(cluster.run("signal mended a=1 --timeout 60").err()).contains("missed");
      cluster.await(restore + " --dry-run", "until twinlane resume.\ntouchy");
      cluster.run("resume mended").succeeded();
      assertThat(cluster.run("signal touchy a=1 --timeout 60").err()).contains("missed");
      cluster.await(restore + " --dry-run", "until twinlane resume.\nTo restore");
    }

    try (LocalCluster cluster = start(fresh)) {
      cluster.run(restore).succeeded();

      assertThat(cluster.run("show touchy").out()).contains("halted, paused");
      assertThat(cluster.run("show mended").out()).contains("halted").doesNotContain("paused");
    }
  }

  @Test
  void aLiftedHaltStaysLiftedAndALostTrailFreesNobody() throws Exception {
    String restore = restore("");
    try (LocalCluster cluster = start(old)) {
      deploy(cluster, "early", "S0");
      cluster.run("halt early --reason own").succeeded();
      JsonNode halt =
          new ObjectMapper().readTree(cluster.run("halt --all --reason bygone --json").succeeded());
      cluster.run("lift --all --halt " + halt.at("/ids/0").asText()).succeeded();
      deploy(cluster, "late", "S0");
      cluster.run("retire early --keep-positions").succeeded();
      cluster.run("snapshot north").succeeded();
      cluster.await(restore("early,S0,5,1\n") + " --dry-run", "early: retired");

      assertThat(cluster.await(restore + " --dry-run", "late: "))
          .doesNotContain("halt of all", "paused");
    }

    remove("data/north.worker1", "strategy-0-.*");
    assertThat(Outcome.of("log verify DIR/data/north.worker1 DIR/archive/north.log", old).out())
        .contains("no snapshot of early");

    remove("archive/north.log", ".*(trail|stand-in|archive)1");
    try (LocalCluster cluster = start(fresh)) {
      assertThat(cluster.run(restore("")).succeeded()).contains("missing or damaged");
      assertThat(cluster.run("show late").out()).contains("halted, paused");
    }
  }

  private void remove(String directory, String pattern) throws Exception {
    try (Stream<Path> files = Files.walk(old.resolve(directory))) {
      for (Path file : files.filter(one -> one.toFile().getName().matches(pattern)).toList()) {
        Files.delete(file);
      }
    }
  }

  private static void deploy(LocalCluster cluster, String name, String symbols) throws Exception {
    String jar = cluster.jar(name, "Touchy", TOUCHY);
    cluster
        .run(
            "deploy --class Touchy --home north --name %s --symbols %s%s"
                .formatted(name, symbols, jar))
        .succeeded();
  }

  private static LocalCluster start(Path directory) throws Exception {
    LocalCluster cluster = new LocalCluster(directory);
    cluster.startOnDemoMarket();
    return cluster;
  }

  private String restore(String positions) throws Exception {
    Files.writeString(
        fresh.resolve("positions.csv"), "strategy,symbol,quantity,price\n" + positions);
    Files.writeString(fresh.resolve("open.csv"), "strategy,order_id\n");
    return "restore --unchecked --from %1$s/data/north.worker1 --from %1$s/archive/north.log"
            .formatted(old)
        + " --positions %1$s/positions.csv --open-orders %1$s/open.csv".formatted(fresh);
  }
}
