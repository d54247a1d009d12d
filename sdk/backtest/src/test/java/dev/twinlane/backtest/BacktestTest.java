package dev.twinlane.backtest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.api.Context;
import dev.twinlane.api.OrderEvent;
import dev.twinlane.api.Prices;
import dev.twinlane.api.Side;
import dev.twinlane.api.Strategy;
import dev.twinlane.api.Tick;
import dev.twinlane.engine.LocalLane;
import dev.twinlane.engine.Replica;
import dev.twinlane.engine.sandbox.StrategyCode;
import dev.twinlane.io.BadInputException;
import dev.twinlane.market.FileOptions;
import dev.twinlane.market.MarketFile;
import dev.twinlane.market.RecordedMarket;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Guards;
import dev.twinlane.wire.Instrument;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BacktestTest {
  private static final long MS = 1_000_000;
  private static final String QUOTES =
      """
      time,symbol,bid,bid_size,ask,ask_size
      0:00:01.000,=X,9,5,10,5
      0:00:01.002,=X,10,5,11,0.5
      0:00:02.000,=X,7,5,8,5
      0:00:03.000,=X,13,0.2,14,5
      """;

  /** Buys 1 at the open at any price up to 12, and offers each fill at 12. */
  private static final Strategy ROUND_TRIP =
      new Strategy() {
        @Override
        public void onOpen(Context context) {
          context.buy(0, 10, Prices.of(12));
        }

        @Override
        public void onFill(Context context, OrderEvent fill) {
          if (fill.side() == Side.BUY) {
            context.sell(0, fill.quantity(), Prices.of(12));
          }
        }
      };

  @TempDir Path directory;
  private Instrument instrument = Instrument.named("X");

  @Test
  void anOrderMeetsTheMarketAsItIsWhenItArrives() throws IOException {
    List<String> summary = run(ROUND_TRIP, QUOTES, 3 * MS);

    assertThat(Files.readAllLines(directory.resolve("trades.csv")))
        .map(row -> row.substring(0, row.lastIndexOf(',')))
        .containsExactly(
            "time,symbol,side,quantity,price,position",
            "1970-01-01T00:00:01.003Z,'=X,buy,0.5,11,0.5",
            "1970-01-01T00:00:02Z,'=X,buy,0.5,12,1",
            "1970-01-01T00:00:03Z,'=X,sell,0.2,12,0.8");
    assertThat(Files.readAllLines(directory.resolve("pnl.csv")))
        .containsExactly(
            "symbol,position,mark,realized,unrealized,total", "'=X,0.8,13.5,0.1,1.6,1.7");
    assertThat(summary)
        .contains(
            "Orders  3; cancels 0, replaces 0, rejected 0",
            "Fills   3; quantity 1.2",
            "P&L     1.70; realized 0.10, unrealized 1.60, deepest drawdown 4.00");
    assertThat(directory.resolve("pnl.svg")).content().contains("seconds since 00:00:01");
  }

  @Test
  void ordersOfSeveralBlocksAreAllWrittenInTheirOrder() throws IOException {
    int orders = 20_000;
    StringBuilder data = new StringBuilder("time,symbol,price\n");
    for (long row = 0; row < orders; row++) {
      data.append(1_706_711_400_000L + 100 * row).append(",X,10\n");
    }
    Strategy eager =
        new Strategy() {
          @Override
          public void onTick(Context context, Tick tick) {
            context.order(Side.BUY, 0, 1, Prices.of(10)).immediateOrCancel().send();
          }
        };
    run(eager, data.toString(), MS);

    assertThat(Files.readAllLines(directory.resolve("orders.csv")).stream().skip(1))
        .map(row -> Long.parseLong(row.substring(0, row.indexOf(','))))
        .isSorted()
        .doesNotHaveDuplicates()
        .hasSize(orders);
  }

  @Test
  void ordersThatWouldArriveTooLateAreCancelledUnsentWithTheirLegs() throws IOException {
    List<Long> unsent = new ArrayList<>();
    Strategy pair =
        new Strategy() {
          @Override
          public void onOpen(Context context) {
            context
                .order(Side.BUY, 0, 1, Prices.of(12))
                .linkedWith(Side.BUY, 0, 2, Prices.of(12))
                .send();
            context.order(Side.BUY, 0, 3, Prices.of(12)).mustSend().send();
          }

          @Override
          public void onCancelledUnsent(Context context, OrderEvent event) {
            unsent.add(event.quantity());
          }
        };
    List<String> summary = run(pair, QUOTES, Deployment.Limits.DEFAULTS.maxAgeNs());

    assertThat(unsent).containsExactly(1L, 2L);
    assertThat(summary)
        .contains("Orders  1; cancels 0, replaces 0, rejected 0, cancelled unsent 2");
  }

  @Test
  void aFasterOrderGetsTheEarlierPrice() throws IOException {
    run(ROUND_TRIP, QUOTES, MS);

    assertThat(directory.resolve("trades.csv")).content().contains("01.001Z,'=X,buy,1,10,1,");
  }

  @Test
  void eventsComeInOrderOfTimeAndTimersAtClockEntriesEvenInYearsOfQuiet() throws IOException {
    List<String> heard = new ArrayList<>();
    Strategy listener =
        new Strategy() {
          @Override
          public void onTrade(Context context, Tick trade) {
            hear("trade", context);
            context.setTimer(0, context.timeNs() + MS);
          }

          @Override
          public void onTimer(Context context, int timer) {
            hear("timer", context);
            context.buy(0, 1, 1);
          }

          @Override
          public void onAccepted(Context context, OrderEvent event) {
            hear("accepted", context);
          }

          @Override
          public void onCancelled(Context context, OrderEvent event) {
            hear("cancelled", context);
          }

          @Override
          public void onClose(Context context) {
            hear("close", context);
          }

          private void hear(String what, Context context) {
            heard.add(what + " " + context.timeNs() / MS % 1000);
          }
        };

    run(listener, "time,price\n1500000000.001,5\n1500000000.007,5\n1700000000.1,5", 3 * MS);

    assertThat(String.join(", ", heard))
        .isEqualTo(
            "trade 1, timer 5, trade 7, close 7, accepted 8, cancelled 8, timer 10, accepted 13,"
                + " cancelled 13, trade 100, close 100, timer 105, accepted 108, cancelled 108");
  }

  @Test
  void aQuoteThatNobodyWouldTradeOnDoesNotSetTheMark() throws IOException {
    String quotes = "time,bid,ask\n9:30:00,9.99,10\n9:30:01,0.01,10\n9:30:02,0,10\n9:30:03,9.99,10";

    assertThat(run(buyer(1), quotes, MS))
        .contains("P&L     -0.005; realized 0.00, unrealized -0.005, deepest drawdown 0.005");
  }

  @Test
  void noOrderFillsAtNightButOneDoesOnTheMorningsUnchangedQuote() throws IOException {
    String quotes = "time,bid,ask\n1:00,9,10\n9:00,9,10\n9:30,9,10";

    assertThat(run(buyer(4 * 3_600_000), quotes, MS)).contains("Fills   0; quantity 0");
    assertThat(run(buyer(8 * 3_600_000 + 1), quotes, MS)).contains("Fills   1; quantity 1");
  }

  @Test
  void aQuoteFillsNoMoreThanItsSize() throws IOException {
    String quotes = "time,bid,ask,bid_size,ask_size\n9:30,9,10,500,500\n9:31,8,9,500,500";
    Strategy greedy =
        atTheOpen(
            context -> {
              for (int i = 0; i < 5; i++) {
                context.marketOrder(Side.BUY, 0, 400).send();
              }
            });

    assertThat(run(greedy, quotes, MS)).contains("Fills   2; quantity 500");
  }

  @Test
  void aQuoteThatGrowsAtOnePriceOffersOnlyWhatWasAdded() throws IOException {
    String quotes = "time,bid,ask,bid_size,ask_size\n9:30,8,10,5,5\n9:31,8,9,5,500\n9:32,8,9,5,501";

    assertThat(run(atTheOpen(context -> context.buy(0, 2000, Prices.of(9))), quotes, MS))
        .contains("Fills   2; quantity 501");
  }

  @Test
  void aPriceOffTheTickAndAQuantityOffTheLotAreRejected() throws IOException {
    instrument = new Instrument("X", Prices.of(0.01), 10);
    Strategy careless =
        atTheOpen(
            context -> {
              context.buy(0, 10, Prices.of(9.5037));
              context.buy(0, 15, Prices.of(9.5));
              context.buy(0, 20, Prices.of(9.5));
            });

    assertThat(run(careless, "time,bid,ask\n9:30,9,10\n9:31,8,9", MS))
        .contains("Orders  3; cancels 0, replaces 0, rejected 2", "Fills   1; quantity 20");
  }

  @Test
  void anOrderThatRestsThroughAHaltFillsAtThePriceOfTheReopening() throws IOException {
    String rows =
        "time,kind,price,size\n9:30,bid,100,5\n9:30,ask,101,5\n9:31,bid,0,0\n9:31,ask,0,0\n9:36,trade,80,900";

    run(atTheOpen(context -> context.buy(0, 7, Prices.of(99))), rows, MS);

    assertThat(directory.resolve("trades.csv")).content().contains("X,buy,7,80,7,");
  }

  @Test
  void anOrderDoesNotOutliveItsDay() throws IOException {
    String quotes =
        "time,bid,ask\n2024-01-30T14:30Z,9,10\n2024-01-30T16:00Z,9,10.5\n2024-01-31T14:30Z,7,8";
    Strategy once =
        atTheOpen(
            context -> {
              if (context.tradingDay() == 1) {
                context.buy(0, 1, Prices.of(9));
              }
            });

    assertThat(run(once, quotes, MS))
        .contains("Ticks   6; symbols 1; trading days 2", "Fills   0; quantity 0");
  }

  @Test
  void theDrawdownIsNotMarkedBetweenTheTwoSidesOfARow() throws IOException {
    // The ask of the last row comes first, which alone would lift the middle to 104.95.
    String quotes = "time,bid,ask\n9:30,99.9,100\n9:31,99.9,100\n9:32,90,110";

    assertThat(run(buyer(1), quotes, MS))
        .contains("P&L     0.00; realized 0.00, unrealized 0.00, deepest drawdown 0.05");
  }

  /** The check of a jar cannot tell which row it changes. */
  public static final class Counting implements Strategy {
    private final long[][] counts = {{0}, {0}};

    @Override
    public void onQuote(Context context, Tick quote) {
      long[][] rows = counts.clone();
      rows[0] = rows[0].clone();
      rows[counts.length - 1][0]++;
    }
  }

  private static byte @Nullable [] classFile(String name) {
    try (InputStream in = Counting.class.getResourceAsStream("/" + name + ".class")) {
      return name.contains("BacktestTest") ? in.readAllBytes() : null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void stateThatNoSnapshotHoldsIsRefusedAndGetsNoFigures() {
    Strategy counting = new StrategyCode(BacktestTest::classFile).admit(Counting.class.getName());

    assertThatThrownBy(() -> run(counting, QUOTES, MS))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("changes what its field counts holds");
    assertThat(directory.resolve("pnl.csv")).doesNotExist();
  }

  private static Strategy atTheOpen(Consumer<Context> action) {
    return new Strategy() {
      @Override
      public void onOpen(Context context) {
        context.setTimer(0, context.timeNs() + MS);
      }

      @Override
      public void onTimer(Context context, int timer) {
        action.accept(context);
      }
    };
  }

  /** Buys 1 at the market, some time after the open. */
  private static Strategy buyer(long afterMs) {
    return new Strategy() {
      @Override
      public void onOpen(Context context) {
        context.setTimer(0, context.timeNs() + afterMs * MS);
      }

      @Override
      public void onTimer(Context context, int timer) {
        context.marketOrder(Side.BUY, 0, 1).send();
      }
    };
  }

  private List<String> run(Strategy strategy, String data, long latencyNs) throws IOException {
    RecordedMarket market =
        MarketFile.read(Files.writeString(directory.resolve("X.csv"), data), FileOptions.NONE);
    Deployment deployment =
        LocalLane.deployment(
                "S",
                Map.of(),
                new int[] {0},
                0,
                Deployment.Limits.DEFAULTS.with(Guards.DEFAULTS.withBand(Guards.MOST_BPS)))
            .with(draft -> draft.describeSymbols(symbol -> Optional.of(instrument)));
    return Backtest.run(market, Replica.start(deployment, 1, strategy), latencyNs, directory);
  }
}
