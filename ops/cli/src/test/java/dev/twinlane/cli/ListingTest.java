package dev.twinlane.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A running cluster takes up a newly listed symbol. */
@Timeout(300)
class ListingTest {
  private static final String NODE = "node --print-command";
  private static final String MARKET =
      """
      duration = "600s"
      strategies = [{ kind = "twap", symbols = 1 }]
      [market]
      symbols = 4
      rates = [{ from = "0s", ticks_per_second = 500, orders_per_second = 20 }]
      """;
  private static final String RECORDED =
      """
      duration = "600s"
      strategies = [{ kind = "twap", symbols = 1 }]
      [market]
      file = "ticks.csv"
      """;
  private static final String ONE_LOT =
      """
      import dev.twinlane.api.*;
      public class OneLot implements Strategy {
        public void onQuote(Context context, Tick quote) {
          int symbol = quote.symbol();
          if (context.position(symbol) == 0 && context.openOrderCount() == 0
              && context.marketOrder(Side.BUY, symbol, context.lotSize(symbol)).send().isSaved()) {
            long tick = context.tickSize(symbol);
            context.log(context.symbolName(symbol) + " ticks by {}, off by {}", tick, quote.price() % tick);
          }
        }
      }
      """;

  @TempDir Path directory;

  @Test
  void digitsAreNoFeedNumberInAMarketWhoseTickersAreDigits() throws Exception {
    Path market = Files.writeString(directory.resolve("market.toml"), RECORDED);
    Files.writeString(
        directory.resolve("ticks.csv"),
        "time,symbol,bid,ask\n1700000000000,00003,1,2\n1700000000001,00003,2,3\n1700000000002,00007,1,2\n");
    try (LocalCluster cluster = new LocalCluster(directory)) {
      cluster.configure(LocalCluster.toml(directory) + "market = '" + market + "'").succeeded();
      cluster.startAll(NODE);
      cluster.awaitStatus("no strategy is deployed");
      String deploy =
          "deploy --class OneLot --name lot --home north"
              + cluster.jar("lot", "OneLot", ONE_LOT)
              + " --symbols ";
      cluster.run(deploy + "00001").refused("is no symbol of the market");
      cluster.run(deploy + "1").refused("is no symbol of the market");
      cluster.run(deploy + "#1,00003").succeeded();
      cluster.await("show lot", "00007,00003");
    }
  }

  @Test
  void aNewListingIsTradedByNameAfterTheExchangeAndTheDesksRestart() throws Exception {
    Path market = Files.writeString(directory.resolve("market.toml"), MARKET);
    String toml = LocalCluster.toml(directory) + "market = '" + market + "'";
    try (LocalCluster cluster = new LocalCluster(directory)) {
      cluster.configure(toml).succeeded();
      cluster.startAll(NODE);
      cluster.awaitStatus("no strategy is deployed");
      String jar = cluster.jar("lot", "OneLot", ONE_LOT);
      cluster.run("deploy --class OneLot --name lot --home north --symbols S2" + jar).succeeded();
      cluster.run("open-market").succeeded();
      cluster.await("inspect lot log", "S2 ticks by 100, off by 0");
      cluster.run("subscribe lot --add NEWCO").refused("NEWCO");

      Files.writeString(
          market, MARKET + "listings = [{ name = 'NEWCO', tick_size = 0.25, lot_size = 5 }]");
      assertThat(cluster.configure(toml).succeeded()).contains("exchange", "north.desk");
      cluster.stop("exchange");
      cluster.start(NODE, "exchange");
      cluster.run("subscribe lot --add NEWCO").succeeded();
      cluster.await("inspect lot log", "NEWCO ticks by 2500, off by 0");
      cluster.await("exposure", "NEWCO");
      assertThat(cluster.run("show lot").succeeded()).contains("NEWCO 5, cost");

      Files.writeString(market, MARKET);
      cluster.configure(toml).refused("the market cannot change");
    }
  }
}
