package dev.twinlane.exchange;

import static dev.twinlane.exchange.Rig.amend;
import static dev.twinlane.exchange.Rig.order;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Reason;
import dev.twinlane.api.Side;
import dev.twinlane.api.TickKind;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import dev.twinlane.wire.Ticks;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Auctions, post-only orders, self-trade prevention and surprises. The market is 90 to 110. */
class TermsTest {
  private final List<String> story = new ArrayList<>();
  private LocalExchange exchange = open(0);
  private long nowNs;
  private long bought;

  private LocalExchange open(double surpriseRatio) {
    exchange = new LocalExchange(1, symbol -> null, surpriseRatio, this::hear);
    tick(TickKind.BID, 90);
    tick(TickKind.ASK, 110);
    return exchange;
  }

  private void hear(Report report) {
    bought += report.bought();
    if (report.type != Report.Type.ACCEPTED) {
      story.add(
          report.type
              + " "
              + report.order.id
              + (report.type.isTrade()
                  ? ": " + report.fillQuantity + " at " + report.fillPrice
                  : "")
              + (report.reason == Reason.NONE ? "" : " " + report.reason));
    }
  }

  private void tick(TickKind kind, long price) {
    exchange.onTick(++nowNs, Ticks.firstWord(kind, 0, price), 30);
  }

  private void send(Order order, Consumer<Order> terms) {
    order.causeTimeNs = nowNs;
    terms.accept(order);
    exchange.onOrder(nowNs, order);
  }

  @Test
  void ordersForTheOpenGetTheFirstTradesPriceUnlessTheyKnewIt() {
    Consumer<Order> atOpen = order -> order.auction = Order.Auction.OPEN;
    send(order(1, Side.BUY, 50, 0), atOpen);
    send(order(2, Side.SELL, 50, 101), atOpen);
    tick(TickKind.TRADE, 100);
    send(order(3, Side.BUY, 50, 120), atOpen.andThen(order -> order.causeTimeNs--));
    send(order(4, Side.BUY, 50, 120), atOpen);

    assertThat(story)
        .containsExactly(
            "FILL 1: 50 at 100", "CANCELLED 2", "FILL 3: 50 at 100", "REJECTED 4 AUCTION_OVER");
  }

  @Test
  void ordersForTheCloseFillThenAndNeverAfter() {
    Consumer<Order> atClose = order -> order.auction = Order.Auction.CLOSE;
    send(order(1, Side.SELL, 50, 0), atClose);
    send(order(2, Side.BUY, 50, 101), atClose);
    tick(TickKind.TRADE, 100);
    tick(TickKind.TRADE, 102);
    exchange.close(nowNs);
    send(order(3, Side.BUY, 10, 120), atClose);

    assertThat(story)
        .containsExactly("FILL 1: 50 at 102", "CANCELLED 2", "REJECTED 3 AUCTION_OVER");
  }

  @Test
  void aPostOnlyOrderNeverTakesEvenByAReplace() {
    send(order(1, Side.BUY, 10, 110), order -> order.postOnly = true);
    send(order(2, Side.BUY, 10, 109), order -> order.postOnly = true);
    send(amend(Order.Kind.REPLACE, 3, 2, 10, 110), order -> {});
    tick(TickKind.TRADE, 109);

    assertThat(story)
        .containsExactly("REJECTED 1 WOULD_TAKE", "REJECTED 3 WOULD_TAKE", "FILL 2: 10 at 109");
  }

  @Test
  void anOrderKeepsItsFillsAndEndsWhereItMeetsItsOwnGroupButAReplaceLeavesItResting() {
    Consumer<Order> ours = order -> order.selfTradeGroup = 1;
    send(order(1, Side.SELL, 10, 111), ours.andThen(order -> order.strategy = 1));
    send(order(2, Side.BUY, 50, 111), ours);
    send(order(3, Side.BUY, 10, 100), ours);
    send(amend(Order.Kind.REPLACE, 4, 3, 10, 111), order -> {});
    send(order(5, Side.SELL, 10, 90), ours);
    send(order(6, Side.SELL, 10, 90), order -> order.selfTradeGroup = 2);
    tick(TickKind.TRADE, 100);

    assertThat(story)
        .containsExactly(
            "FILL 2: 30 at 110",
            "CANCELLED 2 SELF_TRADE",
            "REJECTED 4 SELF_TRADE",
            "CANCELLED 5 SELF_TRADE",
            "FILL 6: 10 at 90",
            "FILL 3: 10 at 100");
  }

  @Test
  void surprisesAreOverByTheClose() {
    open(1);
    for (int id = 1; id <= 10; id++) {
      send(order(id, Side.BUY, 50, 110), order -> {});
    }
    exchange.close(nowNs);

    long corrected = story.stream().filter(line -> line.endsWith("15 at 110 CORRECTION")).count();
    assertThat(corrected).isBetween(1L, 9L);
    assertThat(bought).isEqualTo(15 * corrected);
    assertThat(story).contains("RESTATED 10");
  }
}
