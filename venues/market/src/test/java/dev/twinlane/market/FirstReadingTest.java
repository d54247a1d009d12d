package dev.twinlane.market;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.feed.book.ItchWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The ticks are those of release 0.1.0, with which journals were written. */
class FirstReadingTest {
  private static final FileOptions FIRST = options(Map.of(), "", 0);

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          5 | time,bid,ask/9:30,2,0/9:30,0,3/9:30,2,0
          2 | time,bid,ask/9:30,2,3/11:30,2,3
          2 | time,bid,ask,bid_size,ask_size/9:30,2,3,1,1/9:30,,,0,0
          1 | time,side,price/9:30,bid,2
          1 | time,level,price/9:30,1,2
          """)
  void oneSidedRowsPausesAndSignsOfDepthMeanNothingMore(int count, String rows) throws IOException {
    assertThat(ticks("X.csv", rows, FIRST)).hasSize(count);
  }

  @Test
  void anAskThatEmptiesAtAHigherPriceGoesFirst() throws IOException {
    assertThat(ticks("X.csv", "time,bid,ask,ask_size/9:30,2,3,1/9:30,4,5,0", FIRST).get(2))
        .isEqualTo("0 X ASK 0 0");
  }

  @Test
  void theOptionsAreTakenAtTheirWord() throws IOException {
    FileOptions options = options(Map.of("kind", ""), "s", 1e-4);

    assertThat(ticks("X.csv", "time,action,bid,ask,price/100000,add,0.1,3,2", options)).hasSize(2);
  }

  @Test
  void itchHasNoHalts() throws IOException {
    ItchWriter itch =
        new ItchWriter()
            .add(1, 'B', 10, "X", 500)
            .tradingAction("X", 'H')
            .operationalHalt("X", 'Q', 'H');
    Path file = Files.write(directory.resolve("day.itch"), itch.bytes());

    assertThat(MarketFile.read(file, FIRST).tickCount()).isOne();
  }

  @Test
  void lobsterHasNoHaltsAndNoOrderBookAndMayBeShallow() throws IOException {
    Files.writeString(directory.resolve("X_orderbook_1.csv"), "600,1,550,1\n".repeat(40));
    // Each order shows that the one before it was deleted out of sight.
    StringBuilder rows = new StringBuilder("1,7,0,0,-1,-1");
    for (int id = 1; id < 20; id += 2) {
      rows.append("/1,1,%d,10,500,1/1,1,%d,10,500,-1".formatted(id, id + 1));
    }

    assertThat(ticks("X_message_1.csv", rows.toString(), FIRST))
        .hasSize(39)
        .startsWith("0 X BID 10 500", "0 X BID 0 0", "0 X ASK 10 500");
  }

  private List<String> ticks(String name, String rows, FileOptions options) throws IOException {
    Path file = Files.writeString(directory.resolve(name), rows.replace('/', '\n'));
    return MarketFileTest.ticks(MarketFile.read(file, options));
  }

  private static FileOptions options(Map<String, String> columns, String format, double scale) {
    return new FileOptions(columns, format, "", "", scale, 0, List.of(), Reading.FIRST);
  }
}
