package dev.twinlane.exchange;

import dev.twinlane.io.Background;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Job;
import dev.twinlane.market.Market;
import org.jspecify.annotations.Nullable;

/**
 * Makes a busy market's ticks ahead of their time, on another thread. Nothing waits for it: the
 * exchange's own thread makes any tick that it does not find.
 */
final class TickMaker implements Job {
  private static final int BLOCK_TICKS = 2048;
  private static final int AHEAD_TICKS = 32 * BLOCK_TICKS;

  private final Background background;
  private final RecentTicks ticks;
  private final long[] block = new long[BLOCK_TICKS * RecentTicks.WORDS];

  /** A market serves one thread, so this one is a second of the same kind. */
  private final Market market;

  private Market today;
  private int day = 1;
  private long firstTickSequence;
  private long next;
  private int count;

  private TickMaker(Background background, Market market, RecentTicks ticks) {
    this.background = background;
    this.market = market;
    this.ticks = ticks;
    today = market;
  }

  /** Returns null where ticks cost too little: they are read from a file, or are few. */
  static @Nullable TickMaker of(Environment environment, ExchangeConfig config, RecentTicks ticks) {
    return config.market().file() == null && ticks.capacity() >= 4 * AHEAD_TICKS
        ? new TickMaker(environment.background("ticks"), config.loadMarket(), ticks)
        : null;
  }

  void keepAheadOf(Day open, long published) {
    if (count > 0) {
      return;
    }
    next = Math.max(next, Math.max(published, open.firstTickSequence()));
    if (next < Math.min(open.closeSequence(), published + AHEAD_TICKS)) {
      if (day != open.number) {
        day = open.number;
        today = market.onDay(day);
      }
      firstTickSequence = open.firstTickSequence();
      count = (int) Math.min(BLOCK_TICKS, open.closeSequence() - next);
      background.submit(this);
    }
  }

  @Override
  public void run() {
    for (int i = 0; i < count; i++) {
      RecentTicks.make(today, next + i - firstTickSequence, next + i, block, i * RecentTicks.WORDS);
    }
  }

  @Override
  public void done() {
    ticks.add(block, count);
    next += count;
    count = 0;
  }
}
