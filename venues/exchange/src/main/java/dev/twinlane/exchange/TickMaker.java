package dev.twinlane.exchange;

import static dev.twinlane.exchange.PackedFrames.RUN_TICKS;

import dev.twinlane.io.Background;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Job;
import dev.twinlane.market.Market;
import dev.twinlane.wire.PackedRun;
import dev.twinlane.wire.Ticks;
import java.util.ArrayDeque;
import org.agrona.concurrent.UnsafeBuffer;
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

  /** Packed ticks are small, so a reader may be this many times further behind. */
  private static final int PACKED_KEPT = 4;

  final PackedFrames packed;
  private final RecentTicks ticks;
  private final ArrayDeque<Block> idle = new ArrayDeque<>();
  private long next;

  private TickMaker(Environment environment, ExchangeConfig config, RecentTicks ticks) {
    this.ticks = ticks;
    packed = new PackedFrames(PACKED_KEPT * ticks.capacity());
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

  void keepAheadOf(Day open, long published, boolean packing) {
    next = Math.max(next, Math.max(published, open.firstTickSequence()));
    long until = Math.min(open.closeSequence(), published + ticks.capacity() / (packing ? 4 : 16));
    while (next < until && !idle.isEmpty()) {
      next += idle.remove().start(open, next, packing);
    }
  }

  /** One thread, and the ticks that it is making. */
  private final class Block implements Job {
    private final Background thread;
    private final long[] words = new long[BLOCK_TICKS * RecentTicks.WORDS];
    private final UnsafeBuffer run = new UnsafeBuffer(new byte[Ticks.at(0, RUN_TICKS)]);
    private final PackedRun packer = new PackedRun();

    /** A market serves one thread, so each thread has another of the same kind. */
    private final Market market;

    private Market today;
    private int day = 1;
    private long firstTickSequence;
    private long first;
    private int count;
    private long openNs;
    private long firstRun;
    private int runs;

    Block(Background thread, Market market) {
      this.thread = thread;
      this.market = market;
      today = market;
    }

    /** Returns how many it will make. */
    int start(Day open, long from, boolean packing) {
      if (day != open.number) {
        day = open.number;
        today = market.onDay(day);
      }
      firstTickSequence = open.firstTickSequence();
      first = from;
      count = (int) Math.min(BLOCK_TICKS - from % BLOCK_TICKS, open.closeSequence() - from);
      openNs = open.openNs;
      firstRun = PackedFrames.startAfter(from - 1);
      runs =
          packing && packed.areFree(firstRun, from + count)
              ? (int) (from + count - firstRun) / RUN_TICKS
              : 0;
      for (int i = 0; i < runs; i++) {
        packed.reserve(startOf(i));
      }
      thread.submit(this);
      return count;
    }

    @Override
    public void run() {
      for (int i = 0; i < count; i++) {
        RecentTicks.make(
            today, first + i - firstTickSequence, first + i, words, i * RecentTicks.WORDS);
      }
      for (int i = 0; i < runs; i++) {
        if (RecentTicks.encode(words, (int) (startOf(i) - first), RUN_TICKS, openNs, run)) {
          packer.pack(run, RUN_TICKS);
          packed.fill(startOf(i), packer);
        }
      }
    }

    private long startOf(int runNumber) {
      return firstRun + (long) runNumber * RUN_TICKS;
    }

    @Override
    public void done() {
      ticks.add(words, count);
      for (int i = 0; i < runs; i++) {
        packed.publish(startOf(i));
      }
      idle.add(this);
    }
  }
}
