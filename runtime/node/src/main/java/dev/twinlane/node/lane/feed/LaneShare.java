package dev.twinlane.node.lane.feed;

import dev.twinlane.node.lane.feed.RecentFeed.Cover;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.SymbolRanges;
import dev.twinlane.wire.Symbols;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One lane's part of its node's feed: the symbols that it logs, and since when it has. */
public final class LaneShare {
  final RecentFeed recent;
  final RecentFeed.Reader reader;
  private final long settleNs;
  private final List<LaneShare> named = new ArrayList<>();
  private long settledAtNs;

  /** The symbols of a named feed. A handler with other settings may give those of another too. */
  private @Nullable SymbolRanges ofTheFeed;

  /** The ticks from here on were picked by the present symbols, which the other members know. */
  long settledFrom = Long.MAX_VALUE;

  /** The other members are taken to have the ticks of new symbols {@code settleNs} after this. */
  public LaneShare(RecentFeed recent, int lane, Runnable waker, long settleNs) {
    this.recent = recent;
    this.settleNs = settleNs;
    reader = recent.join(lane, waker);
  }

  /** Adds the lane's part of the next named feed, which has some symbols, and returns it. */
  public LaneShare addNamed(SymbolRanges symbols, Settings settings) {
    RecentFeed next = recent.ofNamed(named.size() + 1, settings);
    LaneShare share = new LaneShare(next, reader.lane, reader.waker, settleNs);
    share.ofTheFeed = symbols;
    named.add(share);
    return share;
  }

  public int namedFeeds() {
    return named.size();
  }

  /** Returns the lane's part of a feed, where this one is of feed 0. */
  public LaneShare of(int feed) {
    return feed == 0 ? this : named.get(feed - 1);
  }

  public Symbols symbols() {
    return reader.symbols;
  }

  /** From now on the lane's source gives it no run that could lack a tick of these. */
  public void want(Symbols all) {
    Symbols symbols = ofTheFeed == null ? all : all.within(ofTheFeed);
    if (!symbols.isSameAs(reader.symbols)) {
      reader.symbols = symbols;
      settledFrom = Long.MAX_VALUE;
      settledAtNs = 0;
      recent.tapWaker.run();
      reader.waker.run();
      named.forEach(share -> share.want(symbols));
    }
  }

  /**
   * Notes how far the log has committed the feed.
   *
   * @param agreed whether all that the symbols rest on is committed
   */
  public void onCommitted(long cursor, long newTicks, boolean agreed, long nowNs) {
    if (newTicks > 0) {
      recent.loggedTicks.addAndGet(newTicks);
    }
    if (!reader.leads) {
      reader.cursor = cursor;
    }
    if (!agreed || settledAtNs == 0) {
      settledAtNs = nowNs + settleNs;
    }
    if (agreed && nowNs >= settledAtNs) {
      // A named feed's numbers may go back.
      boolean stands = settledFrom != Long.MAX_VALUE && settledFrom != FeedRing.NONE;
      settledFrom = stands ? Math.min(settledFrom, reader.cursor) : reader.cursor;
    }
  }

  /** Returns the tap's word, if it is of the present symbols. */
  @Nullable Cover cover() {
    Cover cover = reader.cover;
    return cover != null && cover.symbols() == reader.symbols ? cover : null;
  }
}
