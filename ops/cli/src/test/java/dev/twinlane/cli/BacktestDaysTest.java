package dev.twinlane.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A backtest over several files, with fees and queues. */
class BacktestDaysTest {
  /** Each morning it takes 10, and then offers 100 at the best ask. */
  private static final String DAILY =
      """
      import dev.twinlane.api.*;
      public class Daily implements Strategy {
        public void onOpen(Context c) {
          c.setTimer(0, c.timeNs() + 1_000_000_000L);
        }
        public void onTimer(Context c, int timer) {
          c.marketOrder(Side.BUY, 0, 10).tag(7).send();
          c.sell(0, 100, Prices.of(98 + 2 * c.tradingDay()));
        }
      }
      """;

  private static final String QUOTES = "time,symbol,bid,bid_size,ask,ask_size\n";
  private static final String TRADES = "time,symbol,price,size\n";

  private static String jar = "";

  @TempDir Path directory;

  @BeforeAll
  static void compile(@TempDir Path jars) throws IOException {
    jar = new LocalCluster(jars).jar("daily", "Daily", DAILY).replace("DIR", jars.toString());
  }

  /** The names are not in the order of the days. */
  @BeforeEach
  void writeTwoDays() throws IOException {
    Files.createDirectory(directory.resolve("data"));
    write("data/wed-quotes.csv", QUOTES + "2024-01-31T14:30Z,X,99,50,100,50\n");
    write("data/wed-trades.csv", TRADES + "2024-01-31T14:31Z,X,100,30\n2024-01-31T14:32Z,X,100,40");
    write("data/thu-quotes.csv", QUOTES + "2024-02-01T14:30Z,X,101,50,102,50\n");
    write("data/thu-trades.csv", TRADES + "2024-02-01T14:31Z,X,102,5");
    write("data/README.txt", "Two days of X.");
  }

  @Test
  void aFolderIsPlayedDayByDayAndNoOrderOutlivesItsDay() throws IOException {
    assertThat(backtest("DIR/data").succeeded())
        .contains("Data    4 files", "Ticks   7; symbols 1; trading days 2");

    assertThat(rows("days.csv"))
        .containsExactly(
            "date,open,close,fills,pnl,fees,net,net_so_far",
            "2024-01-31,2024-01-31T14:30:00Z,2024-01-31T14:32:00Z,3,30,0,30,30",
            "2024-02-01,2024-02-01T14:30:00Z,2024-02-01T14:31:00Z,2,-122.5,0,-122.5,-92.5");
    assertThat(rows("orders.csv"))
        .map(row -> row.replaceAll("\\d{4,},", "ID,"))
        .hasSize(5)
        .startsWith(
            "order_id,kind,root_order_id,symbol,side,quantity,price,terms,tag,cause,cause_time,outcome,outcome_time,reason",
            "ID,new,ID,X,buy,10,,ioc,7,timer,2024-01-31T14:30:01Z,accepted,2024-01-31T14:30:01.003Z,",
            "ID,new,ID,X,sell,100,100,,0,timer,2024-01-31T14:30:01Z,accepted,2024-01-31T14:30:01.003Z,");
  }

  @Test
  void quotesThatAreRepeatedAllNightStandAtTheOpen() throws IOException {
    StringBuilder polled = new StringBuilder(QUOTES);
    for (int hour = 0; hour < 27; hour++) {
      Instant time = Instant.parse("2024-01-31T14:30:00Z").plusSeconds(3600L * hour);
      polled.append(time).append(",X,99,50,100,50\n");
    }
    write("polled.csv", polled.toString());
    write(
        "trades.csv",
        TRADES + "2024-01-31T14:31Z,X,99,1\n2024-02-01T14:31Z,X,99,1\n2024-02-01T14:32Z,X,99,1");

    backtest("DIR/polled.csv DIR/trades.csv").succeeded();
    assertThat(rows("days.csv"))
        .map(row -> row.split(",", -1)[3])
        .containsExactly("fills", "1", "1");
  }

  @Test
  void aStubQuoteMovesNoMarkOfASymbolWithNegativePrices() throws IOException {
    write("stub.csv", QUOTES + "2024-01-31T14:30Z,X,99,50,100,50\n2024-01-31T14:31Z,X,99,50,900,1");
    backtest("DIR/stub.csv").succeeded();
    List<String> usual = rows("days.csv");

    backtest("DIR/stub.csv --negative-prices X").succeeded();
    assertThat(rows("days.csv")).isEqualTo(usual);
  }

  @Test
  void aDayThatEndsAfterMidnightKeepsItsDate() throws IOException {
    write(
        "late.csv",
        TRADES + "2024-01-31T20:00Z,X,100,1\n2024-01-31T23:50Z,X,100,1\n2024-02-01T00:40Z,X,100,1");

    backtest("DIR/late.csv DIR/data/thu-trades.csv").succeeded();
    assertThat(rows("days.csv"))
        .map(row -> row.split(",", 2)[0])
        .containsExactly("date", "2024-01-31", "2024-02-01");
  }

  @Test
  void withAQueueATradeFillsFirstWhatWasQuotedBefore() throws IOException {
    // Of the 50 at the ask, the strategy took 10 itself.
    assertThat(backtest("DIR/data --queue").succeeded()).contains("Fills   3; quantity 50");
    assertThat(rows("trades.csv").get(2)).startsWith("2024-01-31T14:32:00Z,X,sell,30,100,");
  }

  @Test
  void eachFeeThatFitsAFillIsAdded() throws IOException {
    write(
        "fees.toml",
        """
        [[fees]]
        per_unit = 0.02
        minimum = 1
        [[fees]]
        liquidity = "maker"
        per_unit = -0.001
        [[fees]]
        side = "buy"
        symbols = ["X"]
        bps = 1
        [[fees]]
        symbols = ["Y"]
        per_unit = 5
        """);

    assertThat(backtest("DIR/data --fees DIR/fees.toml --multiplier X=2").succeeded())
        .contains("symbols that have no ticks: Y", "P&L     -189.73;", "less fees 4.73,");

    assertThat(rows("trades.csv"))
        .map(row -> row.split(",", 8)[7])
        .containsExactly(
            "liquidity,fee", "taker,1.2", "maker,0.97", "maker,0.36", "taker,1.204", "maker,0.995");
    assertThat(rows("pnl.csv").get(1)).endsWith(",-185,4.729,-189.729");
    assertThat(rows("days.csv").get(1)).endsWith(",3,60,2.53,57.47,57.47");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ''                                          | fees.toml:1: there are no fees
          [fees];bps = 1                              | a list of tables, as [[fees]]
          [[fees]];per_share = 1                      | fees.toml:2: unknown key "per_share"
          [[fees]];side = "sell"                      | a fee needs per_unit, bps or minimum
          [[fees]];bps = nan                          | bps must be from -10000 to 10000
          [[fees]];bps = 1;liquidity = "add"          | choose from maker, taker, auction
          [[fees]];bps = 1;symbols = []               | leave it out
          [[fees]];per_unit = -1;minimum = 1          | fees.toml:3: a rebate cannot have a minimum
          """)
  void aBadFeeIsRefusedWithItsLine(String lines, String cause) throws IOException {
    write("fees.toml", lines.replace(';', '\n'));

    backtest("DIR/data --fees DIR/fees.toml").refused(cause);
    assertThat(directory.resolve("out")).doesNotExist();
  }

  @Test
  void filesThatDoNotFitTogetherAreRefused() throws IOException {
    write("undated.csv", TRADES + "9:30,X,100,30");
    write("bad.csv", TRADES + "2024-02-02T14:31Z,X,abc,30");
    Files.createDirectory(directory.resolve("empty"));

    backtest("DIR/data DIR/data/wed-trades.csv").refused("both have trades of X for the same time");
    backtest("DIR/data --data DIR/undated.csv").refused("undated.csv has no dates");
    backtest("DIR/undated.csv DIR/undated.csv").refused("neither has dates");
    backtest("DIR/data DIR/bad.csv").refused("bad.csv: line 2");
    backtest("DIR/data --symbols X,Y").refused("no ticks of");
    backtest("DIR/empty").refused("holds no market data file");
    assertThat(directory.resolve("out")).doesNotExist();
    Files.move(directory.resolve("data"), directory.resolve("out"));
    backtest("DIR/out").refused("--out is the folder of --data");
  }

  private Outcome backtest(String data) {
    return Outcome.of("backtest --out DIR/out --data " + data + jar, directory);
  }

  private void write(String name, String text) throws IOException {
    Files.writeString(directory.resolve(name), text);
  }

  private List<String> rows(String name) throws IOException {
    return Files.readAllLines(directory.resolve("out").resolve(name));
  }
}
