package dev.twinlane.node.lane.feed;

import dev.twinlane.io.MalformedException;
import dev.twinlane.io.VarintReader;
import dev.twinlane.io.VarintWriter;
import dev.twinlane.wire.Ticks;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * Names the ticks of a logged run by one bit for each tick of the feed that the run covers. So the
 * other site need not know what the leader subscribes to.
 */
final class TickReferences {
  private final RecentFeed feed;

  TickReferences(RecentFeed feed) {
    this.feed = feed;
  }

  /** Returns false if this site's feed does not hold the ticks, or packing them takes less. */
  boolean write(DirectBuffer in, int run, int count, VarintWriter out) {
    long first = Ticks.firstSequence(in, run);
    int covered = Ticks.covered(in, run);
    if (covered > Integer.SIZE * count || !feed.holds(first, covered)) {
      return false;
    }
    long baseNs = Ticks.baseTimeNs(in, run);
    int found = 0;
    for (int group = 0; group < covered; group += Byte.SIZE) {
      int bits = 0;
      for (int bit = 0; bit < Math.min(Byte.SIZE, covered - group) && found < count; bit++) {
        int at = Ticks.at(run, found);
        boolean kept =
            feed.matches(first + group + bit, in.getLong(at), in.getLong(at + Long.BYTES), baseNs);
        int one = kept ? 1 : 0;
        bits |= one << bit;
        found += one;
      }
      out.buffer().putByte(out.skip(1), (byte) bits);
    }
    return found == count;
  }

  /** Fills in the ticks of a run whose header is written. Returns false if they are not here. */
  boolean read(VarintReader in, MutableDirectBuffer out, int run, int count) {
    long first = Ticks.firstSequence(out, run);
    int covered = Ticks.covered(out, run);
    if (!feed.holds(first, covered)) {
      return false;
    }
    long baseNs = Ticks.baseTimeNs(out, run);
    int found = 0;
    for (int group = 0; group < covered; group += Byte.SIZE) {
      int bits = in.buffer().getByte(in.skip(1)) & 0xFF;
      MalformedException.check(found + Integer.bitCount(bits) <= count, "too many ticks are named");
      for (; bits != 0; bits &= bits - 1) {
        long sequence = first + group + Integer.numberOfTrailingZeros(bits);
        out.putLong(Ticks.at(run, found), feed.firstWord(sequence));
        out.putLong(Ticks.at(run, found) + Long.BYTES, feed.secondWord(sequence, baseNs, found));
        found++;
      }
    }
    return found == count;
  }
}
