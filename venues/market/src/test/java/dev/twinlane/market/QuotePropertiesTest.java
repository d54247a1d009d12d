package dev.twinlane.market;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.feed.book.Books;
import dev.twinlane.feed.book.TickSink;
import dev.twinlane.io.MalformedException;
import java.io.IOException;
import java.io.StringReader;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Writes random trades in a random dialect, and reads them back. */
class QuotePropertiesTest {
  private static final List<LongFunction<String>> TIMES =
      List.of(
          ns -> "" + ns,
          ns -> BigDecimal.valueOf(ns, 9).toPlainString(),
          ns -> BigDecimal.valueOf(ns, 6).toPlainString(),
          ns -> format(ns, "yyyyMMdd HHmmssSSSSSSSSS", 0),
          ns -> Instant.EPOCH.plusNanos(ns).toString(),
          ns -> format(ns, "yyyy-MM-dd HH:mm:ss.SSSSSSSSSxxx", -5),
          ns -> format(ns, "dd.MM.yyyy H:mm:ss.SSSSSSSSS", 0));

  @Property(seed = "3", tries = 300)
  void everyDialectGivesBackItsTrades(@ForAll long seed) throws IOException {
    List<String> expected = new ArrayList<>();

    assertThat(read(write(new Random(seed), expected))).isEqualTo(expected);
  }

  @Property(seed = "4", tries = 1000)
  void damageIsEitherReadOrRefusedWithItsLine(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    StringBuilder text = new StringBuilder(write(random, new ArrayList<>()));
    String likely = "\",;.:-+eE 09\n\0";
    text.setCharAt(
        random.nextInt(text.length()),
        random.nextBoolean() ? likely.charAt(random.nextInt(likely.length())) : (char) seed);
    text.setLength(random.nextBoolean() ? text.length() : random.nextInt(text.length()));
    try {
      assertThat(read(text.toString())).allMatch(tick -> tick.matches("\\d+ .+ [1-9]\\d* [^-].*"));
    } catch (MalformedException e) {
      assertThat(e.getMessage()).matches("line \\d+: [ -~]+");
    }
  }

  private static String write(Random random, List<String> expected) {
    String separator = "" + ",;\t|".charAt(random.nextInt(4));
    String quote = random.nextBoolean() ? "\"" : "";
    char mark = separator.equals(",") || random.nextBoolean() ? '.' : ',';
    String lineEnd = random.nextBoolean() ? "\n" : "\r\n";
    LongFunction<String> time = TIMES.get(random.nextInt(TIMES.size()));
    List<Integer> order = new ArrayList<>(List.of(0, 1, 2, 3, 4));
    Collections.shuffle(order, random);
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("Time", "Ticker", "Trade Price", "qty", "remark"));
    long timeNs = random.nextLong(1_000_000_000_000_000_000L, 2_000_000_000_000_000_000L);
    for (int i = 0; i < 30; i++) {
      timeNs += random.nextLong(1L << random.nextInt(1, 48));
      String symbol = "S" + random.nextInt(3);
      long price = random.nextLong(1, 1L << random.nextInt(1, 40));
      BigDecimal size = BigDecimal.valueOf(random.nextInt(1, 1_000_000), 3);
      rows.add(
          List.of(
              time.apply(timeNs),
              symbol,
              BigDecimal.valueOf(price, 4).toPlainString().replace('.', mark),
              size.toPlainString().replace('.', mark),
              "x"));
      expected.add(timeNs + " " + symbol + " " + price + " " + size.doubleValue());
    }
    return rows.stream()
        .map(row -> order.stream().map(i -> quote + row.get(i) + quote).toList())
        .map(cells -> String.join(separator, cells))
        .collect(Collectors.joining(lineEnd));
  }

  private static String format(long timeNs, String pattern, int hours) {
    return DateTimeFormatter.ofPattern(pattern)
        .format(Instant.EPOCH.plusNanos(timeNs).atOffset(ZoneOffset.ofHours(hours)));
  }

  private static List<String> read(String text) throws IOException {
    List<String> ticks = new ArrayList<>();
    TickSink sink =
        new NamingSink(
            (timeNs, symbol, kind, price, size) ->
                ticks.add(timeNs + " " + symbol + " " + price + " " + size));
    new TextFile(new StringReader(text), FileOptions.NONE)
        .read("X", null, new Books(sink), note -> {});
    return ticks;
  }
}
