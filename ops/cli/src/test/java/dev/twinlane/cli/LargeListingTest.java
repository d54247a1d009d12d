package dev.twinlane.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.twinlane.server.Json;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real processes: a desk lists more rows than its heap could hold, and lives. */
@Timeout(300)
class LargeListingTest {
  private static final int STRATEGIES = 40;
  private static final int ORDERS = 700;

  private static final String LADDER =
      """
      import dev.twinlane.api.*;
      public class Ladder implements Strategy {
        public void onQuote(Context context, Tick quote) {
          for (int i = 0; i < 4 && context.openOrderCount() < %d; i++) {
            context.buy(0, 1, quote.price() * 95 / 100 / Prices.CENT * Prices.CENT);
          }
        }
        // The exchange cancels a few unasked, and the count must hold still.
        public void onCancelled(Context context, OrderEvent order) {
          context.buy(0, 1, order.price());
        }
      }
      """
          .formatted(ORDERS);

  private static final String MARKET =
      """
      duration = "600s"
      strategies = [{ kind = "twap", symbols = 1 }]
      market = { symbols = 1, rates = [{ from = "0s", ticks_per_second = 60, orders_per_second = 1 }] }
      """;

  @TempDir Path directory;

  @Test
  void everyOpenOrderIsListedOnceInEitherFormat() throws Exception {
    Path market = Files.writeString(directory.resolve("market.toml"), MARKET);
    try (LocalCluster cluster = new LocalCluster(directory)) {
      cluster.configure(LocalCluster.toml(directory) + "market = '" + market + "'").succeeded();
      cluster.startAll("node --print-command");
      cluster.start("node --print-command", "north.desk", "-Xmx40m");
      cluster.awaitStatus("no strategy is deployed");
      cluster.jar("ladder", "Ladder", LADDER);
      String one =
          "[[strategies]]\nname = 's%d'\njar = 'ladder.jar'\nclass = 'Ladder'\nsymbols = ['S0']\nstate_mb = 1\nmax_age_ms = 60000\n";
      Files.writeString(
          directory.resolve("fleet.toml"),
          IntStream.range(0, STRATEGIES).mapToObj(one::formatted).collect(Collectors.joining()));
      cluster.run("apply DIR/fleet.toml --yes").succeeded();
      cluster.run("open-market").succeeded();
      while (cluster.run("strategies --json").out().split("\"openOrders\" : " + ORDERS, -1).length
          <= STRATEGIES) {
        Thread.sleep(500);
      }

      // With no key in its directory, a command has no way but the desk.
      Path user = Files.createDirectory(directory.resolve("user"));
      for (String file : List.of("cluster.json", "credentials")) {
        Files.copy(directory.resolve(file), user.resolve(file));
      }
      String json = Outcome.of("orders --json --cluster DIR", user).out();
      assertThat(
              Json.parse(json.getBytes(StandardCharsets.UTF_8), JsonNode.class)
                  .findValuesAsText("orderId"))
          .hasSize(STRATEGIES * ORDERS);
      assertThat(
              Outcome.of("orders --cluster DIR", user)
                  .out()
                  .lines()
                  .filter(line -> line.contains(" buy "))
                  .distinct()
                  .count())
          .isEqualTo(STRATEGIES * ORDERS);
      assertThat(Outcome.of("halt --all --cluster DIR", user).out()).contains("Halted at");
    }
  }
}
