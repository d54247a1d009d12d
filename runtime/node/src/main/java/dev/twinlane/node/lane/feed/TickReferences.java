package dev.twinlane.node.lane.feed;

import dev.twinlane.io.MalformedException;
import dev.twinlane.io.VarintReader;
import dev.twinlane.io.VarintWriter;
import dev.twinlane.wire.Ticks;
import java.nio.ByteOrder;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Names the ticks of a logged run by one bit for each tick of the feed that the run covers. So the
 * other site need not know what the leader subscribes to.
 */
final class TickReferences {
  private final RecentFeed feed;
  private final TickFilter filter;
  private final MutableDirectBuffer named = new UnsafeBuffer(new byte[bytes(Ticks.MAX_COUNT)]);

  TickReferences(RecentFeed feed, TickFilter filter) {
    this.filter = filter;
    this.feed = feed;
  }

  /** Returns false if this lane has not lately picked the ticks, or packing them takes less. */
  boolean write(DirectBuffer in, int run, int count, VarintWriter out) {
    long first = Ticks.firstSequence(in, run);
    int covered = Ticks.covered(in, run);
    if (covered > Integer.SIZE * count || !filter.remembers(first, covered)) {
      return false;
    }
    int at = out.skip(bytes(covered));
    int found = 0;
    for (int group = 0; group < covered; group += Long.SIZE) {
      long bits = filter.keptFrom(first + group) & lowest(covered - group);
      out.buffer().putLong(at + group / Byte.SIZE, bits, ByteOrder.LITTLE_ENDIAN);
      found += Long.bitCount(bits);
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
    byte[] ticks = Words.arrayOf(out, Ticks.at(run, count));
    in.buffer().getBytes(in.skip(bytes(covered)), named, 0, bytes(covered));
    int found = 0;
    for (int group = 0; group < covered; group += Long.SIZE) {
      long bits =
          named.getLong(group / Byte.SIZE, ByteOrder.LITTLE_ENDIAN) & lowest(covered - group);
      MalformedException.check(found + Long.bitCount(bits) <= count, "too many ticks are named");
      feed.copy(first + group, bits, baseNs, ticks, run, found);
      found += Long.bitCount(bits);
    }
    return found == count;
  }

  private static int bytes(int bits) {
    return (bits + Byte.SIZE - 1) / Byte.SIZE;
  }

  private static long lowest(int bits) {
    return -1L >>> Math.max(0, Long.SIZE - bits);
  }
}
