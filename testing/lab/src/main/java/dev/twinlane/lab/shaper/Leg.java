package dev.twinlane.lab.shaper;

import java.util.concurrent.atomic.LongAdder;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The live conditions of one {@link Hop}, shared by all the connections on it. */
final class Leg {
  /** Written by the control thread, read by a relay thread. */
  volatile Trouble trouble = Trouble.NONE;

  final LongAdder carriedBytes = new LongAdder();
  final long delayNs;
  final @Nullable Bottleneck bottleneck;
  private final long jitterNs;

  Leg(long delayNs, long jitterNs, @Nullable Bottleneck bottleneck) {
    this.delayNs = delayNs;
    this.jitterNs = jitterNs;
    this.bottleneck = bottleneck;
  }

  long drawDueNs(long sentNs, RandomGenerator random) {
    return trouble.arrivalNs(
        sentNs + delayNs + (jitterNs == 0 ? 0 : random.nextLong(jitterNs + 1)));
  }
}
