package dev.twinlane.engine;

import dev.twinlane.api.Strategy;
import dev.twinlane.engine.sandbox.StrategyCode;
import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.MethodHandles;
import java.util.Objects;

/** Makes a copy of {@link TickLoop} for each class of strategy, which is unloaded with it. */
final class TickLoops extends ClassValue<TickLoops.Loop> {
  private static final TickLoops COPIES = new TickLoops();
  private static final Loop COMMON = new TickLoop();

  /** Each method takes a block's entries from {@code first} on, and returns where it stopped. */
  interface Loop {
    /** Delivers at least one tick. The runner must {@link Runner#takesTicksPlainly}. */
    int deliver(Runner runner, long[] words, int first, int end);

    /** Asks for hints, between {@link Runner#beginHints} and {@link Runner#endHints}. */
    int hint(Runner runner, Prefetcher prefetcher, long[] words, int first, int end);
  }

  private TickLoops() {}

  /** Strategies that each need a class of their own share one loop, which is compiled once. */
  static Loop of(Strategy code) {
    return StrategyCode.hasClassOfItsOwn(code) ? COMMON : COPIES.get(code.getClass());
  }

  @Override
  protected Loop computeValue(Class<?> type) {
    try (InputStream in = TickLoops.class.getResourceAsStream("TickLoop.class")) {
      return MethodHandles.lookup()
          .defineHiddenClass(Objects.requireNonNull(in).readAllBytes(), true)
          .lookupClass()
          .asSubclass(Loop.class)
          .getDeclaredConstructor()
          .newInstance();
    } catch (IOException | ReflectiveOperationException e) {
      throw new IllegalStateException("the engine cannot copy its loop over ticks", e);
    }
  }
}
