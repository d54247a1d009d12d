package dev.twinlane.exchange;

import static java.util.Objects.requireNonNull;

import dev.twinlane.io.Background;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Job;
import dev.twinlane.market.Market;
import dev.twinlane.wire.PackedRun;
import dev.twinlane.wire.Ticks;
import java.util.ArrayDeque;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Makes a busy market's ticks on other threads, ahead of their time and ahead of each reader that
 * is behind. It keeps the last two seconds' worth that it made.
 */
final class TickMaker {
  /** A market whose busiest second has fewer needs no thread. */
  private static final int LEAST_TICKS = 1 << 19;

  /** A third to a half of what one thread can make in a second. */
  private static final int TICKS_A_THREAD = 3_000_000;

  private static final int MOST_THREADS = 8;

  /** With several in hand, a thread need not wait for a round of the exchange between two. */
  private static final int BLOCKS_A_THREAD = 32;

  private static final int MOST_TICKS_KEPT = 1 << 24;

  /** Of so many blocks, one is for ticks whose time has not come. */
  private static final int AHEAD_ONE_IN = 16;

  /** Whether the blocks that it starts from now on get packed runs. */
  boolean packing;

  private final ArrayDeque<TickBlock> oldestFirst = new ArrayDeque<>();
  private final Long2ObjectHashMap<TickBlock> byNumber = new Long2ObjectHashMap<>();
  private final ArrayDeque<Making> idle = new ArrayDeque<>();
  private long next;

  TickMaker(Environment environment, ExchangeConfig config, long busiestSecond) {
    for (int i = 0; i < Math.min(2 * busiestSecond, MOST_TICKS_KEPT); i += TickBlock.TICKS) {
      oldestFirst.add(new TickBlock());
    }
    int count = (int) Math.min(MOST_THREADS, 1 + busiestSecond / TICKS_A_THREAD);
    Background[] threads = new Background[count];
    Market[] markets = new Market[count];
    PackedRun[] packers = new PackedRun[count];
    for (int i = 0; i < count; i++) {
      packers[i] = new PackedRun();
      threads[i] = environment.computingBackground("ticks-" + i);
      markets[i] = config.loadMarket();
    }
    for (int i = 0; i < count * BLOCKS_A_THREAD; i++) {
      idle.add(new Making(threads[i % count], markets[i % count], packers[i % count]));
    }
  }

  /** Returns false where ticks cost too little: they are read from a file, or are few. */
  static boolean isNeeded(ExchangeConfig config, long busiestSecond) {
    return config.market().file() == null && busiestSecond > LEAST_TICKS;
  }

  /** Returns the block that holds a tick, if that is ready. */
  @Nullable TickBlock find(long sequence) {
    TickBlock block = byNumber.get(sequence / TickBlock.TICKS);
    return block == null || block.beingMade ? null : block;
  }

  void keepAheadOf(Day open, long published) {
    long aheadTicks = (long) oldestFirst.size() * TickBlock.TICKS / AHEAD_ONE_IN;
    next = Math.max(next, Math.max(published, open.firstTickSequence()));
    next = order(open, next, published + aheadTicks);
  }

  /** Starts on those of a day's ticks that it lacks, and returns how far it had threads for. */
  long order(Day day, long from, long until) {
    long at = from;
    while (at < Math.min(until, day.closeSequence())) {
      long number = at / TickBlock.TICKS;
      if (!byNumber.containsKey(number) && !start(day, number)) {
        break;
      }
      at = (number + 1) * TickBlock.TICKS;
    }
    return at;
  }

  private boolean start(Day day, long number) {
    if (idle.isEmpty() || oldestFirst.element().beingMade || oldestFirst.element().beingScreened) {
      return false;
    }
    TickBlock block = oldestFirst.remove();
    if (block.end > 0) {
      byNumber.remove(block.first / TickBlock.TICKS);
    }
    block.first = Math.max(number * TickBlock.TICKS, day.firstTickSequence());
    block.end = Math.min((number + 1) * TickBlock.TICKS, day.closeSequence());
    block.beingMade = true;
    oldestFirst.add(block);
    byNumber.put(number, block);
    idle.remove().start(block, day);
    return true;
  }

  private final class Making implements Job {
    private final Background thread;
    private final UnsafeBuffer run = new UnsafeBuffer(new byte[Ticks.at(0, TickBlock.RUN_TICKS)]);
    private final PackedRun packer;

    /** A market serves one thread, so each thread has another of the same kind. */
    private final Market market;

    private Market onItsDay;
    private @Nullable TickBlock block;
    private @Nullable Day day;
    private boolean packs;

    Making(Background thread, Market market, PackedRun packer) {
      this.thread = thread;
      this.market = market;
      this.packer = packer;
      onItsDay = market;
    }

    void start(TickBlock empty, Day of) {
      if (!of.equals(day)) {
        onItsDay = market.onDay(of.number);
      }
      block = empty;
      day = of;
      packs = packing;
      thread.submit(this);
    }

    @Override
    public void run() {
      TickBlock made = requireNonNull(block);
      made.make(onItsDay, requireNonNull(day));
      if (packs) {
        made.pack(packer, run);
      }
    }

    @Override
    public void done() {
      requireNonNull(block).beingMade = false;
      idle.add(this);
    }
  }
}
