package dev.twinlane.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.twinlane.api.TickKind;
import dev.twinlane.feed.book.Books;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Checks the readers against public recordings, where those lie beside the checkout. */
class RealFilesTest {
  private final Map<TickKind, long[]> last = new EnumMap<>(TickKind.class);
  private long trades;
  private final Books books = new Books(new NamingSink(this::onTick));

  @Test
  void theItchSampleEndsWithItsKnownBook() throws IOException {
    replay("nasdaq-aapl-2020-01-30.itch50");

    assertThat(trades).isEqualTo(849 + 240);
    assertThat(books.liveOrders()).isEqualTo(215);
    assertThat(last.get(TickKind.BID)).containsExactly(3_201_400, 25);
    assertThat(last.get(TickKind.ASK)).containsExactly(3_203_000, 100);
  }

  @Test
  void theLobsterSampleHasItsKnownTrades() throws IOException {
    replay("AAPL_2012-06-21_34200000_37800000_message_50.csv");

    assertThat(trades).isEqualTo(4067 + 2201);
  }

  @Test
  void theTardisSamplesHaveTheirKnownTotals() {
    RecordedMarket trades =
        MarketFile.read(sample("tardis-btcusdt-trades-2020-02-22.csv"), FileOptions.NONE);
    RecordedMarket quotes =
        MarketFile.read(sample("tardis-btcusdt-quotes-2020-02-22.csv"), FileOptions.NONE);

    assertThat(trades.tickCount()).isEqualTo(9999);
    assertThat(trades.sizeUnit()).isEqualByComparingTo("0.001");
    assertThat(LongStream.range(0, 9999).map(trades::size).sum()).isEqualTo(4_024_301);
    assertThat(quotes.openTimeNs()).isEqualTo(1_582_329_601_096_000_000L);
    assertThat(MarketFileTest.ticks(quotes))
        .startsWith("0 BTCUSDT ASK 840 96820000", "0 BTCUSDT BID 670 96819200");
  }

  private void replay(String name) throws IOException {
    MarketFile.replay(sample(name), FileOptions.NONE, books, note -> {});
  }

  private static Path sample(String name) {
    Path file = Path.of(System.getenv().getOrDefault("TWINLANE_MARKET_DATA", ""), name);
    assumeTrue(Files.exists(file), "the recording is not present");
    return file;
  }

  private void onTick(long timeNs, String symbol, TickKind kind, long price, double size) {
    assertThat(symbol).isEqualTo("AAPL");
    trades += kind == TickKind.TRADE ? 1 : 0;
    last.put(kind, new long[] {price, (long) size});
    long[] bid = last.get(TickKind.BID);
    long[] ask = last.get(TickKind.ASK);
    if (bid != null && ask != null && ask[1] > 0) {
      assertThat(bid[0]).as("the bid at %d", timeNs).isLessThan(ask[0]);
    }
  }
}
