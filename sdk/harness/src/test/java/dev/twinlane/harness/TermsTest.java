package dev.twinlane.harness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Context;
import dev.twinlane.api.OrderEvent;
import dev.twinlane.api.Prices;
import dev.twinlane.api.Side;
import dev.twinlane.api.Strategy;
import dev.twinlane.api.Tick;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class TermsTest {
  /** Sends an order of each rarer kind, and logs what it hears. */
  public static class Prober implements Strategy {
    @Override
    public void onOpen(Context context) {
      context.order(Side.BUY, 0, 100, Prices.of(10)).atOpen().profile(2).send();
    }

    @Override
    public void onQuote(Context context, Tick ask) {
      context.order(Side.BUY, 0, 1, ask.price()).postOnly().send();
    }

    @Override
    public void onClose(Context context) {
      context.marketOrder(Side.BUY, 0, 1).atClose().send();
    }

    @Override
    public void onRejected(Context context, OrderEvent event) {
      context.log(event.reason().name());
    }

    @Override
    public void onBust(Context context, OrderEvent fill) {
      context.log("bust of {}, holding {}", fill.quantity(), context.position(0));
    }

    @Override
    public void onRestated(Context context, OrderEvent event) {
      context.log("{} rest", event.leavesQuantity());
    }
  }

  @Test
  void anOpeningOrderIsFilledRestatedCorrectedAndBusted() {
    try (Harness market = Harness.of(Prober.class).symbols("A").start()) {
      SentOrder order = market.expectOrder("BUY 100 A at 10 ON OPEN");
      market.fill(order, 30, 10).restate(order, 20, 9).fill(order).failover();
      market.correct(order, 5, 9).bust(order);

      assertThat(order.profile()).isEqualTo(2);
      assertThat(market.log()).containsExactly("bust of 20, holding 30", "bust of 5, holding 30");
      assertThat(market.realizedPnl("A")).isZero();
    }
  }

  /** Sends an order for the opening auction at the close, and another a minute before the open. */
  public static class EarlyBird implements Strategy {
    @Override
    public void onClose(Context context) {
      onTimer(context, 0);
      context.setTimer(0, context.timeNs() + 59 * 60_000_000_000L);
    }

    @Override
    public void onTimer(Context context, int timer) {
      context.order(Side.BUY, 0, 100, Prices.of(10)).atOpen().send();
    }

    @Override
    public void onRejected(Context context, OrderEvent event) {
      context.log(event.reason().name());
    }
  }

  @Test
  void anOrderRestsForTheAuctionOnlyShortlyBeforeTheOpen() {
    Instant close = Instant.parse("2027-01-05T13:30:00Z");
    try (Harness market = Harness.of(EarlyBird.class).symbols("A").time(close).start()) {
      market.closeMarket().expectOrder("BUY 100 A at 10 ON OPEN");
      market.hours(close.plusSeconds(3600), close.plusSeconds(7200)).advance(Duration.ofHours(1));

      market.openMarket().fill(market.expectOrder("BUY 100 A at 10 ON OPEN"));

      assertThat(market.log()).containsExactly("AUCTION_OVER");
      assertThat(market.position("A")).isEqualTo(100);
    }
  }

  @Test
  void theExchangeRefusesWhatWouldTakeOrHasMissedItsAuction() {
    try (Harness market = Harness.of(Prober.class).symbols("A").start()) {
      market.ask("A", 11, 5).closeMarket();

      market.expectOrders(
          "BUY 100 A at 10 ON OPEN", "BUY 1 A at 11 POST ONLY", "BUY 1 A at market ON CLOSE");
      assertThat(market.log()).containsExactly("WOULD_TAKE", "AUCTION_OVER");
    }
  }
}
