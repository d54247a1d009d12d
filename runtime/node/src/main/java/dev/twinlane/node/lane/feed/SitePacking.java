package dev.twinlane.node.lane.feed;

import dev.twinlane.log.Batch;
import dev.twinlane.node.lane.feed.RecentFeed.Cover;
import dev.twinlane.wire.Records;
import dev.twinlane.wire.Ticks;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** The packing of a lane's own thread, which names and finds ticks in its node's ring. */
public final class SitePacking extends RecordPacking {
  /** Earlier batches count for less and less. */
  private static final double KEPT = 0.98;

  private final LaneShare share;
  private final FeedRing ring;
  private final NamedTicks named = new NamedTicks();
  private boolean inputInTime;
  private double packedBytes;
  private double packedTickBytes;

  public SitePacking(LaneShare share) {
    this.share = share;
    ring = share.recent.ring;
  }

  @Override
  boolean mayName(int feed, long first) {
    return knows(feed) && first >= share.of(feed).settledFrom;
  }

  @Override
  boolean findTicks(MutableDirectBuffer out, int run, int count) {
    int feed = Ticks.feed(out, run);
    return knows(feed)
        && named.build(share.of(feed).recent.ring, share.of(feed).symbols(), out, run, count);
  }

  /** Another site may have been told of a new feed first. */
  private boolean knows(int feed) {
    return feed <= share.namedFeeds();
  }

  @Override
  void onUnpacking(int feed, long first, long end) {
    inputInTime =
        knows(feed)
            && end <= share.of(feed).recent.ring.end()
            && covered(share.of(feed), first) != FeedRing.NONE;
  }

  @Override
  void onPacked(int bytes, int otherBytes) {
    packedBytes = KEPT * packedBytes + bytes;
    packedTickBytes = KEPT * packedTickBytes + bytes - otherBytes;
  }

  @Override
  public double shareOfLink() {
    return packedBytes == 0 ? 1 : 1 - packedTickBytes / packedBytes * (1 - 1 / share.recent.copies);
  }

  @Override
  public boolean inputInTime() {
    return inputInTime;
  }

  @Override
  public long supplyWitness(Batch batch) {
    if (!share.recent.sharingSaves()) {
      return NOT_SUPPLIED;
    }
    DirectBuffer in = batch.buffer();
    long end = 0;
    int limit = batch.offset() + batch.length();
    for (int record = batch.offset(); record < limit; record += Records.length(in, record)) {
      if (Records.tag(in, record) == Ticks.TAG) {
        long first = Ticks.firstSequence(in, Records.body(record));
        end = Ticks.nextSequence(in, Records.body(record));
        boolean supplied = Ticks.feed(in, Records.body(record)) == 0 && mayName(0, first);
        long entry = supplied ? covered(share, first) : FeedRing.NONE;
        // The witness is not told the ticks' own numbers, so it can use only whole runs.
        if (entry == FeedRing.NONE
            || !ring.spans(entry, first, end)
            || !share.recent.demand.ask(entry)) {
          return NOT_SUPPLIED;
        }
      }
    }
    share.recent.tapWaker.run();
    return end;
  }

  private static long covered(LaneShare part, long sequence) {
    Cover cover = part.cover();
    long entry = part.recent.ring.find(sequence);
    return cover != null && entry >= cover.fromEntry() ? entry : FeedRing.NONE;
  }
}
