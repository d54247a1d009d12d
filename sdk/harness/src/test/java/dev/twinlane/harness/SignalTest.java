package dev.twinlane.harness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.api.Context;
import dev.twinlane.api.Prices;
import dev.twinlane.api.Signal;
import dev.twinlane.api.Strategy;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class SignalTest {
  /** Buys what it is told to. */
  public static class Obedient implements Strategy {
    @Override
    public void onSignal(Context context, Signal signal) {
      context.log("signal {} has {} keys", signal.number(), signal.keyCount());
      if (signal.isWhole("shares")) {
        context.buy(0, signal.whole("shares", 0), Prices.of(signal.decimal("limit", 100)));
      }
    }
  }

  @Test
  void anOrderAtASignalIsFreshAndNumbersOutlastAFailover() {
    try (Harness market = Harness.of(Obedient.class).symbols("XYZ").start()) {
      market.trade("XYZ", 100, 1).advance(Duration.ofSeconds(1));
      market.signal(Map.of("shares", 5.0, "limit", 99.5)).expectOrder("BUY 5 XYZ at 99.5");
      market
          .signal(Map.of("shares", "5.5"))
          .signal(Map.of("shares", "1e999999999"))
          .expectNoOrders();
      assertThatThrownBy(() -> market.signal(Map.of("", 1))).hasMessageContaining("a key has");
      Map<String, Integer> wide = new TreeMap<>();
      for (int i = 0; i < 5000; i++) {
        wide.put("S" + i, i);
      }
      assertThat(market.failover().signal(wide).log().toString())
          .contains("signal 4 has 5000 keys");
    }
  }
}
