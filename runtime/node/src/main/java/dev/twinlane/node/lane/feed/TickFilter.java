package dev.twinlane.node.lane.feed;

import dev.twinlane.io.MalformedException;
import dev.twinlane.wire.Ticks;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * Picks a lane's ticks out of the feed. The same pass notes one bit for each tick of the feed, by
 * which the logged ones are later named to the other site.
 */
public final class TickFilter {
  private static final int REMEMBERED_TICKS = 1 << 17;

  private final long[] keptBits = new long[REMEMBERED_TICKS / Long.SIZE];

  /** The sequence numbers whose bits are remembered. */
  private long from;

  private long to;

  /**
   * Writes the wanted ticks of a run from sequence number {@code first} on as a run of the log, and
   * returns how many they are.
   */
  public int filter(
      Symbols wanted,
      DirectBuffer in,
      int run,
      int count,
      long first,
      MutableDirectBuffer out,
      int copy) {
    int skipped = (int) (first - Ticks.firstSequence(in, run));
    int covered = count - skipped;
    int start = Ticks.at(copy, 0);
    byte[] ticks = Words.arrayOf(out, Ticks.at(copy, covered));
    in.getBytes(Ticks.at(run, skipped), ticks, start, covered * Ticks.TICK_BYTES);
    Ticks.putHeader(out, copy, Ticks.baseTimeNs(in, run), first, covered);
    int kept = 0;
    for (int done = 0; done < covered; ) {
      int bit = (int) (first + done) & (Long.SIZE - 1);
      int some = Math.min(Long.SIZE - bit, covered - done);
      long bits = closeUp(wanted.bySymbol, ticks, start, done, some, kept);
      int slot = slot(first + done);
      keptBits[slot] = (keptBits[slot] & ~(-1L << bit)) | bits << bit;
      kept += Long.bitCount(bits);
      done += some;
    }
    from = first == to ? Math.max(from, first + covered + Long.SIZE - REMEMBERED_TICKS) : first;
    to = first + covered;
    return kept;
  }

  /**
   * Moves the wanted ones of up to 64 ticks behind those already kept, and returns their bits. It
   * moves every tick and advances past the wanted ones, which costs less than a branch that cannot
   * be predicted.
   */
  private static long closeUp(
      byte[] wanted, byte[] ticks, int start, int done, int count, int keptBefore) {
    boolean known = true;
    long bits = 0;
    int kept = keptBefore;
    for (int i = 0; i < count; i++) {
      int at = start + (done + i) * Ticks.TICK_BYTES;
      long first = Words.get(ticks, at);
      long second = Words.get(ticks, at + Long.BYTES);
      known &= Ticks.hasKnownKind(first);
      int target = start + kept * Ticks.TICK_BYTES;
      Words.put(ticks, target, first);
      Words.put(ticks, target + Long.BYTES, Ticks.withIndex(second, kept));
      int one = wanted[Math.min(Ticks.symbol(first), wanted.length - 1)];
      bits |= (long) one << i;
      kept += one;
    }
    MalformedException.check(known, "a tick has an unknown kind");
    return bits;
  }

  boolean remembers(long first, int count) {
    return first >= from && first <= to - count;
  }

  /** Returns the bits of the 64 ticks from a sequence number on. */
  long keptFrom(long sequence) {
    int bit = (int) sequence & (Long.SIZE - 1);
    long low = keptBits[slot(sequence)] >>> bit;
    return bit == 0 ? low : low | keptBits[slot(sequence + Long.SIZE)] << (Long.SIZE - bit);
  }

  private static int slot(long sequence) {
    return ((int) sequence & (REMEMBERED_TICKS - 1)) / Long.SIZE;
  }
}
