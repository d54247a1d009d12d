package dev.twinlane.lab.shaper;

import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The live conditions of one {@link Hop}, shared by all the connections on it. */
final class Leg {
  /** Written by the control thread, read by a relay thread. */
  volatile Trouble trouble = Trouble.NONE;

  final long delayNs;
  final @Nullable Bottleneck bottleneck;
  private final long jitterNs;

  Leg(long delayNs, long jitterNs, @Nullable Bottleneck bottleneck) {
    this.delayNs = delayNs;
    this.jitterNs = jitterNs;
    this.bottleneck = bottleneck;
  }

  long drawDelayNs(RandomGenerator random) {
    return delayNs + trouble.addedDelayNs() + (jitterNs == 0 ? 0 : random.nextLong(jitterNs + 1));
  }
}
