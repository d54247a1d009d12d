package dev.twinlane.market;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.feed.book.Books;
import dev.twinlane.feed.book.ItchWriter;
import dev.twinlane.io.MalformedException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Writes one random history in both formats, and compares the readers with a naive book. */
class ReaderPropertiesTest {
  @Property(seed = "1", tries = 200)
  void bothReadersAgreeWithANaiveBook(@ForAll long seed) throws IOException {
    Day day = new Day(new Random(seed));

    assertThat(readItch(day.itch.bytes())).isEqualTo(day.expected).isNotEmpty();
    assertThat(readLobster(day.lobsterBytes())).isEqualTo(day.expected);
  }

  @Property(seed = "2", tries = 500)
  void damageIsEitherReadOrRefusedWithItsPlace(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    Day day = new Day(random);
    try {
      assertThat(readItch(damage(day.itch.bytes(), random))).noneMatch(t -> t.contains(" -"));
    } catch (MalformedException e) {
      assertThat(e.getMessage()).matches("ITCH message at byte \\d+: [ -~]+");
    }
    try {
      assertThat(readLobster(damage(day.lobsterBytes(), random))).noneMatch(t -> t.contains(" -"));
    } catch (MalformedException e) {
      assertThat(e.getMessage()).matches("line \\d+: [ -~]+");
    }
  }

  private static byte[] damage(byte[] bytes, Random random) {
    bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
    return random.nextBoolean() ? bytes : Arrays.copyOf(bytes, random.nextInt(bytes.length));
  }

  private static List<String> readItch(byte[] bytes) throws IOException {
    List<String> ticks = new ArrayList<>();
    new ItchReader(collecting(ticks), FileOptions.NONE).read(new ByteArrayInputStream(bytes));
    return ticks;
  }

  private static List<String> readLobster(byte[] bytes) throws IOException {
    List<String> ticks = new ArrayList<>();
    new TextFile(new StringReader(new String(bytes, StandardCharsets.UTF_8)), FileOptions.NONE)
        .read("X", null, collecting(ticks), note -> {});
    return ticks;
  }

  private static Books collecting(List<String> ticks) {
    return new Books(
        new NamingSink(
            (timeNs, symbol, kind, price, size) ->
                ticks.add(timeNs + " " + kind + " " + (long) size + " " + price)));
  }

  private record Resting(int id, int sign, int price, int size) {}

  private static final class Day {
    final ItchWriter itch = new ItchWriter();
    final List<String> expected = new ArrayList<>();
    private final StringBuilder lobster = new StringBuilder();
    private final List<Resting> book = new ArrayList<>();

    Day(Random random) {
      for (int id = 1; id < 120; id++) {
        itch.timeNs += random.nextInt(3) * random.nextLong(1L << 36);
        int sign = random.nextBoolean() ? 1 : -1;
        String before = top(sign);
        List<Resting> side = book.stream().filter(order -> order.sign == sign).toList();
        if (side.isEmpty() || random.nextInt(5) < 2) {
          add(new Resting(id, sign, 1000 - sign * random.nextInt(1, 6), random.nextInt(1, 50)));
        } else {
          reduce(side.get(random.nextInt(side.size())), random);
        }
        if (!top(sign).equals(before)) {
          expected.add(itch.timeNs + (sign > 0 ? " BID " : " ASK ") + top(sign));
        }
      }
    }

    byte[] lobsterBytes() {
      return lobster.toString().getBytes(StandardCharsets.UTF_8);
    }

    private void add(Resting order) {
      book.add(order);
      itch.add(order.id, order.sign > 0 ? 'B' : 'S', order.size, "X", order.price);
      row(1, order, order.size);
    }

    private void reduce(Resting order, Random random) {
      int size = random.nextBoolean() ? order.size : 1 + random.nextInt(order.size);
      if (order.price == bestPrice(order.sign) && random.nextBoolean()) {
        itch.execute(order.id, size);
        row(4, order, size);
        expected.add(itch.timeNs + " TRADE " + size + " " + order.price);
      } else if (size == order.size) {
        itch.delete(order.id);
        row(3, order, size);
      } else {
        itch.cancel(order.id, size);
        row(2, order, size);
      }
      book.remove(order);
      if (size < order.size) {
        book.add(new Resting(order.id, order.sign, order.price, order.size - size));
      }
    }

    private void row(int type, Resting order, int size) {
      lobster.append(
          "%d.%09d,%d,%d,%d,%d,%d\n"
              .formatted(
                  itch.timeNs / 1_000_000_000,
                  itch.timeNs % 1_000_000_000,
                  type,
                  order.id,
                  size,
                  order.price,
                  order.sign));
    }

    private int bestPrice(int sign) {
      return sign
          * book.stream().filter(o -> o.sign == sign).mapToInt(o -> sign * o.price).max().orElse(0);
    }

    private String top(int sign) {
      int price = bestPrice(sign);
      return book.stream().filter(o -> o.price == price).mapToInt(o -> o.size).sum() + " " + price;
    }
  }
}
