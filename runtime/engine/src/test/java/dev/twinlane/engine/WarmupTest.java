package dev.twinlane.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Context;
import dev.twinlane.api.OrderEvent;
import dev.twinlane.api.Strategy;
import dev.twinlane.api.Tick;
import dev.twinlane.engine.artifact.Artifacts;
import dev.twinlane.wire.Deployment;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class WarmupTest {
  private final AtomicInteger ticks = new AtomicInteger();
  private final AtomicInteger fills = new AtomicInteger();

  private static long warm(Strategy code, int runs) {
    AtomicInteger clock = new AtomicInteger();
    return Warmup.run(
        TestLog.deployment(0, Deployment.Limits.DEFAULTS, 7, 8),
        new Artifacts(() -> code, Map.of()),
        runs + 1L,
        clock::getAndIncrement);
  }

  @Test
  void codeGetsTicksAndFillsUntilTimeIsUp() {
    Strategy buyer =
        new Strategy() {
          @Override
          public void onTick(Context context, Tick tick) {
            ticks.incrementAndGet();
            if (tick.timeNs() % 16 == 0) {
              context.buy(tick.symbol(), 1, tick.price());
            }
          }

          @Override
          public void onFill(Context context, OrderEvent fill) {
            fills.incrementAndGet();
          }
        };
    assertThat(warm(buyer, 0)).isZero();
    assertThat(warm(buyer, 100)).isEqualTo(1600);
    assertThat(ticks).as("each that buys runs twice, as in a worker").hasValue(1700);
    assertThat(fills).hasValueBetween(20, 80);
  }

  @Test
  void codeThatThrowsEndsNothingButItsOwnTicks() {
    Strategy thrower =
        new Strategy() {
          @Override
          public void onTick(Context context, Tick tick) {
            throw new IllegalStateException("a bug");
          }
        };
    assertThat(warm(thrower, 100)).isEqualTo(1);
  }
}
