package dev.twinlane.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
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
  void aMarketFileThatIsReplacedGivesNoSymbolAnotherName() throws Exception {
    Path market = Files.writeString(directory.resolve("market.toml"), RECORDED);
    String rows = "time,symbol,bid,ask\n9:30:00,%1$s,1,2\n9:30:01,%1$s,2,3\n9:30:02,%2$s,1,2\n";
    Path ticks = Files.writeString(directory.resolve("ticks.csv"), rows.formatted("AAA", "BBB"));
    String toml = LocalCluster.toml(directory) + "market = '" + market + "'";
    try (LocalCluster cluster = new LocalCluster(directory)) {
      cluster.configure(toml).succeeded();
      Files.writeString(ticks, rows.formatted("BBB", "AAA"));

      cluster.configure(toml).refused("the market cannot change");
      cluster.start(NODE, "exchange");
      until(
          () ->
              Files.readString(cluster.output("exchange"))
                  .contains("is not the file that this cluster was configured with"));
    }
  }

  @Test
  void aDroppedSymbolIsValuedAtTheMarketOrSaidToBeOld() throws Exception {
    Path market = Files.writeString(directory.resolve("market.toml"), MARKET);
    try (LocalCluster cluster = new LocalCluster(directory)) {
      cluster.configure(LocalCluster.toml(directory) + "market = '" + market + "'").succeeded();
      cluster.startAll(NODE);
      cluster.awaitStatus("no strategy is deployed");
      String deploy =
          "deploy --class OneLot --symbols S0,S1" + cluster.jar("lot", "OneLot", ONE_LOT);
      cluster.run(deploy + " --name early --home north").succeeded();
      cluster.run(deploy + " --name late --home south").succeeded();
      cluster.run("open-market").succeeded();
      cluster.await("inspect early log", "S0 ticks");
      cluster.await("inspect late log", "S0 ticks");
      until(
          () ->
              cluster.run("positions").out().lines().filter(line -> line.contains(" S0 ")).count()
                  == 2);
      cluster.run("subscribe early --drop S0").succeeded();
      String frozen = cell(cluster.run("positions early"), "early +S0", 4);

      until(() -> !cell(cluster.run("exposure"), "S0", 4).equals(frozen));
      assertThat(cluster.run("positions early").succeeded()).doesNotContain("OLD PRICE");
      cluster.run("exposure early").succeeded();
      Outcome both = cluster.run("positions");
      assertThat(cell(both, "early +S0", 4)).isEqualTo(cell(both, "late +S0", 4));
      assertThat(both.succeeded()).doesNotContain("OLD PRICE");

      assertThat(cluster.run("strategies early").out()).contains("is not at the market's price");

      cluster.run("subscribe late --drop S0").succeeded();
      cluster.await("positions", "OLD PRICE: no holder has a current price of S0");
      assertThat(cluster.run("exposure").out())
          .contains("INCOMPLETE: no holder has a current price of S0");
    }
  }

  private static void until(Callable<Boolean> condition) throws Exception {
    for (int look = 0; !condition.call(); look++) {
      assertThat(look).as("looks").isLessThan(300);
      Thread.sleep(200);
    }
  }

  private static String cell(Outcome listing, String rowStart, int column) {
    return listing
        .out()
        .lines()
        .filter(line -> line.matches(rowStart + " .*"))
        .findFirst()
        .orElseThrow()
        .split(" +", -1)[column];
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
