package dev.twinlane.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
    }
  }

  private String apply(LocalCluster cluster, String fleet) throws IOException {
    Files.writeString(directory.resolve("fleet.toml"), fleet);
    return cluster.run("apply DIR/fleet.toml --prune --yes").succeeded();
  }
}
