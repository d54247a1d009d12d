package dev.twinlane.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.admin.client.LogSeen;
import dev.twinlane.admin.client.Operator;
import dev.twinlane.admin.client.SymbolNames;
import dev.twinlane.admin.fleet.Fleet;
import dev.twinlane.admin.fleet.Roster;
import dev.twinlane.admin.fleet.Spec;
import dev.twinlane.node.admin.HaltMessage;
import dev.twinlane.server.Json;
import dev.twinlane.wire.Entry;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A fleet file frees no strategy that is on its way out or to other settings. */
@Timeout(300)
class ApplyOrderTest {
  private static final String BUYER =
      """
      import dev.twinlane.api.*;
      public class Buyer implements Strategy {
        public static class Idle implements Strategy {
          public void onQuote(Context context, Tick quote) {}
        }
        public void onQuote(Context context, Tick quote) {
          if (context.position(0) + context.openOrderCount() == 0) context.marketOrder(Side.BUY, 0, 1).send();
        }
      }
      """;
  private static final String STRATEGY =
      """
      [[strategies]]
      name = "%s"
      home = "%s"
      jar = "buyer.jar"
      class = "Buyer"
      symbols = ["S0"]
      data = { weights = "weights" }
      """;
  private static final String GROUP =
      """
      [[groups]]
      name = "%1$s"
      strategies = ["%1$s"]
      restricted = ["S0"]
      """;

  @TempDir Path directory;

  @Test
  void aPrunedStrategyIsNeverFreeAndAStoredDataSetServesAnyLane() throws Exception {
    try (LocalCluster cluster = new LocalCluster(directory)) {
      cluster.startOnDemoMarket();
      cluster.jar("buyer", "Buyer", BUYER);
      Files.writeString(directory.resolve("weights"), "12345678");
      String stayer = STRATEGY.formatted("stayer", "north") + GROUP.formatted("stayer");
      apply(cluster, stayer + STRATEGY.formatted("leaver", "north") + GROUP.formatted("leaver"));
      cluster.run("open-market").succeeded();
      cluster.await("show leaver", "RESTRICTED");

      apply(
          cluster,
          stayer
              .replace("restricted = [\"S0", "restricted = [\"S1")
              .replace("Buyer", "Buyer$Idle"));

      assertThat(cluster.run("strategies leaver").out()).contains("retired");
      assertThat(cluster.run("export orders --partial").out()).doesNotContain("leaver", "stayer");
      String fleet = cluster.run("fleet").succeeded();
      assertThat(fleet).contains("restricted = [\"S1\"]");

      String copy = fleet.replace("stayer", "copy").replace("north", "south");
      assertThat(apply(cluster, fleet + copy)).contains("in lane 1");

      convertsAGroupsLimitAtASplit(cluster);
      haltOvertakesADeployment(cluster);
    }
  }

  private void convertsAGroupsLimitAtASplit(LocalCluster cluster) throws Exception {
    cluster.run("set-group stayer --max-position S0=1000").succeeded();
    String unchanged = cluster.run("fleet").succeeded();
    cluster.run("close-market").succeeded();
    for (String ratio : List.of("4:1", "1:7000", "1:10", "1:10")) {
      cluster.await("symbol split S0 " + ratio, "is split");
    }
    cluster.run("symbol set S0 --lot-size 2").succeeded();
    assertThat(cluster.run("fleet").succeeded()).containsPattern("S0\"? = 100\\b");

    assertThat(apply(cluster, unchanged)).contains("S0 = 1000 is from before a split");
    assertThat(cluster.run("fleet").succeeded()).containsPattern("S0\"? = 100\\b");
    cluster.run("set-group stayer --max-position S0=1000").succeeded();
    assertThat(apply(cluster, unchanged)).doesNotContain("from before a split");
  }

  private void haltOvertakesADeployment(LocalCluster cluster) throws Exception {
    Duration timeout = Duration.ofSeconds(60);
    try (Operator operator = new Operator(directory)) {
      latchOnTrust(operator, "earlier", timeout);
      Roster roster =
          new Roster(
              operator,
              operator.surveyWhenLed(timeout),
              new SymbolNames(operator.config()),
              timeout);
      Fleet fleet = new Fleet(roster, LogSeen.now(operator), "ann");
      latchOnTrust(operator, "late", timeout);

      for (String name : List.of("earlier", "late")) {
        String model =
            new String(
                Json.compact(
                    roster.specs().stream()
                        .filter(one -> one.name().equals("stayer"))
                        .findAny()
                        .orElseThrow()),
                StandardCharsets.UTF_8);
        byte[] spec =
            model.replace("stayer", name).replace("S0", "S2").getBytes(StandardCharsets.UTF_8);
        fleet.deploy(List.of(Json.parse(spec, Spec.class)), 0);
      }
    }
    assertThat(cluster.run("strategies").out())
        .containsPattern("late +halted")
        .doesNotContainPattern("earlier +halted");
  }

  private static void latchOnTrust(Operator operator, String name, Duration timeout)
      throws IOException {
    var latch = new HaltMessage.Latch(new Entry.Halt(name.length(), name, false, "bob", ""), true);
    HaltMessage.HaltStage stage;
    do {
      stage = operator.askProvenLeader(0, latch, HaltMessage.Latched.class, timeout).stage();
    } while (stage == HaltMessage.HaltStage.LATCHED);
  }

  private String apply(LocalCluster cluster, String fleet) throws IOException {
    Files.writeString(directory.resolve("fleet.toml"), fleet);
    return cluster.run("apply DIR/fleet.toml --prune --yes").succeeded();
  }
}
