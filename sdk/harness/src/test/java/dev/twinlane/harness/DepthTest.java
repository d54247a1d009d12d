package dev.twinlane.harness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Context;
import dev.twinlane.api.Depth;
import dev.twinlane.api.Setup;
import dev.twinlane.api.Side;
import dev.twinlane.api.Strategy;
import dev.twinlane.api.Tick;
import dev.twinlane.api.TradingStatus;
import dev.twinlane.api.TradingStatuses;
import org.junit.jupiter.api.Test;

class DepthTest {
  /** Logs all that it hears, but asks for nothing. */
  public static class Listener implements Strategy {
    @Override
    public void onTick(Context context, Tick tick) {
      context.log("tick");
    }

    @Override
    public void onDepth(Context context, int symbol) {
      context.log("depth");
    }

    @Override
    public void onStatus(Context context, int symbol, TradingStatus status) {
      context.log(status.name());
    }
  }

  public static final class Reader extends Listener {
    private Depth depth;
    private TradingStatuses statuses;

    @Override
    public void declare(Setup setup) {
      depth = setup.depth();
      statuses = setup.tradingStatuses();
      setup.skipTicksWhenLate();
    }

    @Override
    public void onDepth(Context context, int symbol) {
      String text = "bids";
      for (int level = 0; level < depth.levels(symbol, Side.BUY); level++) {
        text += " " + depth.size(symbol, Side.BUY, level);
      }
      context.log(text + ", offer " + depth.price(symbol, Side.SELL, 0));
    }

    @Override
    public void onTicksSkipped(Context context, int symbol, long count) {
      context.log("skipped " + count);
      onDepth(context, symbol);
    }

    @Override
    public void onFeedGap(Context context, long count) {
      context.log(depth.isKnown(1) + " " + statuses.of(1).name());
    }
  }

  private static Harness play(Class<? extends Strategy> type) {
    return Harness.of(type)
        .symbols("AAA", "BBB")
        .start()
        .level("BBB", Side.BUY, 9.98, 20)
        .level("BBB", Side.BUY, 9.99, 10)
        .level("BBB", Side.SELL, 10.01, 5)
        .level("BBB", Side.SELL, 10.01, 5)
        .status("BBB", TradingStatus.PAUSED)
        .status("BBB", TradingStatus.PAUSED)
        .level("BBB", Side.BUY, 9.99, 0);
  }

  @Test
  void aStrategyThatAsksHearsEachChangeOnceAndKnowsNothingAfterAGap() {
    assertThat(play(Reader.class).feedGap(3).log())
        .containsExactly(
            "bids 20, offer 0",
            "bids 10 20, offer 0",
            "bids 10 20, offer 100100",
            "PAUSED",
            "bids 20, offer 100100",
            "false UNKNOWN");
  }

  @Test
  void anyOtherHearsNothing() {
    assertThat(play(Listener.class).log()).isEmpty();
  }

  @Test
  void aLateOneSkipsToTheLatestLevels() {
    Harness harness = Harness.of(Reader.class).symbols("AAA").start();
    harness.fallBehind().level("AAA", Side.BUY, 9, 1).level("AAA", Side.BUY, 8, 2).catchUp();

    assertThat(harness.log()).containsExactly("skipped 2", "bids 1 2, offer 0");
  }
}
