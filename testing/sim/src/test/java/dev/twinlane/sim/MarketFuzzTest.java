package dev.twinlane.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.BadInputException;
import dev.twinlane.market.FileOptions;
import dev.twinlane.market.MarketFile;
import dev.twinlane.market.RecordedMarket;
import dev.twinlane.wire.Ticks;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/** A spoiled market data file gives ticks that are in range and in order, or one line of error. */
class MarketFuzzTest {
  private static final int FILES_PER_SEED = 10;

  /** Messages A, F, E, C, X, U, P, Q and D, each with its length, locate, tracking and time. */
  private static final String ITCH =
      """
      0024 41 0001 0000 000000001000 0000000000000001 42 00000064 58595a2020202020 00001388
      0028 46 0001 0000 000000002000 0000000000000002 53 00000064 58595a2020202020 00001400 41424344
      001f 45 0001 0000 000000003000 0000000000000001 0000000a 0000000000000001
      0024 43 0001 0000 000000004000 0000000000000002 0000000a 0000000000000002 59 000013f0
      0017 58 0001 0000 000000005000 0000000000000001 0000000a
      0023 55 0001 0000 000000006000 0000000000000002 0000000000000003 00000032 00001410
      002c 50 0001 0000 000000007000 0000000000000000 42 00000005 58595a2020202020 000013c0 0000000000000003
      0028 51 0001 0000 000000008000 00000000000003e8 58595a2020202020 000013c0 0000000000000004 43
      0013 44 0001 0000 000000009000 0000000000000001
      """;

  private static final List<byte[]> SAMPLES =
      List.of(
          HexFormat.of().parseHex(ITCH.replaceAll("\\s", "")),
          text(
              """
              34200.004241176,1,11,100,5000,1
              34200.1,1,12,80,5100,-1
              34201,2,11,10,5000,1
              34202,4,12,30,5100,-1
              34203,5,0,7,5050,1
              34204,7,0,0,-1,-1
              34205,3,11,90,5000,1
              """),
          text(
              """
              symbol,timestamp,ask_amount,ask_price,bid_price,bid_amount
              XYZ,1582329601096000,0.84,9682,9681.92,0.67
              ABC,1582329601196000,12,96.5,96.25,3
              XYZ,1582329602096000,1e-3,9683,9681.5,2.125
              """),
          text(
              """
              Trades of one day
              Date;Time;Price;Size
              25.03.2024;09:30:00,125;"1.234,50";10
              25.03.2024;09:30:01;1.234,75;2,5
              26.03.2024;10:00:00;1.235,00;7
              """),
          text(
              """
              time,price,size
              2024-03-25T09:30:00.123456789+01:00,$10.5,100
              2024-03-25T08:30:01Z,10.75,"1,200"
              """),
          text(
              """
              time\tbid\task
              3/25/2024 9:30:00 AM\t1.0812\t1.0815
              3/25/2024 1:30:00 PM\t1.0813\t1.0814
              """));

  @TempDir Path directory;

  @Test
  void theSamplesThemselvesAreRead() throws IOException {
    for (byte[] sample : SAMPLES) {
      assertThat(read(sample).tickCount()).isGreaterThan(1);
    }
  }

  @TestFactory
  Stream<DynamicTest> aSpoiledFileIsReadOrRefusedInOneLine() {
    return Fuzz.seeds(200, this::trial);
  }

  private void trial(Fuzz fuzz) throws IOException {
    for (int file = 0; file < FILES_PER_SEED; file++) {
      byte[] bytes = fuzz.dice.pick(SAMPLES);
      for (int changes = fuzz.dice.between(1, 3); changes > 0; changes--) {
        bytes = fuzz.dice.oneIn(3) ? fuzz.spoil(bytes) : fuzz.spoilText(bytes);
      }
      try {
        check(read(fuzz.dice.oneIn(10) ? fuzz.spoil(gzip(bytes)) : bytes));
      } catch (BadInputException refused) {
        assertThat(refused.getMessage().replace(directory.toString(), ""))
            .matches("/XYZ.csv: [ -~]{10,500}")
            .doesNotContain("Exception", ": null");
      }
    }
  }

  private RecordedMarket read(byte[] bytes) throws IOException {
    return MarketFile.read(Files.write(directory.resolve("XYZ.csv"), bytes), FileOptions.NONE);
  }

  private static void check(RecordedMarket market) {
    for (long tick = 0; tick < market.tickCount(); tick++) {
      long timeNs = market.timeNs(tick);
      assertThat(timeNs).isGreaterThanOrEqualTo(tick == 0 ? 0 : market.timeNs(tick - 1));
      assertThat(Ticks.symbol(market.firstWord(tick, timeNs))).isLessThan(market.symbolCount());
      assertThat(market.size(tick)).isBetween(0L, Ticks.MAX_SIZE);
    }
  }

  private static byte[] gzip(byte[] bytes) throws IOException {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (OutputStream out = new GZIPOutputStream(packed)) {
      out.write(bytes);
    }
    return packed.toByteArray();
  }

  private static byte[] text(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }
}
