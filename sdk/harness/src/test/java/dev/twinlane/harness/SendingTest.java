package dev.twinlane.harness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Context;
import dev.twinlane.api.Prices;
import dev.twinlane.api.Side;
import dev.twinlane.api.Strategy;
import dev.twinlane.api.Tick;
import dev.twinlane.wire.Deployment;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The harness sends what a cluster would. */
class SendingTest {
  /** Sends one order at a feed gap, one at the close, and a hedge at each quote. */
  public static class Reacting implements Strategy {
    @Override
    public void onFeedGap(Context context, long missedItems) {
      context.buy(0, 1, Prices.of(100));
    }

    @Override
    public void onClose(Context context) {
      if (context.parameters().flag("atClose", false)) {
        context.sell(0, 2, Prices.of(105));
      }
    }

    @Override
    public void onQuote(Context context, Tick quote) {
      context.order(Side.SELL, 0, 3, quote.price()).mustSend().send();
    }
  }

  /** A gap leaves no price, so a buy needs the widest band. */
  private static Harness withoutABand() {
    return Harness.of(Reacting.class).symbols("XYZ").priceBandBps(1_000_000).start();
  }

  @Test
  void anOrderAtAFeedGapIsFresh() {
    try (Harness market = withoutABand()) {
      market.trade("XYZ", 100, 1).advance(Duration.ofSeconds(1)).feedGap(5);
      market.expectOrder("BUY 1 XYZ at 100");
    }
  }

  @Test
  void anOrderThatWouldArriveAtItsLimitIsNotSent() {
    try (Harness market = withoutABand()) {
      market.trade("XYZ", 100, 1).loseSite().feedGap(5);
      assertThat(market.openOrderCount()).isOne();
      market.advance(Duration.ofNanos(Deployment.Limits.DEFAULTS.maxAgeNs()));
      market.failover().expectNoOrders();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 17})
  void anOrderSentAtTheCloseDoesNotRestOverNight(int hours) {
    try (Harness market =
        Harness.of(Reacting.class).symbols("XYZ").parameter("atClose", true).start()) {
      market.trade("XYZ", 100, 1).closeMarket();
      market.fill(market.expectOrder("SELL 2 XYZ at 105"), 1, 105);
      assertThat(night(market, hours).openOrderCount()).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 17})
  void aHedgeThatAnOutageHeldBackIsNotSentOnTheNextDay(int hours) {
    try (Harness market = Harness.of(Reacting.class).symbols("XYZ").start()) {
      night(market.loseSite().bid("XYZ", 100, 1).closeMarket(), hours).failover().expectNoOrders();
      market.bid("XYZ", 101, 1).expectOrder("SELL 3 XYZ at 101");
    }
  }

  private static Harness night(Harness market, int hours) {
    return (hours == 0 ? market : market.advance(Duration.ofHours(hours))).openMarket();
  }
}
