package dev.twinlane.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BacktestContractsTest {
  private static final String ROUND_TRIP =
      """
      import dev.twinlane.api.*;
      public class RoundTrip implements Strategy {
        public void onOpen(Context c) {
          c.setTimer(0, c.sessionOpenNs(0) + 15_000_000_000L);
          c.setTimer(1, c.sessionCloseNs(0) - 35_000_000_000L);
        }
        public void onTimer(Context c, int timer) {
          c.marketOrder(timer == 0 ? Side.BUY : Side.SELL, 0, 3 - timer).send();
        }
      }
      """;

  @TempDir Path directory;

  @Test
  void aFileOfNegativeAndFinePricesGivesProfitsInTheCurrency() throws IOException {
    Files.writeString(
        directory.resolve("quotes.csv"),
        """
        time;symbol;bid;bid_size;ask;ask_size
        2024-01-31 14:30:10;ZN;-0,015625;50;-0,0078125;50
        2024-01-31 14:30:20;ZN;0;50;0,015625;50
        2024-01-31 14:30:30;ZN;0,5;50;0,515625;50
        """);
    String backtest =
        "backtest --data DIR/quotes.csv --out DIR/out --hours 14:30-14:31 --multiplier ZN=1000"
            + new LocalCluster(directory).jar("trip", "RoundTrip", ROUND_TRIP);

    Outcome.of(backtest, directory).refused("--negative-prices");
    Outcome.of(backtest + " --negative-prices ZN", directory).refused("have 4 decimals");
    assertThat(
            Outcome.of(backtest + " --negative-prices ZN --tick-size ZN=0.0078125", directory)
                .succeeded())
        .contains("531.25; realized 15.63, unrealized 515.63, deepest drawdown 15.63");
    assertThat(directory.resolve("out/trades.csv"))
        .content()
        .contains("ZN,buy,3,-0.0078125,", "ZN,sell,2,0,");
  }

  @Test
  void aSessionThatOpensWithinADayOfTheFileIsTold() throws IOException {
    Files.writeString(
        directory.resolve("ES.csv"),
        """
        time,symbol,price,size
        2024-01-08 16:50:00,ES,4700,1
        2024-01-08 18:10:00,ES,4701,1
        """);
    String minutesLeft =
        """
        import dev.twinlane.api.*;
        public class Left implements Strategy {
          public void declare(Setup setup) {}
          public void onTrade(Context c, Tick t) {
            c.log("left {}", (c.sessionCloseNs(0) - c.timeNs()) / 60_000_000_000L);
          }
        }
        """;

    Outcome.of(
            "backtest --data DIR/ES.csv --out DIR/out --hours 18:00-17:00"
                + new LocalCluster(directory).jar("left", "Left", minutesLeft),
            directory)
        .succeeded();

    assertThat(directory.resolve("out/log.csv")).content().contains("left 10\n", "left 1370\n");
  }
}
