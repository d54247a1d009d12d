package dev.twinlane.node.lane.sequence;

import dev.twinlane.io.Agent;
import dev.twinlane.node.lane.feed.LaneShare;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.node.venue.Source;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.FeedSilence;
import dev.twinlane.wire.Input;
import dev.twinlane.wire.NamedFeed;
import dev.twinlane.wire.TradingHours;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.IntStream;

/** A lane's source of each {@link Input}, and its part of the node's feed. */
public final class Inputs implements Agent {

  /** A gap in the feed from about this length on shows in the status. */
  private static final long GAP_NS = FeedSilence.AFTER_NS * 2 / 5;

  private final Source[] sources;
  final List<Named> named = new ArrayList<>();
  public final LaneShare share;
  public final WantedSymbols wanted;
  LongFunction<TradingHours> hours = timeNs -> TradingHours.NONE;

  /** Whether the log has begun to read the named feeds, which waits for its version. */
  private boolean namedInUse;

  private boolean feedInGap;
  private long burstyUntilNs;

  record Named(NamedFeed feed, Source source) {}

  public Inputs(Function<Input, Source> open, LaneShare share) {
    this.sources = Input.ALL.stream().map(open).toArray(Source[]::new);
    this.share = share;
    wanted = new WantedSymbols(share);
  }

  public Source source(Input input) {
    return sources[input.ordinal()];
  }

  /** Adds the next named feed. Call it before the lane starts. */
  public void add(NamedFeed feed, Source source) {
    named.add(new Named(feed, source));
  }

  /** Takes how far the log has committed. A lane that is catching up has no use for the feeds. */
  public void onCommitted(LaneState state, boolean caughtUp, long nowNs) {
    namedInUse = !named.isEmpty() && state.feeds.count() > 0;
    wanted.poll(state, caughtUp, nowNs);
  }

  /**
   * Returns whether none is silent, where the named feeds count as one. A site that lacks one lets
   * the other site lead.
   */
  public boolean heard(long nowNs) {
    for (Source source : sources) {
      if (source.identity(nowNs) == null) {
        return false;
      }
    }
    boolean lacksAll = false;
    for (int i = 0; i < named.size(); i++) {
      if (named.get(i).source.identity(nowNs) != null) {
        return true;
      }
      // A data login moves to a site whose gateway serves, and so to one that can lead.
      lacksAll |= namedInUse && named.get(i).feed.kind() != NamedFeed.Kind.FIX;
    }
    return !lacksAll;
  }

  /**
   * Returns the feeds of a strategy's symbols that the log has given up. FIX data is left out,
   * since the status of its logins tells that.
   */
  public List<String> lostFeeds(LaneState state, Deployment strategy) {
    return IntStream.range(0, Math.min(named.size(), state.feeds.count()))
        .filter(i -> state.feeds.next(i + 1) < 0)
        .mapToObj(i -> named.get(i).feed)
        .filter(feed -> feed.kind() != NamedFeed.Kind.FIX)
        .filter(feed -> IntStream.of(strategy.subscribed()).anyMatch(feed.symbols()::has))
        .map(NamedFeed::name)
        .toList();
  }

  long feedUnheardNs(long nowNs) {
    long leastNs = namedInUse ? Long.MAX_VALUE : 0;
    for (int i = 0; i < named.size(); i++) {
      leastNs = Math.min(leastNs, named.get(i).source.unheardNs(nowNs));
    }
    return Math.max(leastNs, source(Input.FEED).unheardNs(nowNs));
  }

  /**
   * Returns how long the present gap has lasted if the feed is coming in bursts, and otherwise 0.
   * Such a gap only delays orders, until it is logged as a silence or should have been.
   */
  public long gapBetweenBurstsNs(long nowNs) {
    return nowNs < burstyUntilNs ? feedUnheardNs(nowNs) : 0;
  }

  public boolean venueHasOneCopy(long nowNs) {
    Source reports = source(Input.REPORTS);
    return reports.identity(nowNs) != null && reports.hasOneCopy();
  }

  /** Returns how late the slowest is. */
  public long delayNs(long nowNs) {
    long delayNs = Long.MIN_VALUE;
    for (Source source : sources) {
      delayNs = Math.max(delayNs, source.delayNs(nowNs));
    }
    return delayNs;
  }

  @Override
  public long poll(long nowNs) {
    boolean inGap = feedUnheardNs(nowNs) >= GAP_NS;
    if (feedInGap && !inGap) {
      burstyUntilNs = nowNs + 3 * FeedSilence.AFTER_NS;
    }
    feedInGap = inGap;
    long deadlineNs = Long.MAX_VALUE;
    for (Source source : sources) {
      deadlineNs = Math.min(deadlineNs, source.poll(nowNs));
    }
    for (int i = 0; i < named.size(); i++) {
      deadlineNs = Math.min(deadlineNs, named.get(i).source.poll(nowNs));
    }
    return deadlineNs;
  }

  /** Gives the venues' hours at any time. Call it before the lane starts. */
  public Inputs withHours(LongFunction<TradingHours> calendars) {
    hours = calendars;
    return this;
  }
}
