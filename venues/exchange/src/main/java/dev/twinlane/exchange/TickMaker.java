package dev.twinlane.exchange;

import dev.twinlane.io.Background;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Job;
import dev.twinlane.market.Market;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Makes a busy market's ticks ahead of their time, on other threads. Nothing waits for it: the
 * exchange's own thread makes any tick that it does not find.
 */
final class TickMaker {
  private static final int BLOCK_TICKS = 4096;

  /** A market whose busiest second has fewer needs no thread. */
  private static final int LEAST_TICKS = 1 << 19;

  /** About a quarter of what one thread can make in a second. */
  private static final int TICKS_A_THREAD = 4_000_000;

  private static final int MOST_THREADS = 8;

  /** With several in hand, a thread need not wait for a round of the exchange between two. */
  private static final int BLOCKS_A_THREAD = 8;

  private final RecentTicks ticks;
  private final ArrayDeque<Block> idle = new ArrayDeque<>();
  private long next;

  private TickMaker(Environment environment, ExchangeConfig config, RecentTicks ticks) {
    this.ticks = ticks;
    long threads = Math.min(MOST_THREADS, 1 + ticks.busiestSecond() / TICKS_A_THREAD);
    for (int i = 0; i < threads; i++) {
      Background thread = environment.computingBackground("ticks-" + i);
      Market market = config.loadMarket();
      for (int block = 0; block < BLOCKS_A_THREAD; block++) {
        idle.add(new Block(thread, market));
      }
    }
  }

  /** Returns null where ticks cost too little: they are read from a file, or are few. */
  static @Nullable TickMaker of(Environment environment, ExchangeConfig config, RecentTicks ticks) {
    return config.market().file() == null && ticks.busiestSecond() > LEAST_TICKS
        ? new TickMaker(environment, config, ticks)
        : null;
  }

  void keepAheadOf(Day open, long published) {
    next = Math.max(next, Math.max(published, open.firstTickSequence()));
    long until = Math.min(open.closeSequence(), published + ticks.capacity() / 16);
    while (next < until && !idle.isEmpty()) {
      next += idle.remove().start(open, next);
    }
  }

  /** One thread, and the ticks that it is making. */
  private final class Block implements Job {
    private final Background thread;
    private final long[] words = new long[BLOCK_TICKS * RecentTicks.WORDS];

    /** A market serves one thread, so each thread has another of the same kind. */
    private final Market market;

    private Market today;
    private int day = 1;
    private long firstTickSequence;
    private long first;
    private int count;

    Block(Background thread, Market market) {
      this.thread = thread;
      this.market = market;
      today = market;
    }

    /** Returns how many it will make. */
    int start(Day open, long from) {
      if (day != open.number) {
        day = open.number;
        today = market.onDay(day);
      }
      firstTickSequence = open.firstTickSequence();
      first = from;
      count = (int) Math.min(BLOCK_TICKS, open.closeSequence() - from);
      thread.submit(this);
      return count;
    }

    @Override
    public void run() {
      for (int i = 0; i < count; i++) {
        RecentTicks.make(
            today, first + i - firstTickSequence, first + i, words, i * RecentTicks.WORDS);
      }
    }

    @Override
    public void done() {
      ticks.add(words, count);
      idle.add(this);
    }
  }
}
