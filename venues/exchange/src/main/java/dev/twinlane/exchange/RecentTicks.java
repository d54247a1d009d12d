package dev.twinlane.exchange;

import dev.twinlane.market.Market;
import dev.twinlane.market.Relistings;
import dev.twinlane.wire.Ticks;
import java.util.stream.LongStream;
import org.agrona.BitUtil;
import org.agrona.MutableDirectBuffer;

/**
 * Remembers about a second of ticks. Without it, readers that fall behind would each have every
 * tick made again, just when the exchange has no time to spare.
 */
final class RecentTicks {
  private static final long KEPT_NS = 1_000_000_000;
  private static final int SPANS_LOOKED_AT = 500;
  private static final int MOST_TICKS = 1 << 22;

  /** A tick's sequence number, time since the open, first word and size. */
  static final int WORDS = 4;

  private final long[] words;
  private final int mask;
  private final long busiest;
  private final Relistings relistings;
  private int at;
  private long firstWord;

  RecentTicks(Market market, Relistings relistings) {
    this.relistings = relistings;
    busiest =
        LongStream.range(0, SPANS_LOOKED_AT)
            .map(i -> market.ticksBefore((i + 1) * KEPT_NS) - market.ticksBefore(i * KEPT_NS))
            .reduce(1, Math::max);
    mask = BitUtil.findNextPositivePowerOfTwo((int) Math.min(busiest, MOST_TICKS)) - 1;
    words = new long[(mask + 1) * WORDS];
  }

  /** Makes the other methods describe one of a day's ticks. */
  void moveTo(Day day, long sequence) {
    at = ((int) sequence & mask) * WORDS;
    if (words[at] != sequence) {
      make(day.market, sequence - day.firstTickSequence(), sequence, words, at);
    }
    firstWord =
        relistings.isEmpty()
            ? words[at + 2]
            : relistings.apply(
                day.market,
                day.number,
                sequence - day.firstTickSequence(),
                sinceOpenNs(),
                words[at + 2]);
  }

  static void make(Market market, long tick, long sequence, long[] into, int at) {
    long timeNs = market.timeNs(tick);
    into[at] = sequence;
    into[at + 1] = timeNs;
    into[at + 2] = market.firstWord(tick, timeNs);
    into[at + 3] = market.size(tick);
  }

  /** Writes ticks that were made as one run, and returns false if they span too long for that. */
  static boolean encode(long[] made, int from, int count, long openNs, MutableDirectBuffer run) {
    long baseNs = made[from * WORDS + 1];
    Ticks.putHeader(run, 0, openNs + baseNs, made[from * WORDS], count);
    for (int i = 0, at = from * WORDS; i < count; i++, at += WORDS) {
      long second = Ticks.secondWord(made[at + 3], (int) (made[at + 1] - baseNs), i);
      run.putLong(Ticks.at(0, i), made[at + 2]);
      run.putLong(Ticks.at(0, i) + Long.BYTES, second);
    }
    return made[(from + count - 1) * WORDS + 1] - baseNs <= Ticks.MAX_SPAN_NS;
  }

  /** Takes consecutive ticks that were {@linkplain #make made} elsewhere. */
  void add(long[] made, int count) {
    int start = ((int) made[0] & mask) * WORDS;
    int fitting = Math.min(count * WORDS, words.length - start);
    System.arraycopy(made, 0, words, start, fitting);
    System.arraycopy(made, fitting, words, 0, count * WORDS - fitting);
  }

  /** Returns the most ticks in one of the first seconds. */
  long busiestSecond() {
    return busiest;
  }

  int capacity() {
    return mask + 1;
  }

  long sinceOpenNs() {
    return words[at + 1];
  }

  long firstWord() {
    return firstWord;
  }

  long size() {
    return words[at + 3];
  }
}
