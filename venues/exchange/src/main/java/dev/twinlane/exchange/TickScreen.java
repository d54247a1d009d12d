package dev.twinlane.exchange;

import dev.twinlane.api.Side;
import dev.twinlane.api.TickKind;
import dev.twinlane.io.Background;
import dev.twinlane.io.Job;
import dev.twinlane.wire.Ticks;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Follows a long batch of ticks on another thread, and shows the {@link Matcher} only the few that
 * may trade. To look up each tick's symbol would otherwise be most of the exchange's work.
 *
 * <p>Meanwhile that thread writes the quotes in {@link Tops} and reads the best ranks, and the
 * exchange's thread does the opposite, with no lock. An order may so meet any quote of the batch.
 * No fill is missed: a tick fills only older orders, and those were placed before the batch began.
 */
final class TickScreen implements Job {
  /** A shorter batch costs less than to wake a thread. */
  static final int LEAST_TICKS = 1024;

  static final int MOST_TICKS = 8 * TickBlock.TICKS;

  /** So many are read at once, and their symbols' prices fetched together. */
  private static final int RUN_TICKS = 128;

  /** A kept tick is its first word, its size, its time, and 1 if it is its symbol's first trade. */
  private static final int WORDS = 4;

  private final Background thread;
  private final Matcher matcher;
  private final Tops tops;
  private final UnsafeBuffer run = new UnsafeBuffer(new byte[Ticks.at(0, RUN_TICKS)]);
  private final List<TickBlock> blocks = new ArrayList<>();
  private final long[] kept = new long[MOST_TICKS * WORDS];
  private int keptWords;
  private long from;
  private long until;

  TickScreen(Background thread, Matcher matcher, Tops tops) {
    this.thread = thread;
    this.matcher = matcher;
    this.tops = tops;
  }

  /** While this holds, the matcher must be shown no other tick. */
  boolean isBusy() {
    return !blocks.isEmpty();
  }

  /** Starts on those ticks of a range that have been made, and returns where they end. */
  long start(TickMaker maker, long first, long end) {
    from = first;
    until = first;
    for (TickBlock block; until < end && (block = maker.find(until)) != null; ) {
      block.beingScreened = true;
      blocks.add(block);
      until = Math.min(end, block.end);
    }
    if (isBusy()) {
      thread.submit(this);
    }
    return until;
  }

  @Override
  public void run() {
    keptWords = 0;
    long next = from;
    for (int i = 0; i < blocks.size(); i++) {
      while (next < Math.min(until, blocks.get(i).end)) {
        int count = blocks.get(i).encode(next, (int) Math.min(RUN_TICKS, until - next), run);
        tops.fetch(run, 0, count);
        for (int tick = 0; tick < count; tick++) {
          follow(run.getLong(Ticks.at(0, tick)), run.getLong(Ticks.at(0, tick) + Long.BYTES));
        }
        next += count;
      }
    }
  }

  private void follow(long first, long second) {
    TickKind kind = Ticks.kind(first);
    int symbol = Ticks.symbol(first);
    long price = Ticks.price(first);
    boolean opens = false;
    if (kind == TickKind.TRADE) {
      opens = tops.trade(symbol, price);
    } else {
      Side side = kind == TickKind.BID ? Side.BUY : Side.SELL;
      tops.setQuote(Ledger.slot(symbol, side), price, Ticks.size(second));
    }
    if (opens
        || (kind != TickKind.BID && tops.reaches(symbol, Side.BUY, price))
        || (kind != TickKind.ASK && tops.reaches(symbol, Side.SELL, price))) {
      kept[keptWords++] = first;
      kept[keptWords++] = Ticks.size(second);
      kept[keptWords++] = Ticks.baseTimeNs(run, 0) + Ticks.timeOffsetNs(second);
      kept[keptWords++] = opens ? 1 : 0;
    }
  }

  @Override
  public void done() {
    matcher.onTime(Ticks.baseTimeNs(run, 0));
    for (int at = 0; at < keptWords; at += WORDS) {
      matcher.onFollowed(kept[at], kept[at + 1], kept[at + 2], kept[at + 3] == 1);
    }
    blocks.forEach(block -> block.beingScreened = false);
    blocks.clear();
  }
}
