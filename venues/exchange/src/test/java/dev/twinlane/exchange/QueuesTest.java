package dev.twinlane.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Side;
import dev.twinlane.api.TickKind;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Ticks;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QueuesTest {
  /** A step is an order or a tick, as its kind, price and size. Each story is mirrored to sell. */
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          trades eat the queue first   | bid 99 50, new 99 30, trade 99 40, trade 99 15, trade 99 99 | 5 25
          later size is behind         | bid 99 50, new 99 30, bid 99 500, trade 99 60              | 10
          the queue is at most a quote | bid 99 50, new 99 30, bid 99 20, trade 99 25               | 5
          a trade counts once          | bid 99 50, new 99 30, trade 99 20, bid 99 30, trade 99 31  | 1
          a better price is first      | bid 98 50, new 99 30, bid 99 70, trade 99 8                | 8
          a worse price waits to be seen | bid 100 5, new 99 30, trade 99 70, bid 99 40, trade 99 41 | 1
          a level that goes is empty   | bid 99 50, new 99 30, bid 98 9, bid 99 70, trade 99 8      | 8
          a halt moves nobody up       | bid 99 50, new 99 30, bid 0 0, bid 99 50, trade 99 51      | 1
          nor does one of both sides | ask 101 5, bid 99 50, new 99 30, bid 0 0, ask 0 0, ask 101 5, bid 99 50, trade 99 51 | 1
          a side that empties alone is empty | ask 101 5, bid 99 50, new 99 30, bid 0 0, trade 99 8 | 8
          and what comes then is behind | ask 101 5, bid 99 50, new 99 30, bid 0 0, bid 99 70, trade 99 8 | 8
          a quote that was used up is empty | bid 99 50, take 99 50, new 99 30, trade 99 8         | 50 8
          a trade beyond it fills      | bid 99 50, new 99 30, trade 98 7                           | 7
          an opposite quote fills      | bid 99 50, new 99 30, ask 99 7                             | 7
          with no quotes, only beyond  | new 99 30, trade 99 500, trade 98 7                        | 7
          a smaller order keeps its place | bid 99 50, new 99 30, bid 99 90, replace 99 20, trade 99 55 | 5
          a larger order loses it      | bid 99 50, new 99 30, bid 99 90, replace 99 31, trade 99 92 | 2
          own orders wait for each other | bid 99 50, new 99 30, bid 99 60, new 99 30, trade 99 95  | 30 5
          """)
  void aRestingOrderFillsInItsTurn(String claim, String story, String expected) {
    for (Side side : Side.values()) {
      assertThat(String.join(" ", fills(story, side)))
          .as("%s: %s", side, claim)
          .isEqualTo(expected);
    }
  }

  private static List<String> fills(String story, Side side) {
    List<String> fills = new ArrayList<>();
    LocalExchange exchange =
        new LocalExchange(
            1,
            symbol -> null,
            0,
            report -> {
              if (report.type == Report.Type.FILL) {
                fills.add(Long.toString(report.fillQuantity));
              }
            });
    exchange.keepQueues();
    Order order = new Order();
    for (String step : story.split(", ", -1)) {
      String[] words = step.toUpperCase(Locale.ROOT).split(" ", -1);
      long written = Long.parseLong(words[1]);
      long price = side == Side.BUY || written == 0 ? written : 200 - written;
      long size = Long.parseLong(words[2]);
      if (words[0].matches("NEW|REPLACE|TAKE")) {
        order.kind = words[0].equals("REPLACE") ? Order.Kind.REPLACE : Order.Kind.NEW;
        order.side = words[0].equals("TAKE") ? side.opposite() : side;
        order.id++;
        order.rootId = order.kind == Order.Kind.NEW ? order.id : order.rootId;
        order.price = price;
        order.quantity = size;
        exchange.onOrder(0, order);
      } else {
        TickKind quote = words[0].equals("BID") == (side == Side.BUY) ? TickKind.BID : TickKind.ASK;
        TickKind kind = words[0].equals("TRADE") ? TickKind.TRADE : quote;
        exchange.onTick(0, Ticks.firstWord(kind, 0, price), size);
      }
    }
    return fills;
  }
}
