package dev.twinlane.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BacktestSignalsTest {
  @TempDir Path directory;

  @Test
  void aTargetBookTradesAtTheTimesOfItsSignals() throws IOException {
    StringBuilder quotes = new StringBuilder("time,symbol,bid,bid_size,ask,ask_size\n");
    for (int second = 10; second < 30; second++) {
      quotes.append("2024-01-31 14:30:" + second + ",XYZ,99.99,500,100.01,5" + second + "\n");
    }
    Files.writeString(directory.resolve("quotes.csv"), quotes);
    assertThat(
            backtest("2024-01-31 14:30:12.1,70\n2024-01-31 14:30:20.6,0\n2024-01-31 15:00:00,9\n")
                .succeeded())
        .contains("Signals 2,", "1 after the last");
    assertThat(Files.readAllLines(directory.resolve("out/trades.csv")))
        .hasSize(3)
        .anyMatch(row -> row.matches("(?i).*14:30:12.10.*buy.*70.*"))
        .anyMatch(row -> row.matches("(?i).*14:30:20.60.*sell.*70.*"));
    assertThat(backtest("2024-01-31 14:30:12,\"1,200\"\n").succeeded())
        .contains("WARNING '1,200' under 'XYZ'");
    assertThat(backtest("time,xyz\n", "2024-01-31 14:30:12,70\n").succeeded())
        .contains("Keys    xyz", "WARNING the heading 'xyz' names none");
    assertThat(backtest("time;XYZ\n", "2024-01-31 14:30:12;1.200\n").succeeded())
        .contains("WARNING '1.200' under 'XYZ' reaches the strategy as 1.2");
    backtest("14:30:12,70\n").refused("give both files dates or neither");
  }

  private Outcome backtest(String rows) throws IOException {
    return backtest("time,XYZ\n", rows);
  }

  private Outcome backtest(String headings, String rows) throws IOException {
    Files.writeString(directory.resolve("signals.csv"), headings + rows);
    return Outcome.of(
        "backtest --class dev.twinlane.examples.TargetBook --data DIR/quotes.csv --signals DIR/signals.csv --out DIR/out --jar "
            + Outcome.ROOT.resolve("sdk/examples/target/twinlane-examples.jar"),
        directory);
  }
}
