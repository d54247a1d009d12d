package dev.twinlane.node.lane.feed;

import dev.twinlane.wire.Symbols;
import dev.twinlane.wire.Ticks;
import org.agrona.MutableDirectBuffer;

/**
 * Builds a logged run from its range of the feed and the lane's symbols. The ring may cut the feed
 * into other runs than the leader's did. The batch's checksum shows whether the result is right.
 */
final class NamedTicks {
  private final FeedItem item = new FeedItem();

  /** Fills in the ticks of a run whose header is written. Returns false if they are not here. */
  boolean build(FeedRing ring, Symbols symbols, MutableDirectBuffer out, int run, int count) {
    long end = Ticks.nextSequence(out, run);
    int found = 0;
    for (long next = Ticks.firstSequence(out, run); next < end && found < count; next = item.end) {
      if (!ring.read(ring.find(next), item) || !item.isRun() || item.end <= next) {
        return false;
      }
      int ticks = Ticks.count(item.length);
      found = TickFilter.pick(symbols, item.buffer, 0, ticks, next, out, run, found);
    }
    return found == count;
  }
}
