package dev.twinlane.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.wire.Pricing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MarketFilesTest {
  private static final String HEADER = "time,symbol,bid,bid_size,ask,ask_size\n";
  private static final long HOUR_NS = 3600 * Times.SECOND_NS;

  @TempDir Path directory;

  @Test
  void aFileForEachSymbolAndDayGivesTheTicksOfOneFileForAll() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    StringBuilder all = new StringBuilder(HEADER);
    Map<String, StringBuilder> parts = new TreeMap<>();
    for (int row = 0; row < 45_000; row++) {
      int day = row / 15_000;
      // Each symbol is busier than the next, so that no two tie for a rank.
      String symbol = "S" + (int) (20 * Math.pow(random.nextDouble(), 3));
      long timeMs = 1_706_711_400_000L + day * 86_400_000L + row;
      String size = row + (day == 1 ? ".5" : "1");
      String line = timeMs + "," + symbol + ",9," + size + ",,\n";
      all.append(line);
      parts.computeIfAbsent(symbol + "-" + day, name -> new StringBuilder(HEADER)).append(line);
    }
    Path folder = Files.createDirectory(directory.resolve("parts"));
    for (Map.Entry<String, StringBuilder> part : parts.entrySet()) {
      Files.writeString(folder.resolve(part.getKey()), part.getValue());
    }

    RecordedMarket one = read(Files.writeString(directory.resolve("all"), all));
    RecordedMarket merged = read(folder);

    assertThat(merged.tickCount()).isEqualTo(45_000);
    assertThat(merged.digest()).isEqualTo(one.digest());
    assertThat(merged.sizeUnit()).isEqualTo(one.sizeUnit());
    for (int n = 0; n < 3; n++) {
      assertThat(merged.lapseTimeNs(n)).isEqualTo(one.lapseTimeNs(n));
    }
  }

  @Test
  void aMarketThatNeverPausesTurnsItsDayBetweenTheFilesOfTwoDates() throws IOException {
    RecordedMarket market =
        read(
            quotes("a", "X", "2024-01-31T23:58Z"),
            quotes("b", "X", "2024-01-31T23:59Z"),
            quotes("c", "X", "2024-02-01T00:00Z"));
    long minuteNs = HOUR_NS / 60;
    long secondFileNs = market.openTimeNs() + minuteNs;

    assertThat(market.isNight(market.openTimeNs(), secondFileNs)).isFalse();
    assertThat(market.isNight(secondFileNs, secondFileNs + minuteNs)).isTrue();
  }

  @Test
  void aQuietFileDoesNotMakeABusyOnesQuotesLapse() throws IOException {
    RecordedMarket market =
        read(
            quotes("quiet", "X", "10:00", "11:30", "14:00"), quotes("busy", "Y", "10:45", "11:30"));

    assertThat(market.lapseTimeNs(0)).isEqualTo(25 * HOUR_NS / 2);
  }

  @Test
  void anOrderBookFileIsLeftToItsMessages() throws IOException {
    Path messages = Files.createFile(directory.resolve("X_2012-06-21_message_1.csv"));
    Files.createFile(directory.resolve("X_2012-06-21_orderbook_1.csv"));
    Files.createFile(directory.resolve(".DS_Store"));

    assertThat(MarketFiles.list(List.of(directory))).containsExactly(messages);
  }

  @ParameterizedTest
  @CsvSource({
    "2024-01-31.csv, 2024-02-01.csv",
    "BTCUSDT-trades-2024-01-31.csv, BTCUSDT-trades-2024-02-01.csv",
    "BTCUSDT-trades-2024-01.csv, BTCUSDT-trades-2024-02.csv",
    "AAPL20240131.csv, AAPL20240201.csv",
    "quotes.csv, trades.csv",
    "aapl_1.csv, AAPL_2.csv"
  })
  void namesThatWouldMakeTwoSymbolsOfOneAreRefused(String first, String second) {
    assertThatThrownBy(() -> readUnnamed(first, second))
        .hasMessageContainingAll(first, second, "with its symbol and an underscore");
  }

  @Test
  void otherNamesGiveTheirSymbols() throws IOException {
    assertThat(readUnnamed("X_2024-01-31.csv", "X_2024-02-01.csv").symbols()).containsExactly("X");
    assertThat(readUnnamed("7203.csv", "6758.csv").symbols()).containsExactly("7203", "6758");
    Path march = quotes("ES-20240315", "ES-20240315", "10:00");
    assertThat(read(march, quotes("ES-20240621", "ES-20240621", "10:00")).symbols()).hasSize(2);
  }

  /** Reads two days' files that have no column of symbols. */
  private RecordedMarket readUnnamed(String first, String second) throws IOException {
    return read(
        Files.writeString(directory.resolve(first), "time,price\n2024-01-31T14:30Z,9"),
        Files.writeString(directory.resolve(second), "time,price\n2024-02-01T14:30Z,9"));
  }

  private Path quotes(String name, String symbol, String... times) throws IOException {
    StringBuilder text = new StringBuilder(HEADER);
    for (int i = 0; i < times.length; i++) {
      text.append(times[i] + "," + symbol + ",9," + (i + 1) + ",10,1\n");
    }
    return Files.writeString(directory.resolve(name), text);
  }

  private static RecordedMarket read(Path... paths) throws IOException {
    return MarketFiles.read(
        MarketFiles.list(List.of(paths)), FileOptions.NONE, Set.of(), name -> Pricing.USUAL);
  }
}
