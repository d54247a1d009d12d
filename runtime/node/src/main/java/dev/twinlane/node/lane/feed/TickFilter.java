package dev.twinlane.node.lane.feed;

import dev.twinlane.wire.Symbols;
import dev.twinlane.wire.Ticks;
import dev.twinlane.wire.Words;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** Picks a lane's ticks out of the feed. The other members build its batches the same way. */
public final class TickFilter {
  private TickFilter() {}

  /**
   * Adds to a run of the log, whose header is written, the wanted ticks of a run of the feed from
   * sequence number {@code from} up to the end that the header gives.
   *
   * @param kept how many ticks the log's run has already
   * @return how many it has now
   */
  public static int pick(
      Symbols wanted,
      DirectBuffer in,
      int run,
      int count,
      long from,
      MutableDirectBuffer out,
      int copy,
      int kept) {
    int skipped = ticksBelow(from, in, run, count);
    int taken = Math.max(0, ticksBelow(Ticks.nextSequence(out, copy), in, run, count) - skipped);
    int start = Ticks.at(copy, kept);
    byte[] ticks = Words.arrayOf(out, Ticks.at(copy, kept + taken));
    in.getBytes(Ticks.at(run, skipped), ticks, start, taken * Ticks.TICK_BYTES);
    long laterNs = Ticks.baseTimeNs(in, run) - Ticks.baseTimeNs(out, copy);
    return closeUp(wanted, ticks, start, taken, Ticks.secondWord(0, (int) laterNs, 0), kept);
  }

  /**
   * It moves every tick and advances past the wanted ones, which costs less than a branch that
   * cannot be predicted.
   */
  private static int closeUp(
      Symbols wanted, byte[] ticks, int start, int count, long timeShift, int firstIndex) {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      long first = Words.get(ticks, start + i * Ticks.TICK_BYTES);
      long second = Words.get(ticks, start + i * Ticks.TICK_BYTES + Long.BYTES) + timeShift;
      int target = start + kept * Ticks.TICK_BYTES;
      Words.put(ticks, target, first);
      Words.put(ticks, target + Long.BYTES, Ticks.withIndex(second, firstIndex + kept));
      kept += wanted.oneIfHas(Ticks.symbol(first));
    }
    return firstIndex + kept;
  }

  private static int ticksBelow(long sequence, DirectBuffer in, int run, int count) {
    long index = sequence - Ticks.firstSequence(in, run);
    int below = index >= Ticks.covered(in, run) ? count : 0;
    while (below < count && Ticks.index(in.getLong(Ticks.at(run, below) + Long.BYTES)) < index) {
      below++;
    }
    return below;
  }
}
