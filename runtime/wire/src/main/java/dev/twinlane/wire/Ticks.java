package dev.twinlane.wire;

import dev.twinlane.api.TickKind;
import dev.twinlane.io.MalformedException;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * A run of ticks, 16 bytes each, as the feed, the log and a worker's stream all carry it.
 *
 * <p>The header holds the tag, a base time, and the range of feed sequence numbers that the run
 * covers. In the log it also says of which feed those are: see {@link NamedFeed}. Each tick is two
 * words. The first holds its kind (4 bits), symbol (20) and price (40); the second its size (32),
 * time past the base (20) and index (12). In the log a tick's position is its record's position
 * plus its index, and in the feed its sequence number is the run's first plus its index. So a run
 * can be filtered without renumbering.
 */
public final class Ticks {
  public static final int TAG = 1;
  public static final int HEADER_BYTES = 21;
  public static final int TICK_BYTES = 16;
  public static final int MAX_COUNT = 1 << 12;
  public static final int MAX_SPAN_NS = (1 << 20) - 1;
  public static final int MAX_SYMBOLS = 1 << 20;
  public static final long MAX_PRICE = (1L << 40) - 1;
  public static final long MAX_SIZE = (1L << 32) - 1;

  private static final int COVERED_BITS = 24;
  private static final int COVERED_MASK = (1 << COVERED_BITS) - 1;
  private static final TickKind[] KINDS = TickKind.values();

  private Ticks() {}

  public static void putHeader(
      MutableDirectBuffer buffer, int run, long baseTimeNs, long firstSequence, int covered) {
    buffer.putByte(run, (byte) TAG);
    buffer.putLong(run + 1, baseTimeNs);
    buffer.putLong(run + 9, firstSequence);
    buffer.putInt(run + 17, covered);
  }

  /** Writes a run of one tick, and returns its length. */
  public static int putSingle(
      MutableDirectBuffer buffer, int run, long timeNs, long firstWord, long size) {
    putHeader(buffer, run, timeNs, 0, 1);
    buffer.putLong(at(run, 0), firstWord);
    buffer.putLong(at(run, 0) + Long.BYTES, secondWord(size, 0, 0));
    return at(0, 1);
  }

  public static long baseTimeNs(DirectBuffer buffer, int run) {
    return buffer.getLong(run + 1);
  }

  public static long firstSequence(DirectBuffer buffer, int run) {
    return buffer.getLong(run + 9);
  }

  /** Returns the feed sequence number that follows the run, filtered or not. */
  public static long nextSequence(DirectBuffer buffer, int run) {
    return firstSequence(buffer, run) + covered(buffer, run);
  }

  /** Returns how many ticks of the feed the run covers, with those that were filtered out. */
  public static int covered(DirectBuffer buffer, int run) {
    return buffer.getInt(run + 17) & COVERED_MASK;
  }

  /** Returns the number of the feed that a run of the log is from. */
  public static int feed(DirectBuffer buffer, int run) {
    return buffer.getInt(run + 17) >>> COVERED_BITS;
  }

  /** Adds a feed's number to a header that is written. */
  public static void putFeed(MutableDirectBuffer buffer, int run, int feed) {
    buffer.putInt(run + 17, feed << COVERED_BITS | covered(buffer, run));
  }

  /** Returns the time of a run's {@code i}th tick. */
  public static long timeNs(DirectBuffer buffer, int run, int i) {
    return baseTimeNs(buffer, run) + timeOffsetNs(buffer.getLong(at(run, i) + Long.BYTES));
  }

  /** Returns how many ticks a run of {@code length} bytes holds. */
  public static int count(int length) {
    return (length - HEADER_BYTES) / TICK_BYTES;
  }

  /** Throws {@link MalformedException} unless this could be a run of the feed. */
  public static void checkFeedRun(DirectBuffer buffer, int run, int length) {
    int count = count(length);
    MalformedException.check(
        length >= HEADER_BYTES && at(0, count) == length,
        "a run of ticks has an impossible length");
    int covered = covered(buffer, run);
    MalformedException.check(
        covered > 0 && covered >= count && covered <= MAX_COUNT && feed(buffer, run) == 0,
        "a run of ticks has an impossible range");
    boolean known = true;
    for (int i = 0; i < count; i++) {
      known &= hasKnownKind(buffer.getLong(at(run, i)));
    }
    MalformedException.check(known, "a tick has an unknown kind");
  }

  /** Returns where a run's {@code i}th tick starts. Its second word is 8 bytes on. */
  public static int at(int run, int i) {
    return run + HEADER_BYTES + i * TICK_BYTES;
  }

  /**
   * Copies the ticks from {@code first} on whose bits are set, and returns where the copies end.
   */
  public static int copyPicked(byte[] source, int first, long picks, byte[] target, int start) {
    int at = start;
    for (long rest = picks; rest != 0; rest &= rest - 1) {
      int tick = first + Long.numberOfTrailingZeros(rest) * TICK_BYTES;
      Words.put(target, at, Words.get(source, tick));
      Words.put(target, at + Long.BYTES, Words.get(source, tick + Long.BYTES));
      at += TICK_BYTES;
    }
    return at;
  }

  public static long firstWord(TickKind kind, int symbol, long price) {
    return firstWord(kind.ordinal(), symbol, price);
  }

  public static long firstWord(int kindOrdinal, int symbol, long price) {
    return (long) kindOrdinal << 60 | (long) symbol << 40 | price;
  }

  public static long secondWord(long size, int timeOffsetNs, int index) {
    return size << 32 | (long) timeOffsetNs << 12 | index;
  }

  public static boolean hasKnownKind(long firstWord) {
    return firstWord >>> 60 < BookNews.TICK_KINDS;
  }

  public static TickKind kind(long firstWord) {
    return KINDS[kindOrdinal(firstWord)];
  }

  public static int kindOrdinal(long firstWord) {
    return (int) (firstWord >>> 60);
  }

  public static int symbol(long firstWord) {
    return (int) (firstWord >>> 40) & (MAX_SYMBOLS - 1);
  }

  public static long price(long firstWord) {
    return firstWord & MAX_PRICE;
  }

  public static long size(long secondWord) {
    return secondWord >>> 32;
  }

  public static int timeOffsetNs(long secondWord) {
    return (int) (secondWord >>> 12) & MAX_SPAN_NS;
  }

  public static int index(long secondWord) {
    return (int) secondWord & (MAX_COUNT - 1);
  }

  public static long withIndex(long secondWord, int index) {
    return (secondWord & -MAX_COUNT) | index;
  }
}
