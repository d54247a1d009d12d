package dev.twinlane.gateway.warmup;

import dev.twinlane.io.Background;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Has the code of orders and takeovers loaded and compiled at a start. Its first use may be a busy
 * open, or the other site's loss.
 */
public final class Warmup {
  private static final int DAYS = 32;

  /** The member waits no longer than this, so that it is soon back. */
  private static final long LONGEST_NS = 1_000_000_000;

  private Warmup() {}

  /** Plays days for a second at most. Returns a job that plays the rest, and gives their number. */
  public static Background.Work<Integer> run(LongSupplier nowNs) {
    long endNs = nowNs.getAsLong() + LONGEST_NS;
    int left = DAYS - play(DAYS, () -> nowNs.getAsLong() < endNs);
    return () -> play(left, () -> true);
  }

  private static int play(int mostDays, BooleanSupplier hasTime) {
    int days = 0;
    for (; days < mostDays && hasTime.getAsBoolean(); days += 2) {
      new PaperDay().play(true);
      new PaperDay().play(false);
    }
    return days;
  }
}
