package dev.twinlane.market;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.io.BadInputException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QuoteFileTest {
  private static final String QUOTES =
      """
      symbol,timestamp,local_timestamp,ask_amount,ask_price,bid_price,bid_amount
      XYZ,1700000000000000,9,0.5,1001.5,1001.25,2
      XYZ,1700000000000001,9,0.5,1001.5,1001,1.25
      XYZ,1700000001000000,9,3,1003,1002,4
      XYZ,1700000002000000,9,,,0,0
      """;
  private static final List<String> TICKS =
      List.of(
          "0 XYZ ASK 50 10015000",
          "0 XYZ BID 200 10012500",
          "1000 XYZ BID 125 10010000",
          "1000000000 XYZ ASK 300 10030000",
          "1000000000 XYZ BID 400 10020000",
          "2000000000 XYZ BID 0 0");

  @TempDir Path directory;

  @Test
  void quotesReadTheSameHoweverTheyWereSaved() throws IOException {
    String european = QUOTES.replace(',', ';').replace('.', ',');
    List<String> forms =
        List.of(
            QUOTES,
            "\uFEFF" + QUOTES.replace("\n", "\r\n\r\n") + ",,,\n",
            "Prices, by symbol\n# exported 2024\n\n" + QUOTES.replace(",", " , ").strip(),
            "sep=|\n" + QUOTES.replace(',', '|').replace("\n", "|\n"),
            QUOTES.replace("ask_price", "Ask ($)").replace("bid_amount", "BID SIZE"),
            QUOTES.replaceAll("[^,\n]+", "\"$0\"").replace("\"100", "\"$1,00"),
            QUOTES.replace("1003", "1.003E+3").replace("1001.25", "1001.2500000000001"),
            european,
            european.replace(";100", ";1.00"),
            european.replace(";100", ";1\u00A000"));
    for (String form : forms) {
      assertThat(MarketFileTest.ticks(read(form))).as(form).isEqualTo(TICKS);
    }
    byte[] wide = QUOTES.replace(',', '\t').getBytes(StandardCharsets.UTF_16);
    assertThat(MarketFileTest.ticks(read(gzip(wide), FileOptions.NONE))).isEqualTo(TICKS);
    assertThat(read(QUOTES).notes()).singleElement().asString().contains("the file's 0.01.");
  }

  @Test
  void oneFileMayHoldQuotesAndTradesInEitherShape() throws IOException {
    RecordedMarket wide =
        read("time,bid,ask,last,volume\n9:30:00,10,11,,\n9:30:01,,,10.5,7\n9:30:02,9,,10.5,0\n");
    RecordedMarket tall = read("time,type,price,size\n9:30,BID,10,1\n9:30,Ask,11,2\n9:31,T,11,3");

    assertThat(MarketFileTest.ticks(wide))
        .containsExactly(
            "0 ABC ASK 4294967295 110000",
            "0 ABC BID 4294967295 100000",
            "1000000000 ABC TRADE 7 105000",
            "2000000000 ABC BID 4294967295 90000");
    assertThat(wide.notes()).hasSize(4).contains("Trades of size 0 are left out.");
    assertThat(MarketFileTest.ticks(tall))
        .containsExactly(
            "0 ABC BID 1 100000", "0 ABC ASK 2 110000", "60000000000 ABC TRADE 3 110000");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          time      | 1706711400.25                       | ''    | 2024-01-31T14:30:00.25Z
          time      | 1706711400250                       | ''    | 2024-01-31T14:30:00.25Z
          time      | 1706711400250000001                 | ''    | 2024-01-31T14:30:00.250000001Z
          time      | 2024-01-31T09:30:00.25-05:00        | ''    | 2024-01-31T14:30:00.25Z
          time      | 2024-01-31 20:00+0530               | ''    | 2024-01-31T14:30:00Z
          time      | 20240131-14:30:07                   | ''    | 2024-01-31T14:30:07Z
          time      | 1/31/2024 2:30:00 PM                | ''    | 2024-01-31T14:30:00Z
          time      | 01.02.2024 14:30:00.000 GMT+0100    | ''    | 2024-02-01T13:30:00Z
          time      | 31 Jan 2024 12:01 am                | ''    | 2024-01-31T00:01:00Z
          time      | 01/02/2024 14:30                    | mdy   | 2024-01-02T14:30:00Z
          time      | 45322.6041666667                    | excel | 2024-01-31T14:30:00Z
          time      | 34200.5                             | s     | 1970-01-01T09:30:00.5Z
          date      | 2024-01-31                          | ''    | 2024-01-31T00:00:00Z
          date,time | 2024.01.31,14:30:00.123             | ''    | 2024-01-31T14:30:00.123Z
          date,time | 2024-01-31,2024-01-31T14:30:00Z     | ''    | 2024-01-31T14:30:00Z
          time      | 095959500000000                     | ''    | 1970-01-01T09:59:59.5Z
          time      | 20240304 093000065                  | ''    | 2024-03-04T09:30:00.065Z
          time      | 20240304093000065                   | ymdhms | 2024-03-04T09:30:00.065Z
          date,time | 20240304,93000                      | hms   | 2024-03-04T09:30:00Z
          date,time | 20240304,93000065                   | hms   | 2024-03-04T09:30:00.065Z
          date,time | 20240304,93000.5                    | hms   | 2024-03-04T09:30:00.5Z
          date,time | 20240131,34200000                   | ms    | 2024-01-31T09:30:00Z
          """)
  void timesAreReadAsVendorsSpellThem(String heading, String time, String format, Instant expected)
      throws IOException {
    FileOptions options = new FileOptions(Map.of(), format, "", "", 0, 0, List.of());
    RecordedMarket market = read(utf8(heading + ",price,size\n" + time + ",1,1\n"), options);

    assertThat(Instant.EPOCH.plusNanos(market.openTimeNs())).isEqualTo(expected);
  }

  @Test
  void optionsNameColumnsScaleNumbersAndChooseSymbols() throws IOException {
    Map<String, String> numbered = Map.of("time", "3", "symbol", "1", "price", "2", "size", "4");
    FileOptions headless = new FileOptions(numbered, "ms", "", ",", 10, 1, List.of("B"));
    FileOptions named =
        new FileOptions(Map.of("price", "CLOSE", "kind", ""), "", "", "", 0, 0, List.of());

    assertThat(MarketFileTest.ticks(read(utf8("A;1;5;1\nB;1,00005;6;1,5\nB;1.000;7;2"), headless)))
        .containsExactly("0 B TRADE 2 100005", "1000000 B TRADE 2 100000000");
    assertThat(MarketFileTest.ticks(read(utf8("Date,Type,Close,Volume\n2024-01-31,x,2,3"), named)))
        .containsExactly("0 ABC TRADE 3 20000");
    assertThatThrownBy(() -> read(utf8("A;1;5;1\nC;1;5;1"), headless))
        .hasMessageEndingWith("no ticks of 'B'; its symbols include A, C");
  }

  @Test
  void symbolsThatOnlyLookAlikeStayApartWithANote() throws IOException {
    RecordedMarket market =
        read("time,sym,price,size\n9:30,\u00C9,1,1\n9:30,E\u0301,1,1\n9:30,\u00E9,1,1");

    assertThat(market.symbols()).containsExactly("\u00C9", "\u00E9");
    assertThat(market.notes()).singleElement().asString().endsWith("look alike, but count as two.");
  }

  @Test
  void sizesKeepAsManyDecimalsAsTheLargestAllows() throws IOException {
    RecordedMarket market = read("time,price,size\n9:30,1,0.00000001\n9:30,1,5000");

    assertThat(market.sizeUnit()).isEqualByComparingTo("0.00001");
    assertThat(List.of(market.size(0), market.size(1))).containsExactly(1L, 500_000_000L);
    assertThat(market.notes()).contains("Some sizes are rounded up.");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          time,price,size                        | the file holds no quotes or trades
          hello~world                            | line 1: 'hello' begins neither
          1700000000,5,1                         | line 1: '1700000000,5,1' begins neither
          ~time,open,close,volume~9:30,1,2,3     | line 2: no column is known to hold the price
          when,price,size~9:30,1,1               | line 1: no column is known to hold the time
          time,bid,bid_size~9:30,1,1             | line 1: no column is known to hold the ask
          time,price,last~9:30,1,1               | line 1: both 'price' and 'last' could be the price
          time,is_snapshot,price~9:30,true,1     | line 1: these are changes to an order book
          time,update_type,price~9:30,set,1      | line 1: these are changes to an order book
          time,side,price~9:30,b,1~9:30,a,2      | line 3: the side is 'a'; these are changes to an order book
          time,action,price~9:30,T,1~9:30,A,1    | line 3: the kind is 'A'; these are changes to an order book
          time,price~20240304 256000,1           | line 2: the time is '20240304 256000'; its digits are not
          time,price~9:30,1~~9:29,1              | line 4: the time goes backwards
          time,price~01/02/2024 9:30,1           | line 2: the time is '01/02/2024 9:30'; the day or the month
          time,price~45322.5,1                   | line 2: the time is '45322.5'; its unit is in doubt
          time,price~1.58233E+15,1               | line 2: the time is '1.58233E+15'; a spreadsheet has dropped
          time,price~2024-02-30,1                | line 2: the time is '2024-02-30'; there is no such date
          time,price~9:30:00,1~9:30:61,1         | line 3: the time is '9:30:61'
          time,price~9:30:00 EST,1               | line 2: the time is '9:30:00 EST'
          time,price~9:30,1~Total,1              | line 3: the time is 'Total'
          date,time,price~2024-01-31,,1          | line 2: the time is empty
          time;price~9:30;1.234                  | line 2: the price is '1.234'; that could be thousands or decimals
          time;price~9:30;1,5~9:30;1.5           | line 3: the price is '1.5'; it must be a number
          time,price~9:30,1,234.5                | line 2: the row has 3 cells, but the table has 2
          time,price,size~9:30,1,1~9:31,1        | line 3: the row has 2 cells, but the table has 3
          time,price~9:30,NaN                    | line 2: the price is 'NaN'
          time,price~9:30,-1                     | line 2: the price is '-1'
          time,price~9:30,0                      | line 2: the price is '0'
          time,price~9:30,1.10345                | line 2: the price is '1.10345'; prices have 4 decimals
          time,price~9:30,5000000000             | line 2: the price is '5000000000'; prices end near
          time,price,size~9:30,,5                | line 2: the price is empty
          time,price,size~9:30,5,                | line 2: the size is empty
          time,symbol,price~9:30,,5              | line 2: the symbol is empty
          time,type,price~9:30,limit,5           | line 2: the kind is 'limit'
          time,price~9:30,1~"9:31"x,1            | line 3: a stray quote
          """)
  void aDoubtfulOrDamagedFileIsRefusedWithItsLine(String content, String message) {
    assertThatThrownBy(() -> read(content.replace('~', '\n')))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("ABC.csv: " + message);
  }

  @Test
  void aGzipFileOfSeveralPartsIsReadWholeOrRefused() throws IOException {
    byte[] first = gzip(utf8("time,price\n9:30,5\n"));
    ByteArrayOutputStream parts = new ByteArrayOutputStream();
    parts.write(first);
    parts.write(gzip(utf8("9:31,6\n")));
    byte[] joined = parts.toByteArray();
    assertThat(read(joined, FileOptions.NONE).tickCount()).isEqualTo(2);

    byte[] cutInSecondHeader = Arrays.copyOf(joined, first.length + 5);
    joined[first.length] ^= 1;
    for (byte[] damaged : List.of(cutInSecondHeader, joined)) {
      assertThatThrownBy(() -> read(damaged, FileOptions.NONE))
          .hasMessageContaining("gzip data is damaged or cut short");
    }
  }

  @Test
  void aPipeReadsLikeAFile() throws Exception {
    Path pipe = directory.resolve("ABC_pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    for (byte[] content : List.of(utf8(QUOTES), gzip(utf8(QUOTES)))) {
      CompletableFuture<Void> writer =
          CompletableFuture.runAsync(
              () -> {
                try {
                  Files.write(pipe, content);
                } catch (IOException e) {
                  throw new UncheckedIOException(e);
                }
              });
      assertThat(MarketFileTest.ticks(MarketFile.read(pipe, FileOptions.NONE))).isEqualTo(TICKS);
      writer.get();
    }
  }

  @Test
  void otherKindsOfFileAreNamed() throws IOException {
    byte[] cut = Arrays.copyOf(gzip(utf8(QUOTES)), 60);
    String endless = "time,price\n9:30,\"" + "x".repeat(3 << 20);

    assertThatThrownBy(() -> read(cut, FileOptions.NONE)).hasMessageContaining("cut short");
    assertThatThrownBy(() -> read("PK\3\4....")).hasMessageContaining("a workbook");
    assertThatThrownBy(() -> read(endless)).hasMessageContaining("line 2: a stray quote");
  }

  @Test
  void aFileLargerThanTheCacheIsReadAtRandom() throws IOException {
    StringBuilder text = new StringBuilder("time,price,size\n");
    for (int i = 0; i < 100_000; i++) {
      text.append(1_700_000_000 + i / 3).append(",1,").append(i + 1).append('\n');
    }
    RecordedMarket market = read(text.toString());

    for (long step = 0; step < 1000; step++) {
      long tick = step * 37_813 % 100_000;
      assertThat(market.size(tick)).isEqualTo(tick + 1);
      assertThat(market.ticksBefore(market.timeNs(tick))).isEqualTo(tick - tick % 3);
    }
    assertThat(market.ticksBefore(Market.NEVER_NS)).isEqualTo(100_000);
  }

  private RecordedMarket read(String content) throws IOException {
    return read(utf8(content), FileOptions.NONE);
  }

  private RecordedMarket read(byte[] content, FileOptions options) throws IOException {
    return MarketFile.read(Files.write(directory.resolve("ABC.csv"), content), options);
  }

  private static byte[] utf8(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }

  private static byte[] gzip(byte[] content) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (GZIPOutputStream out = new GZIPOutputStream(bytes)) {
      out.write(content);
    }
    return bytes.toByteArray();
  }
}
