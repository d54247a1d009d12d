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

  private static final String AUCTIONS =
      """
      import dev.twinlane.api.*;
      public class Auctions implements Strategy {
        public void declare(Setup setup) {}
        public void onStart(Context c) { c.setTimer(0, 1); }
        public void onOpen(Context c) { c.setTimer(2, c.sessionCloseNs(0) - 1_000_000_000L); }
        public void onClose(Context c) { c.setTimer(0, c.timeNs() + 3_600_000_000_000L); }
        public void onQuote(Context c, Tick t) { c.log("quote {}", t.price()); }
        public void onTrade(Context c, Tick t) { c.log("trade {}", t.price()); }
        public void onTimer(Context c, int timer) {
          if (timer == 0) {
            c.setTimer(1, c.sessionOpenNs(0) - 120_000_000_000L);
          } else if (timer == 1) {
            c.order(Side.BUY, 0, 10, Prices.of(103)).atOpen().send();
          } else {
            c.marketOrder(Side.SELL, 0, 10).atClose().send();
          }
        }
      }
      """;

  @Test
  void auctionsAreHeldAtTheHoursAndOtherTicksOnlyBuildTheBook() throws IOException {
    Files.writeString(
        directory.resolve("trades.csv"),
        """
        time,symbol,price,size
        2024-01-30 04:00:00,X,90,1
        2024-01-30 09:29:00,X,91,1
        2024-01-30 09:30:00,X,100,1
        2024-01-30 16:00:00,X,101,1
        2024-01-30 19:59:00,X,120,1
        2024-01-31 09:30:02,X,102,1
        2024-01-31 15:59:00,X,103,1
        """);
    Files.writeString(
        directory.resolve("quotes.csv"),
        """
        time,symbol,bid,bid_size,ask,ask_size
        2024-01-30 09:28:30,X,95,1,105,1
        2024-01-30 09:29:30,X,99,1,101,1
        """);
    String backtest =
        "backtest --data DIR/trades.csv --data DIR/quotes.csv --out DIR/out"
            + new LocalCluster(directory).jar("auctions", "Auctions", AUCTIONS);

    assertThat(Outcome.of(backtest + " --hours 09:30-16:00", directory).succeeded())
        .contains("7 ticks outside the hours", "trading days 2");

    assertThat(Files.readAllLines(directory.resolve("out/trades.csv")).stream().skip(1))
        .extracting(row -> row.replaceFirst("(,[^,]*){2}$", ""))
        .containsExactly(
            "2024-01-30T09:30:00Z,X,buy,10,100",
            "2024-01-30T16:00:00Z,X,sell,10,101",
            "2024-01-31T09:30:02Z,X,buy,10,102",
            "2024-01-31T16:00:00Z,X,sell,10,103");
    assertThat(directory.resolve("out/log.csv"))
        .content()
        .contains("09:30:00Z,quote 990000", "09:30:00Z,quote 1010000")
        .doesNotContain("quote 950000", "trade 9", "trade 12");
    Outcome.of(backtest + " --hours 21:00-22:00", directory).refused("no tick lies within --hours");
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
