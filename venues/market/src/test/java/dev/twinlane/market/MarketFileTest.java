package dev.twinlane.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.feed.book.ItchWriter;
import dev.twinlane.io.BadInputException;
import dev.twinlane.wire.Pricing;
import dev.twinlane.wire.Ticks;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MarketFileTest {
  private static final String LOBSTER =
      """
      34200.5,1,11,100,5000,1
      34200.500000001,1,12,50,5100,-1
      34201,2,11,30,5000,1
      34201.25,4,12,50,5100,-1
      34202.123456789012,5,0,7,5050,1
      34203,7,0,0,1,-1
      34204,3,999,10,4000,1
      34205,6,-1,900,5010,-1
      """;
  private static final List<String> LOBSTER_TICKS =
      List.of(
          "0 XYZ BID 100 5000",
          "1 XYZ ASK 50 5100",
          "500000000 XYZ BID 70 5000",
          "750000000 XYZ TRADE 50 5100",
          "750000000 XYZ ASK 0 0",
          "1623456789 XYZ TRADE 7 5050",
          "4500000000 XYZ TRADE 900 5010");

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "XYZ_2012-06-21_34200000_57600000_message_50.csv, '', 2012-06-21T13:30:00.500Z",
    "XYZ_2012-06-21_34200000_57600000_message_50.csv, Europe/Stockholm, 2012-06-21T07:30:00.500Z",
    "01302020.NASDAQ_ITCH50, '', 2020-01-30T14:30:00.500Z",
    "S013020-v50.txt, '', 2020-01-30T14:30:00.500Z",
    "XYZ_20200130.csv, UTC, 2020-01-30T09:30:00.500Z",
    "XYZ_34200000.csv, '', 1970-01-01T09:30:00.500Z"
  })
  void timesFromMidnightAreOfTheDayInTheFilesName(String name, String zone, Instant first)
      throws IOException {
    FileOptions options = new FileOptions(Map.of(), "", zone, "", 0, 0, List.of());
    RecordedMarket market =
        MarketFile.read(Files.writeString(directory.resolve(name), LOBSTER), options);

    assertThat(Instant.EPOCH.plusNanos(market.openTimeNs())).isEqualTo(first);
  }

  @Test
  void aTimeZoneWithoutADayIsRefused() throws IOException {
    Path file = Files.writeString(directory.resolve("XYZ.csv"), LOBSTER);
    FileOptions options = new FileOptions(Map.of(), "", "America/Chicago", "", 0, 0, List.of());

    assertThatThrownBy(() -> MarketFile.read(file, options)).hasMessageContaining("holds no date");
  }

  @Test
  void itchGivesTopOfBookChangesAndTradesForEachSymbol() throws IOException {
    ItchWriter itch =
        new ItchWriter()
            .other('S', 12)
            .other('O', 48)
            .other('z', 290)
            .add(1, 'S', 10, "QUIET", 900)
            .add(2, 'B', 100, "BUSY", 500)
            .addAttributed(3, 'B', 20, "BUSY", 500)
            .add(4, 'B', 5, "BUSY", 400)
            .execute(2, 30)
            .executeAt(2, 10, 'Y', 501)
            .executeAt(2, 10, 'N', 501)
            .cancel(2, 50)
            .replace(3, 5, 25, 450)
            .delete(5)
            .delete(999)
            .execute(999, 1)
            .hiddenTrade(9, "BUSY", 470)
            .cross(0, "BUSY", 0)
            .cross(700, "BUSY", 480)
            .other('B', 19);

    Market market = load(itch.bytes(), 1, Market.NEVER_NS - 1);

    assertThat(market.symbols()).containsExactly("BUSY", "QUIET");
    assertThat(ticks(market))
        .containsExactly(
            "0 QUIET ASK 10 900",
            "0 BUSY BID 100 500",
            "0 BUSY BID 120 500",
            "0 BUSY TRADE 30 500",
            "0 BUSY BID 90 500",
            "0 BUSY TRADE 10 501",
            "0 BUSY BID 80 500",
            "0 BUSY BID 70 500",
            "0 BUSY BID 20 500",
            "0 BUSY BID 25 450",
            "0 BUSY BID 5 400",
            "0 BUSY TRADE 9 470",
            "0 BUSY TRADE 700 480");
  }

  @Test
  void aHaltedSymbolHasNoQuotesUntilEveryHaltIsLifted() throws IOException {
    ItchWriter itch =
        new ItchWriter()
            .tradingAction("X", 'T')
            .add(1, 'B', 10, "X", 500)
            .operationalHalt("X", 'B', 'H')
            .add(2, 'S', 10, "X", 600)
            .tradingAction("X", 'H')
            .tradingAction("X", 'Q')
            .add(3, 'S', 5, "X", 550)
            .operationalHalt("X", 'Q', 'H')
            .tradingAction("X", 'T')
            .delete(1)
            .operationalHalt("X", 'Q', 'T');
    String lobster = "1,1,1,10,500,1\n1,7,0,0,-1,-1\n1,7,0,0,0,-1\n1,1,2,5,510,1\n1,7,0,0,1,-1";

    assertThat(ticks(load(itch.bytes(), 1, 1)))
        .containsExactly(
            "0 X BID 10 500", "0 X ASK 10 600", "0 X BID 0 0", "0 X ASK 0 0", "0 X ASK 5 550");
    assertThat(ticks(load(utf8(lobster), 1, 1)))
        .containsExactly("0 XYZ BID 10 500", "0 XYZ BID 0 0", "0 XYZ BID 5 510");
  }

  @Test
  void lobsterQuotesComeFromTheOrderBookFileBesideTheMessages() throws IOException {
    Path messages =
        Files.writeString(
            directory.resolve("XYZ_2012-06-21_message_1.csv"),
            "1,1,1,10,500,1\n1,4,9,7,600,-1\n1,3,8,3,610,-1\n");
    Path book = directory.resolve("XYZ_2012-06-21_orderbook_1.csv");
    String rows = "600,7,500,10\n610,3,500,10\n9999999999,0,500,10\n";
    assertThatThrownBy(() -> MarketFile.read(messages, FileOptions.NONE))
        .hasMessageContaining("too shallow");

    for (String form : List.of(rows, "ask;size;bid;size\r\n" + rows.replace(',', ';'))) {
      Files.writeString(book, form);
      assertThat(ticks(MarketFile.read(messages, FileOptions.NONE)))
          .containsExactly(
              "0 XYZ ASK 7 600",
              "0 XYZ BID 10 500",
              "0 XYZ TRADE 7 600",
              "0 XYZ ASK 3 610",
              "0 XYZ ASK 0 0");
    }
    Files.writeString(book, rows);
    assertThatThrownBy(() -> MarketFile.read(book, FileOptions.NONE))
        .hasMessageContaining("give the _message_ file");
    for (var misfit :
        Map.of(
                rows + "1,1,1,1",
                "more rows",
                "600,7,500,10",
                "line 2: in the order book file",
                "600,7,490,10",
                "do not belong together",
                "600,7,5.1,10",
                "the bid price is '5.1'",
                rows + "\"1\"x,1",
                "is damaged")
            .entrySet()) {
      Files.writeString(book, misfit.getKey());
      assertThatThrownBy(() -> MarketFile.read(messages, FileOptions.NONE))
          .isInstanceOf(BadInputException.class)
          .hasMessageContaining(misfit.getValue());
    }
  }

  @Test
  void aLobsterFileWhoseLevelsOftenVanishIsRefusedWhateverItsName() {
    StringBuilder rows = new StringBuilder();
    for (int id = 1; id <= 20; id++) {
      rows.append("1,1,%d,10,500,%d\n".formatted(id, id % 2 == 0 ? 1 : -1));
    }

    assertRefused(utf8(rows.toString()), "19 of its best levels were deleted out of sight");
  }

  @Test
  void aBadItchMessageIsNamedByItsOffset() {
    byte[] good = new ItchWriter().add(1, 'B', 10, "X", 5).delete(1).bytes();
    ItchWriter backwards = new ItchWriter().add(1, 'B', 10, "X", 5);
    backwards.timeNs--;

    assertRefused(Arrays.copyOf(good, good.length - 1), "byte 38: the file ends inside a message");
    assertRefused(backwards.delete(1).bytes(), "byte 38: the time goes backwards");
    assertRefused(
        new ItchWriter().other('A', 30).bytes(), "byte 0: type A has 36 bytes in ITCH 5.0, not 30");
    assertRefused(
        new ItchWriter().add(1, 'B', 10, "X", 5).cancel(1, 11).bytes(),
        "order 1 has 10 shares, not 11");
    assertRefused(new ItchWriter().add(1, 'Z', 10, "X", 5).bytes(), "neither B nor S");
    assertRefused(new ItchWriter().other('S', 12).bytes(), "no quotes or trades");
    assertRefused(
        new ItchWriter().add(1, 'B', 10, "X", 5).executeAt(1, 1, '?', 5).bytes(),
        "byte 38: the printable flag is neither Y nor N");
  }

  @Test
  void aFirstRowOfThousandsOfCellsIsRead() throws IOException {
    String wide = LOBSTER.replaceFirst("\n", ",1".repeat(20_000) + "\n");
    assertThat(ticks(load(wide.getBytes(StandardCharsets.UTF_8), 1, Market.NEVER_NS - 1)))
        .isEqualTo(LOBSTER_TICKS);
  }

  @Test
  void aLobsterCrossOfNoSharesIsNoTrade() throws IOException {
    byte[] file = (LOBSTER + "34206,6,-1,0,0,-1\n").getBytes(StandardCharsets.UTF_8);
    assertThat(ticks(load(file, 1, Market.NEVER_NS - 1))).isEqualTo(LOBSTER_TICKS);
  }

  @Test
  void lobsterReadsTheSameHoweverItWasSaved() throws IOException {
    ByteArrayOutputStream gzipped = new ByteArrayOutputStream();
    try (GZIPOutputStream out = new GZIPOutputStream(gzipped)) {
      out.write(utf8(LOBSTER));
    }
    List<byte[]> forms =
        List.of(
            utf8(LOBSTER),
            utf8("\uFEFF" + LOBSTER.replace("\n", "\r\n\r\n") + ",,,,,\n  \n"),
            utf8("Time,Type,OrderID,Size,Price,Direction\n" + LOBSTER.replace(",", " , ").strip()),
            utf8(LOBSTER.replaceAll("[^,\n]+", "\"$0\"").replace("\n", ",null\n")),
            utf8(LOBSTER.replace(',', ';').replace('.', ',')),
            utf8(LOBSTER.replaceAll(",-?\\d+", "$0.0")),
            utf8(LOBSTER.replace(',', ';')),
            utf8(LOBSTER.replace("34200.500000001", "3.4200500000001E+04")),
            LOBSTER.replace(',', '\t').getBytes(StandardCharsets.UTF_16),
            gzipped.toByteArray());
    for (byte[] form : forms) {
      assertThat(ticks(load(form, 1, Market.NEVER_NS - 1))).isEqualTo(LOBSTER_TICKS);
    }
  }

  @Test
  void lobsterLevelsThatVanishedOutOfSightAreDropped() throws IOException {
    String rows =
        "1,1,1,10,900,1\n1,1,2,10,800,1\n1,1,3,10,700,1\n1,1,4,5,900,-1\n1,4,3,4,700,1\n1,3,1,10,900,1";

    assertThat(ticks(load(utf8(rows), 1, 1)))
        .containsExactly(
            "0 XYZ BID 10 900",
            "0 XYZ BID 10 800",
            "0 XYZ ASK 5 900",
            "0 XYZ BID 10 700",
            "0 XYZ TRADE 4 700",
            "0 XYZ BID 6 700");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "34206,1,20,100,50.25,1|line 10: the price (in 1/10,000 dollar) is '50.25'",
        "34206,1,2.0E+7,100,5000,1|line 10: the order ID is '2.0E+7'",
        "09:30:06,1,20,100,5000,1|line 10: the time is '09:30:06'",
        "3.42E+04,1,20,100,5000,1|line 10: the time is '3.42E+04'",
        "34206,8,20,100,5000,1|line 10: the event type is '8'",
        "34206,1,20,100,5000,0|line 10: the side is 0",
        "34206,1,11,100,5000,1|line 10: order 11 is added twice",
        "34199,1,20,100,5000,1|line 10: the time goes backwards",
        "34206;1;20;100;5000;1|line 10: a LOBSTER message has 6 columns",
        "34206,\"1\"x,20,100,5000,1|line 10: a stray quote"
      })
  void aBadLobsterRowIsNamedByItsLineEvenPastTheDuration(String row, String message) {
    assertRefused(utf8(LOBSTER + "\n" + row + "\n"), message);
  }

  @Test
  void aMissingOrEmptyFileIsRefused() {
    assertRefused(new byte[0], "no quotes or trades");
    assertThatThrownBy(() -> MarketFile.read(directory.resolve("none"), FileOptions.NONE))
        .isInstanceOf(BadInputException.class)
        .hasMessageEndingWith("none: there is no such file");
  }

  @Test
  void speedScalesTimeFromTheFirstTickAndAnEndlessFeedRepeats() throws IOException {
    assertThat(ticks(load(utf8(LOBSTER), 10, 60_000_000)))
        .containsExactly("0 XYZ BID 100 5000", "0 XYZ ASK 50 5100", "50000000 XYZ BID 70 5000");

    Market endless = load(utf8(LOBSTER), 1, Market.NEVER_NS);
    assertThat(endless.timeNs(7 * 1000 + 2)).isEqualTo(4_501_000_000L * 1000 + 500_000_000);
    assertThat(endless.ticksBefore(endless.timeNs(7002))).isEqualTo(7002);
    assertThat(endless.size(7002)).isEqualTo(70);
  }

  private Market load(byte[] content, double speed, long durationNs) throws IOException {
    return MarketFile.read(
        Files.write(directory.resolve("XYZ_1.dat"), content),
        FileOptions.NONE,
        speed,
        durationNs,
        Set.of(),
        name -> Pricing.USUAL);
  }

  private void assertRefused(byte[] content, String message) {
    assertThatThrownBy(() -> load(content, 1, 1))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("XYZ_1.dat: ")
        .hasMessageContaining(message);
  }

  private static byte[] utf8(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }

  static List<String> ticks(Market market) {
    List<String> ticks = new ArrayList<>();
    for (long tick = 0; market.timeNs(tick) != Market.NEVER_NS; tick++) {
      long word = market.firstWord(tick, market.timeNs(tick));
      String symbol = market.symbols().get(Ticks.symbol(word));
      ticks.add(
          "%d %s %s %d %d"
              .formatted(
                  market.timeNs(tick),
                  symbol,
                  Ticks.kind(word),
                  market.size(tick),
                  Ticks.price(word)));
    }
    return ticks;
  }
}
