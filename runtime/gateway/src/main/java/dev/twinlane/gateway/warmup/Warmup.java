package dev.twinlane.gateway.warmup;

import java.util.function.LongSupplier;

/**
 * Has the code of orders and takeovers loaded and compiled at a start. Its first use may be a busy
 * open, or the other site's loss.
 */
public final class Warmup {
  private static final int DAYS = 64;

  /** A slow machine gets less, so that the member is soon back. */
  private static final long LONGEST_NS = 1_000_000_000;

  private Warmup() {}

  public static void run(LongSupplier nowNs) {
    long endNs = nowNs.getAsLong() + LONGEST_NS;
    for (int day = 0; day < DAYS && nowNs.getAsLong() < endNs; day += 2) {
      new PaperDay().play(true);
      new PaperDay().play(false);
    }
  }
}
