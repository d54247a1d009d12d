package dev.twinlane.node.lane.feed;

import dev.twinlane.wire.Settings;
import dev.twinlane.wire.Ticks;
import org.agrona.BitUtil;
import org.agrona.DirectBuffer;

/**
 * The latest ticks that have reached one log node, by sequence number. The lanes that it leads put
 * them here, and the lanes that it follows build the other site's batches from them.
 *
 * <p>A reader takes no lock, so a slow one can see a tick that has been overwritten. The batch that
 * it builds then fails its checksum, and it asks for the bytes as it would for a late tick.
 */
public final class RecentFeed {
  /** At 2,000,000 ticks a second, this is 65 ms. */
  private static final int MOST_TICKS = 1 << 17;

  /** For each tick its first word, then its size and the low half of its time. */
  private final long[] words;

  private final int mask;
  private volatile long from;
  private volatile long to;

  public RecentFeed(Settings settings) {
    int wanted = Math.min(MOST_TICKS, settings.logMemoryBytes() / Ticks.TICK_BYTES);
    int capacity = BitUtil.findNextPositivePowerOfTwo(Math.max(2 * Ticks.MAX_COUNT, wanted));
    words = new long[2 * capacity];
    mask = capacity - 1;
  }

  /** Takes a whole run of the feed. */
  public synchronized void add(DirectBuffer buffer, int run, int count) {
    long first = Ticks.firstSequence(buffer, run);
    long known = to;
    if (first + count <= known) {
      return;
    }
    from = first > known ? first : Math.max(from, first + count - mask);
    long baseNs = Ticks.baseTimeNs(buffer, run);
    for (int i = (int) Math.max(0, known - first); i < count; i++) {
      int slot = slot(first + i);
      words[slot] = buffer.getLong(Ticks.at(run, i));
      words[slot + 1] = sizeAndTime(buffer.getLong(Ticks.at(run, i) + Long.BYTES), baseNs);
    }
    to = first + count;
  }

  boolean holds(long first, int count) {
    return first <= to - count && first >= from;
  }

  /**
   * Copies the ticks that {@code bits} picks from a sequence number on into a run with this base
   * time, from an index on.
   */
  void copy(long sequence, long bits, long baseNs, byte[] out, int run, int firstIndex) {
    long[] ring = words;
    int index = firstIndex;
    for (long rest = bits; rest != 0; rest &= rest - 1) {
      int slot = slot(sequence + Long.numberOfTrailingZeros(rest));
      long word = ring[slot + 1];
      int offsetNs = (int) (word - baseNs) & Ticks.MAX_SPAN_NS;
      Words.put(out, Ticks.at(run, index), ring[slot]);
      Words.put(
          out, Ticks.at(run, index) + Long.BYTES, Ticks.secondWord(word >>> 32, offsetNs, index));
      index++;
    }
  }

  private int slot(long sequence) {
    return 2 * ((int) sequence & mask);
  }

  private static long sizeAndTime(long secondWord, long baseNs) {
    long timeNs = baseNs + Ticks.timeOffsetNs(secondWord);
    return Ticks.size(secondWord) << 32 | (timeNs & 0xFFFF_FFFFL);
  }
}
