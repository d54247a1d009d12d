package dev.twinlane.gateway.data;

import static org.assertj.core.api.Assertions.assertThat;

import com.paritytrading.philadelphia.FIXMessage;
import dev.twinlane.api.TickKind;
import dev.twinlane.wire.Instrument;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A plain side of a book changes at random, and a venue of each style describes that. */
class ReferenceBookTest {
  private static final int FIXED_DEPTH = 3;

  enum Style {
    SNAPSHOTS,
    TOP_BY_NEW,
    TOP_BY_CHANGE,
    BY_PRICE,
    BY_ID,
    BY_POSITION,
    BY_POSITION_TO_A_FIXED_DEPTH
  }

  private static final class Venue {
    final FixMarketData data = new FixMarketData(List.of(Instrument.named("AAA")), alarm -> {});
    final NavigableMap<Long, Long> book;
    final Style style;
    final TickKind side;
    List<Long> heard = List.of();

    Venue(Style style, TickKind side) {
      this.style = style;
      this.side = side;
      book =
          new TreeMap<>(
              side == TickKind.BID
                  ? Comparator.<Long>reverseOrder()
                  : Comparator.<Long>naturalOrder());
      book.putAll(Map.of(4L, 1L, 5L, 1L, 6L, 1L));
      snapshot();
    }

    boolean showsOnlyTheTop() {
      return style == Style.TOP_BY_NEW || style == Style.TOP_BY_CHANGE;
    }

    void snapshot() {
      send("W", book.keySet().stream().limit(showsOnlyTheTop() ? 1 : 99).map(this::entry).toList());
    }

    /** A size of 0 takes the level away. */
    void set(long price, long size) {
      Long before = size == 0 ? book.remove(price) : book.put(price, size);
      String action = "279=" + (size == 0 ? 2 : before == null ? 0 : 1) + " ";
      if (style == Style.SNAPSHOTS) {
        snapshot();
      } else if (showsOnlyTheTop()) {
        action = style == Style.TOP_BY_NEW ? "279=0 " : "279=1 ";
        send(
            "X",
            List.of(book.isEmpty() ? "279=2 " + entry(price) : action + entry(book.firstKey())));
      } else if (style != Style.BY_POSITION_TO_A_FIXED_DEPTH) {
        send("X", List.of(action + entry(price)));
      } else if (book.headMap(price).size() < FIXED_DEPTH) {
        List<String> entries = new ArrayList<>(List.of(action + entry(price)));
        book.keySet().stream()
            .skip(FIXED_DEPTH - 1)
            .limit(size == 0 ? 1 : 0)
            .forEach(last -> entries.add("279=0 " + entry(last)));
        send("X", entries);
      }
    }

    String entry(long price) {
      String address =
          switch (style) {
            case BY_ID -> " 278=E" + price;
            case BY_POSITION, BY_POSITION_TO_A_FIXED_DEPTH ->
                " 290=" + (book.headMap(price).size() + 1);
            default -> "";
          };
      String terms = " 270=" + price + " 271=" + book.getOrDefault(price, 0L);
      return "269="
          + (side == TickKind.BID ? 0 : 1)
          + address
          + (book.containsKey(price) || address.isEmpty() ? terms : "");
    }

    void send(String type, List<String> entries) {
      FIXMessage message = new FIXMessage(128, 32);
      String text =
          "35=%s 52=20270108-00:00:00.500 55=AAA 268=%d %s"
              .formatted(type, entries.size(), String.join(" ", entries));
      for (String field : List.of(text.split(" "))) {
        String[] parts = field.split("=", 2);
        message.addField(Integer.parseInt(parts[0])).setString(parts[1]);
      }
      data.decode(
          message,
          (timeNs, kind, symbol, price, size) ->
              heard = kind == side ? List.of(price / 10_000, size) : heard);
    }
  }

  @ParameterizedTest
  @EnumSource
  void theQuoteIsAlwaysTheBestLevel(Style style) {
    for (int seed = 0; seed < 100; seed++) {
      Random random = new Random(seed);
      Venue venue = new Venue(style, seed % 2 == 0 ? TickKind.BID : TickKind.ASK);
      if (style == Style.BY_POSITION_TO_A_FIXED_DEPTH) {
        // Nothing tells this style from the last until a level that fell off has come back.
        long better = venue.side == TickKind.BID ? 7 : 3;
        venue.set(better, 1);
        venue.set(better, 0);
      }
      for (int step = 0; step < 300; step++) {
        long price = 1L + random.nextInt(9);
        boolean goes = venue.book.containsKey(price) && random.nextInt(4) > 0;
        venue.set(price, goes ? 0 : 1L + random.nextInt(99));
        Map.Entry<Long, Long> best = venue.book.firstEntry();
        assertThat(venue.heard)
            .as("seed %d, step %d", seed, step)
            .isEqualTo(best == null ? List.of(0L, 0L) : List.of(best.getKey(), best.getValue()));
      }
    }
  }
}
