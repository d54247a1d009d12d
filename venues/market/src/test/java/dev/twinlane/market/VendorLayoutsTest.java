package dev.twinlane.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files that parse cleanly, but whose cells mean something other than they seem to. */
class VendorLayoutsTest {
  private static final String QUOTE_HEADER = "time,bid,bid_size,ask,ask_size\n";

  private static final FileOptions THIRD =
      new FileOptions(Map.of(), "", "", "", 0, 0, List.of(), Reading.THIRD);

  @TempDir Path directory;

  @Test
  void changesToABookGiveTheirQuotesAndOnlyTheTrades() throws IOException {
    String rows =
        """
        time,action,side,price,size,bid_px_00,bid_sz_00,ask_px_00,ask_sz_00
        9:30,A,B,2,1,2,1,3,9
        9:30,C,B,1,5,2,1,3,9
        9:30,T,A,3,4,2,1,3,5
        """;
    FileOptions noKind = new FileOptions(Map.of("kind", ""), "", "", "", 0, 0, List.of());

    assertThat(ticks(rows))
        .containsExactly(
            "0 X ASK 9 30000", "0 X BID 1 20000", "0 X TRADE 4 30000", "0 X ASK 5 30000");
    assertThatThrownBy(() -> read(rows, noKind)).hasMessageContaining("that is no trade");
  }

  @Test
  void aSizeOfZeroEmptiesASideWhateverItsPrice() throws IOException {
    for (String price : List.of("", "9223372036854775807", "NaN")) {
      assertThat(ticks(QUOTE_HEADER + "9:30,2,1,3,1\n9:30,2,1," + price + ",0"))
          .containsExactly("0 X ASK 1 30000", "0 X BID 1 20000", "0 X ASK 0 0");
    }
  }

  @Test
  void rowsOfOneSideEachLeaveTheOtherStanding() throws IOException {
    String rows = QUOTE_HEADER + "9:30,2,1,0,0\n9:30,0,0,3,1\n9:30,2,4,0,0\n9:30,0,0,3,0";

    assertThat(ticks(rows))
        .containsExactly("0 X BID 1 20000", "0 X ASK 1 30000", "0 X BID 4 20000", "0 X ASK 0 0");
    assertThat(read(rows, FileOptions.NONE).notes())
        .anyMatch(note -> note.contains("one side each"));
  }

  @Test
  void theAdvisedScaleKeepsEveryPriceAndAnotherSaysWhatItLoses() throws IOException {
    String rows = "time,price\n9:30,0.00001\n9:30,0.00000921";

    assertThatThrownBy(() -> ticks(rows)).hasMessageContaining("--price-scale 10000 ");
    assertThatThrownBy(() -> read(rows, scaled(1)))
        .hasMessageContainingAll("rounds it to 0", "--price-scale 10000 ");
    assertThat(read(rows, scaled(10)).notes())
        .anyMatch(note -> note.contains("rounded, by up to 8.6%") && note.contains("scale 10000 "));
    assertThat(read(rows, scaled(10_000)).notes()).noneMatch(note -> note.contains("rounded"));
  }

  @Test
  void theNumbersOfASymbolThatIsLeftOutAreNotRead() throws IOException {
    FileOptions only = new FileOptions(Map.of(), "", "", "", 0, 0, List.of("A"));

    assertThat(MarketFileTest.ticks(read("time,sym,price,size\n9:30,A,1,1\n9:30,A-B,-0.1,1", only)))
        .containsExactly("0 A TRADE 1 10000");
  }

  @Test
  void aClockWithoutColonsIsNeverTakenForACount() {
    FileOptions nanos = new FileOptions(Map.of(), "ns", "", "", 0, 0, List.of());

    assertThatThrownBy(() -> read("time,price\n095959500000000,1", nanos))
        .hasMessageContaining("--time-format hms");
  }

  @Test
  void localTimesRunOnThroughAChangeOfTheClocks() throws IOException {
    FileOptions newYork = new FileOptions(Map.of(), "", "America/New_York", "", 0, 0, List.of());
    String rows =
        "time,price\n2024-11-03 01:59:59,1\n2024-11-03 01:00:00,1\n2024-11-03T06:00:01Z,1\n"
            + "1730613602,1\n2024-11-03 02:00:00,1";
    RecordedMarket market = read(rows, newYork);

    assertThat(Instant.EPOCH.plusNanos(market.openTimeNs())).isEqualTo("2024-11-03T05:59:59Z");
    assertThat(MarketFileTest.ticks(market))
        .map(tick -> Long.parseLong(tick.substring(0, tick.indexOf(' '))) / Times.SECOND_NS)
        .containsExactly(0L, 1L, 2L, 3L, 3601L);
    assertThatThrownBy(() -> ticks(rows)).hasMessageContaining("--time-zone");
    assertThatThrownBy(() -> read("time,price\n2024-03-10 02:30,1", newYork))
        .hasMessageContaining("the clocks skipped it");
  }

  private static FileOptions scaled(double scale) {
    return new FileOptions(Map.of(), "", "", "", scale, 0, List.of());
  }

  private List<String> ticks(String content) throws IOException {
    return MarketFileTest.ticks(read(content, FileOptions.NONE));
  }

  private RecordedMarket read(String content, FileOptions options) throws IOException {
    return MarketFile.read(Files.writeString(directory.resolve("X.csv"), content), options);
  }

  @Test
  void shareClassesAreSymbolsOfTheirOwn() throws IOException {
    String rows = "time,sym_root,sym_suffix,price,size\n9:30,Z,B,4,1\n9:30,Z,A,600,1\n9:30,Z,,7,1";

    assertThat(ticks(rows))
        .containsExactly("0 Z.B TRADE 1 40000", "0 Z.A TRADE 1 6000000", "0 Z TRADE 1 70000");
  }

  @Test
  void contractsThatShareASymbolAreRefusedUntilTheyAreToldApart() throws IOException {
    String rows = "time,symbol,strike,price,size\n9:30,Z,50,4,1\n9:30,Z,55,2,1";

    assertThatThrownBy(() -> ticks(rows)).hasMessageContainingAll("line 3", "strike", "suffix=3");
    assertThat(read(rows, column("suffix", "3")).symbols()).containsExactly("Z.50", "Z.55");
    assertThat(read(rows, column("suffix", "")).symbols()).containsExactly("Z");
  }

  @Test
  void aLastPriceBesideTheQuotesIsATradeOnlyWhenItChanges() throws IOException {
    String rows =
        "time,bid,ask,last,last_size\n9:30,2,3,9,1\n9:30,2,3,9,1\n9:30,2,3,3,5\n9:30,2,3,3,5";

    assertThat(trades(rows)).containsExactly("0 X TRADE 5 30000");
    assertThat(read(rows, FileOptions.NONE).notes()).anyMatch(note -> note.contains("last trade"));
    assertThat(trades("time,bid,ask,price\n9:30,2,3,9\n9:30,2,3,9")).isEmpty();
    assertThat(
            settledAs("trade", "time,bid,ask,last\n9:30,2,3,\n9:30,2,3,3\n9:30,2,3,\n9:30,2,3,3"))
        .hasSize(2);
    assertThat(trades("time,bid,ask,price,size\n9:30,2,3,3,1\n9:30,2,3,3,1")).hasSize(2);
  }

  @Test
  void anEmptyCellAmongRepeatedLastPricesTradesNothingAgain() throws IOException {
    String head = "time,bid,ask,last,last_size\n";
    String repeated = "9:30,2,3,9,1\n9:30,2,3,,\n9:30,2,3,9,1\n9:30,2,3,9,1\n";
    String changed = "9:30,2,3,3,5\n9:30,2,3,,\n9:30,2,3,3,5\n9:30,2,3,,\n9:30,2,3,2,5";

    assertThat(settledAs("last", head + repeated + changed))
        .containsExactly("0 X TRADE 5 30000", "0 X TRADE 5 20000");
    assertThat(read(head + "9:30,2,3,9,1\n9:30,2,3,,\n9:30,2,3,9,1", THIRD).notes())
        .anyMatch(note -> note.contains("is a new trade"));
  }

  @Test
  void aZeroAmongRepeatedLastPricesTradesNothingAgain() throws IOException {
    String rows = "time,bid,ask,last,last_size\n9:30,2,3,9,1\n9:30,2,3,0,0\n9:30,2,3,9,1";

    assertThat(settledAs("last", rows)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {",", "0,0", "0.00,1", "$0,0", "0E-8,0", "7,0"})
  void gapsOfAnyLengthAmongRepeatedLastPricesTradeNothingAgain(String gap) throws IOException {
    String repeated = "\n9:30,2,3,9,1";
    String missing = "\n9:30,2,3," + gap;
    for (String rows :
        List.of(
            (repeated.repeat(9) + missing).repeat(100),
            (repeated + missing).repeat(500),
            (repeated + missing.repeat(3)).repeat(250),
            repeated.repeat(300) + missing.repeat(9000) + (repeated + missing).repeat(50))) {
      assertThat(settledAs("last", "time,bid,ask,last,last_size" + rows + "\n9:30,2,3,3,5"))
          .containsExactly("0 X TRADE 5 30000");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {",", "0,0"})
  void equalTradesBothCountWhereOnlyTradesHaveALastPrice(String gap) throws IOException {
    StringBuilder rows = new StringBuilder("time,bid,ask,last,last_size");
    for (int trade = 0; trade < 300; trade++) {
      rows.append(("\n9:30,2,3," + gap).repeat(3)).append("\n9:30,2,3,3,").append(1 + trade / 2);
    }

    assertThat(settledAs("trade", rows.toString())).hasSize(300);
  }

  @Test
  void aFewTradesAmongManyZerosAllCount() throws IOException {
    String zeros = "\n9:30,2,3,0,0".repeat(200);

    assertThat(
            settledAs(
                "trade", "time,bid,ask,last,last_size" + (zeros + "\n9:30,2,3,3,5").repeat(3)))
        .hasSize(3);
  }

  @Test
  void aMergedFileMayHaveItsFirstTradeLate() throws IOException {
    String quote = "\n9:30,2,3,0,0";
    String rows = "time,bid,ask,price,size" + quote.repeat(9000) + "\n9:30,0,0,3,5" + quote;

    assertThat(ticks(rows)).hasSize(3);
  }

  @Test
  void yesterdaysLastPriceBesideAnEmptyBookIsNoTrade() throws IOException {
    String rows = "\n9:29,0,0,9,7".repeat(5) + "\n9:30,2,3,0,0".repeat(5);

    assertThat(trades("time,bid,ask,last,last_size" + rows)).isEmpty();
  }

  @Test
  void aPriceOfSizeZeroDoesNotHideTheNextTrade() throws IOException {
    assertThat(trades("time,bid,ask,last,last_size\n9:30,2,3,9,1\n9:30,2,3,3,0\n9:30,2,3,3,1"))
        .containsExactly("0 X TRADE 1 30000");
  }

  @ParameterizedTest
  @ValueSource(strings = {"price,size,x", "last,last_size,x", "last,volume,x", "price,size,kind"})
  void zerosInTheUnusedCellsOfAMergedFileReadAsEmptyOnes(String headings) throws IOException {
    String rows =
        "time,bid,bid_size,ask,ask_size,"
            + headings
            + "\n9:30,2,5,3,5,_,_,quote"
            + "\n9:30,_,_,_,_,3,1,trade".repeat(2)
            + "\n9:30,_,_,_,_,3,2,trade\n9:30,2,4,3,5,_,_,quote\n9:30,0,0,0,0,_,_,quote";

    assertThat(ticks(rows.replace(",_", ",0")))
        .hasSize(8)
        .isEqualTo(ticks(rows.replace(",_", ",")));
  }

  @Test
  void aBookThatEmptiesBesideARepeatedLastPriceIsEmpty() throws IOException {
    assertThat(ticks("time,bid,ask,last\n9:30,2,3,9\n9:30,0,0,9\n9:30,0,0,9"))
        .hasSize(4)
        .noneMatch(tick -> tick.contains("TRADE"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"$0.00", "0E-8", "+0"})
  void aZeroForTheOtherSideIsNoNewsHoweverItIsSpelled(String zero) throws IOException {
    String rows = "time,bid,ask\n9:30,2,_\n9:30,_,4\n9:30,3,_\n9:30,_,5";

    assertThat(ticks(rows.replace("_", zero))).hasSize(4).isEqualTo(ticks(rows.replace("_", "")));
  }

  @Test
  void aRunningVolumeTradesWhatItRisesBy() throws IOException {
    String rows =
        "time,bid,ask,last,%s\n9:30,2,3,3,500\n9:30,2,3,3,500\n9:30,2,3,3,502\n9:30,2,3,2,509";

    for (String heading : List.of("volume", "cum_volume")) {
      assertThat(trades(rows.formatted(heading)))
          .containsExactly("0 X TRADE 2 30000", "0 X TRADE 7 20000");
    }
    assertThat(trades("time,bid,ask,last,volume\n9:30,2,3,,0\n9:30,2,3,3,4"))
        .containsExactly("0 X TRADE 4 30000");
  }

  @Test
  void aVolumeThatMayBeEitherIsRefusedUntilItIsNamed() throws IOException {
    StringBuilder rising = new StringBuilder("time,price,volume");
    for (int total = 100; total < 110; total++) {
      rising.append("\n9:30,3,").append(total);
    }
    String rows = rising.toString();

    assertThatThrownBy(() -> ticks(rows)).hasMessageContainingAll("size=3", "total=3");
    assertThat(read(rows, column("size", "3")).size(0)).isEqualTo(100);
    assertThat(read(rows, column("total", "3")).size(0)).isEqualTo(1);
  }

  @Test
  void nothingTradesWhileATotalStandsStill() throws IOException {
    String head = "time,price,size,cum_volume\n";

    assertThat(trades(head + "9:30,3,5,900\n9:30,3,5,900\n9:30,3,5,0\n9:30,3,5,900\n9:30,3,2,902"))
        .containsExactly("0 X TRADE 2 30000");
    assertThat(trades(head + "9:30,3,5,5\n9:30,3,5,10")).hasSize(2);
    assertThat(
            settledAs(
                "last", "time,bid,ask,last,last_size\n9:30,2,3,9,1\n9:30,2,3,9,0\n9:30,2,3,9,1"))
        .isEmpty();
  }

  @Test
  void aTotalIsRefusedThoughItShowsLateOrFalls() {
    StringBuilder many = new StringBuilder("time,symbol,last,volume");
    StringBuilder rolling = new StringBuilder("time,bid,ask,last,volume");
    for (int round = 0; round < 12; round++) {
      rolling.append("\n9:30,2,3,9,").append(90_000 - 7 * round);
      for (int symbol = 0; symbol < 5000; symbol++) {
        many.append("\n9:30,S").append(symbol).append(",9,").append(50_000 + round);
      }
    }

    assertThatThrownBy(() -> ticks(many.toString())).hasMessageContaining("looks like a total");
    assertThatThrownBy(() -> ticks(rolling.toString())).hasMessageContaining("looks like a total");
  }

  @Test
  void aPutAndACallAreNotOneSymbol() {
    String rows = "time,symbol,right,price,size\n9:30,Z,P,4,1\n9:30,Z,C,2,1";

    assertThatThrownBy(() -> ticks(rows)).hasMessageContaining("two instruments");
  }

  @Test
  void aSideOfSizeZeroIsEmptyThoughItsRowHasNoPrice() throws IOException {
    String rows =
        "time,type,price,size\n9:30,bid,2,1\n9:30,offer,3,1\n9:30,bid,%1$s,0\n9:30,offer,%1$s,0";

    assertThat(ticks(rows.formatted(""))).hasSize(4).isEqualTo(ticks(rows.formatted("0")));
    assertThat(ticks("time,type,price,size\n9:30,bid,2,1\n9:30,bid,,\n9:30,trade,,0\n9:30,x,,0"))
        .hasSize(1);
  }

  /** The counts are those of release 0.2.0, with which journals were written. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          5 | time,bid,ask,last,size/9:30,2,3,9,1/9:30,2,3,9,1/9:30,2,3,9,1
          4 | time,bid,ask,last,volume/9:30,2,3,9,100/9:30,2,3,9,101
          2 | time,price,size,cum_volume/9:30,3,5,900/9:30,3,5,900
          1 | time,sym_root,sym_suffix,bid,ask/9:30,Z,A,2,/9:30,Z,B,2,
          2 | time,symbol,right,price,size/9:30,Z,P,4,1/9:30,Z,C,2,1
          5 | time,bid,ask,price,size/9:30,2,3,,/9:30,0,0,9,1
          1 | time,type,price,size/9:30,bid,2,1/9:30,bid,,0
          5 | time,bid,ask/9:30,2,$0/9:30,$0,3/9:30,2,$0
          """)
  void theLiteralReadingNeverChanges(int count, String rows) throws IOException {
    FileOptions literal = new FileOptions(Map.of(), "", "", "", 0, 0, List.of(), Reading.SECOND);

    assertThat(read(rows.replace('/', '\n'), literal).tickCount()).isEqualTo(count);
  }

  @Test
  void quotesOfSeveralVenuesAreRefusedUntilTheyAreToldApart() throws IOException {
    String rows = "time,ex,symbol,bid,ask\n9:30,Q,Z,4,5\n9:30,X,Y,1,2\n9:31,X,Z,3,6";

    assertThatThrownBy(() -> ticks(rows))
        .hasMessageContainingAll("line 4", "another venue's", "suffix=2", "venue= ");
    assertThat(read(rows, column("suffix", "2")).symbols()).containsExactly("Z.Q", "Y.X", "Z.X");
    assertThat(read(rows, column("venue", "")).digest()).isEqualTo(read(rows, THIRD).digest());
    assertThat(trades("time,ex,price\n9:30,Q,4\n9:30,X,4")).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"ms, ms, 250000000", "Milliseconds, ms, 250000000", "TIME_M_NANO, ns, 250"})
  void aColumnThatMayBePartOfTheTimeIsRefusedUntilItIsNamed(String heading, String unit, long ns)
      throws IOException {
    String rows = "time," + heading + ",price\n9:30:00,0,4\n9:30:00,250,5";

    assertThatThrownBy(() -> ticks(rows)).hasMessageContainingAll(heading, "ms=2");
    assertThat(read(rows, column(unit, "2")).timeNs(1)).isEqualTo(ns);
    assertThat(read(rows, column("ms", "")).timeNs(1)).isZero();
    assertThat(read(rows, THIRD).timeNs(1)).isZero();
    assertThatThrownBy(() -> read(rows + "\n9:30:01,1000,5", column("ms", "2")))
        .hasMessageContainingAll("line 4", "less than a second");
  }

  /**
   * Returns the trades of a file that is refused until the role of its fourth column is given. The
   * third reading must go on guessing the same.
   */
  private List<String> settledAs(String role, String rows) throws IOException {
    assertThatThrownBy(() -> ticks(rows)).hasMessageContainingAll("last=4", "trade=4");
    List<String> trades = trades(rows, column(role, "4"));
    assertThat(trades(rows, THIRD)).isEqualTo(trades);
    return trades;
  }

  private List<String> trades(String rows) throws IOException {
    return trades(rows, FileOptions.NONE);
  }

  private List<String> trades(String rows, FileOptions options) throws IOException {
    return MarketFileTest.ticks(read(rows, options)).stream()
        .filter(tick -> tick.contains("TRADE"))
        .toList();
  }

  private static FileOptions column(String role, String heading) {
    return new FileOptions(Map.of(role, heading), "", "", "", 0, 0, List.of());
  }
}
