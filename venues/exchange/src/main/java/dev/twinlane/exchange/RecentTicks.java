package dev.twinlane.exchange;

import dev.twinlane.market.Market;
import java.util.stream.LongStream;
import org.agrona.BitUtil;

/**
 * Remembers the ticks that the exchange's own thread has made. Without it, readers that fall behind
 * would each have every tick made again, just when the exchange has no time to spare.
 */
final class RecentTicks {
  private static final long SECOND_NS = 1_000_000_000;
  private static final int SPANS_LOOKED_AT = 500;
  private static final int MOST_TICKS = 1 << 22;

  /** A tick's sequence number, time since the open, first word and size. */
  private static final int WORDS = 4;

  private final long[] words;
  private final int mask;
  private int at;

  RecentTicks(long ticks) {
    mask = BitUtil.findNextPositivePowerOfTwo((int) Math.min(ticks, MOST_TICKS)) - 1;
    words = new long[(mask + 1) * WORDS];
  }

  /** Returns the most ticks in one of a market's first seconds. */
  static long busiestSecond(Market market) {
    return LongStream.range(0, SPANS_LOOKED_AT)
        .map(i -> market.ticksBefore((i + 1) * SECOND_NS) - market.ticksBefore(i * SECOND_NS))
        .reduce(1, Math::max);
  }

  /** Makes the other methods describe one of a day's ticks. */
  void moveTo(Day day, long sequence) {
    at = ((int) sequence & mask) * WORDS;
    if (words[at] != sequence) {
      long tick = sequence - day.firstTickSequence();
      words[at] = sequence;
      words[at + 1] = day.market.timeNs(tick);
      words[at + 2] = day.market.firstWord(tick, sinceOpenNs());
      words[at + 3] = day.market.size(tick);
    }
  }

  long sinceOpenNs() {
    return words[at + 1];
  }

  long firstWord() {
    return words[at + 2];
  }

  long size() {
    return words[at + 3];
  }
}
