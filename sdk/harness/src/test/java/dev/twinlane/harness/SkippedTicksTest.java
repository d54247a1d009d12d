package dev.twinlane.harness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.api.Context;
import dev.twinlane.api.OrderEvent;
import dev.twinlane.api.Prices;
import dev.twinlane.api.Setup;
import dev.twinlane.api.Side;
import dev.twinlane.api.Signal;
import dev.twinlane.api.Strategy;
import dev.twinlane.api.Tick;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SkippedTicksTest {
  /** Logs what it hears. It bids at the open, and hedges a fill at the last price. */
  public static final class Listener implements Strategy {
    @Override
    public void declare(Setup setup) {
      if (setup.parameters().flag("skips", true)) {
        setup.skipTicksWhenLate();
      }
    }

    @Override
    public void onTick(Context context, Tick tick) {
      context.log("{} at {}", tick.size(), tick.price() / Prices.of(1));
      if (tick.size() == 100) {
        context.buy(tick.symbol(), 100, tick.price());
        context.setTimer(0, context.timeNs() + 1);
      }
    }

    @Override
    public void onTicksSkipped(Context context, int symbol, long count) {
      context.log("skipped {} of {}", count, symbol);
    }

    @Override
    public void onFill(Context context, OrderEvent fill) {
      context
          .order(Side.SELL, fill.symbol(), fill.quantity(), context.lastPrice(fill.symbol()))
          .mustSend()
          .send();
    }

    @Override
    public void onTimer(Context context, int timer) {
      context.log("timer");
    }

    @Override
    public void onSignal(Context context, Signal signal) {
      context.log("signal");
    }

    @Override
    public void onClose(Context context) {
      context.log("close");
    }
  }

  private final Harness market = Harness.of(Listener.class).symbols("A", "B").start();

  @AfterEach
  void close() {
    market.close();
  }

  @Test
  void itGetsTheLatestOfEachSymbolAndKindInTheirOrderEvenAfterAFailover() {
    market.fallBehind().bid("A", 10, 1).trade("B", 50, 2).ask("A", 12, 3).bid("A", 9, 4);
    market.failover().bid("A", 11, 0).catchUp().bid("A", 8, 6);

    assertThat(market.log())
        .containsExactly("skipped 2 of 0", "3 at 12", "0 at 11", "2 at 50", "6 at 8");
  }

  @Test
  void nothingElseWaitsAndAHedgeGoesByTheLatestPrice() {
    SentOrder bid = market.trade("A", 100, 100).expectOrder("BUY 100 A at 100");
    market.fallBehind().trade("A", 101, 1).trade("A", 102, 2);
    market.advance(Duration.ofSeconds(5)).signal(Map.of("a", 1)).fill(bid, 40, 100);

    market.expectOrder("SELL 40 A at 102");
    assertThat(market.log()).containsExactly("100 at 100", "timer", "signal");
  }

  @Test
  void anOrderOnAPriceThatIsStillTheLatestDoesNotExpire() {
    market.fallBehind().trade("A", 100, 100).advance(Duration.ofSeconds(5)).catchUp();

    market.expectOrder("BUY 100 A at 100");
  }

  @Test
  void theCloseOvertakesNoTick() {
    market.fallBehind().trade("B", 50, 1).trade("B", 51, 2).closeMarket();

    assertThat(market.log()).containsExactly("skipped 1 of 1", "2 at 51", "close");
  }

  @Test
  void pullingQuotesLeavesAHedge() {
    SentOrder bid = market.trade("A", 100, 100).expectOrder("BUY 100 A at 100");
    SentOrder hedge = market.trade("A", 101, 1).fill(bid, 40, 100).expectOrder("SELL 40 A at 101");

    assertThat(market.pullQuotes().openOrderCount()).isEqualTo(1);
    assertThat(market.cancel(hedge).openOrderCount()).isZero();
  }

  @Test
  void noStrategyLosesATickUnasked() {
    try (Harness strict =
        Harness.of(Listener.class).symbols("A").parameter("skips", false).start()) {
      assertThatThrownBy(strict::fallBehind).hasMessageContaining("skipTicksWhenLate");
    }
  }
}
