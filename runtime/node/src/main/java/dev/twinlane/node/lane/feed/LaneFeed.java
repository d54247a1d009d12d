package dev.twinlane.node.lane.feed;

import dev.twinlane.io.Codec;
import dev.twinlane.io.Environment;
import dev.twinlane.node.lane.feed.RecentFeed.Cover;
import dev.twinlane.node.venue.LinkedSource;
import dev.twinlane.node.venue.Source;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.StreamMessage;
import dev.twinlane.wire.Symbols;
import dev.twinlane.wire.Ticks;
import java.util.ArrayDeque;
import java.util.Queue;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A lane's source of the feed. Its items come from the node's ring. Its own link brings the
 * heartbeats, and also the lane's ticks for as long as the ring cannot: while the lane is far
 * behind the others, or the tap has yet to take up its symbols, or has lost its link.
 */
public final class LaneFeed implements Source {
  /** What one poll takes from the ring, so that a backlog holds up nothing for long. */
  private static final int SLICE_BYTES = 256 << 10;

  private static final int REPEATED_TAG = StreamMessage.CODEC.tagOf(StreamMessage.Repeated.class);

  private final Source own;
  private final Source.Consumer ownItems = new OwnItems();
  private final LaneShare share;
  private final RecentFeed recent;
  private final @Nullable FeedTap tap;
  private final long tapPatienceNs;
  private final FeedItem item = new FeedItem();

  /** What the lane's own link has brought before the consumer was ready. Credit bounds it. */
  private final Queue<DirectBuffer> waiting = new ArrayDeque<>();

  private Source.@Nullable Consumer consumer;
  private long until;

  /** What the lane's own link is bringing, or null while the ring serves. */
  private @Nullable Symbols fetched;

  /** A heartbeat that has overtaken some of the ring's items. */
  private StreamMessage.@Nullable Heartbeat early;

  /** One lane of each node is given the node's {@code tap} to run. */
  public LaneFeed(
      Environment environment,
      String endpoint,
      Settings settings,
      LaneShare share,
      @Nullable FeedTap tap) {
    this(
        new LinkedSource(environment, endpoint, StreamMessage.FEED, settings),
        settings,
        share,
        tap);
  }

  /** Likewise, with the lane's own link given. */
  public LaneFeed(Source own, Settings settings, LaneShare share, @Nullable FeedTap tap) {
    this.own = own;
    this.share = share;
    this.tap = tap;
    recent = share.recent;
    tapPatienceNs = settings.failureTimeoutNs() / 2;
    if (tap != null) {
      tap.onEntry = this::drawNewest;
    }
  }

  /**
   * A sync may end before the next poll, and ticks that missed its batch would wait for another.
   */
  private void drawNewest() {
    Source.Consumer taker = consumer;
    Cover cover = share.cover();
    if (taker != null
        && fetched == null
        && taker.next() < until
        && cover != null
        && cover.isFrom(own.heartbeat())
        && load(cover, taker.next())
        && isDue(taker, item.buffer, 0)) {
      taker.onItem(item.buffer, 0, item.length);
    }
  }

  @Override
  public long poll(long nowNs) {
    long dueNs = Math.min(own.poll(nowNs), tap == null ? Long.MAX_VALUE : tap.poll(nowNs));
    Source.Consumer taker = consumer;
    if (taker == null) {
      return dueNs;
    }
    boolean more = draw(taker, nowNs);
    if (consumer == null) {
      // An item has made the consumer stop.
      return dueNs;
    }
    share.reader.cursor = taker.next();
    if (early != null && early.next() <= taker.next()) {
      taker.onHeartbeat(early.source(), early.timeNs(), early.next());
      early = null;
    }
    return more ? nowNs : dueNs;
  }

  /** Returns whether the ring may have more. */
  private boolean draw(Source.Consumer taker, long nowNs) {
    Cover cover = cover(nowNs);
    for (int bytes = 0; bytes < SLICE_BYTES; bytes += item.length) {
      long next = taker.next();
      boolean level = recent.ring.end() == next;
      if (cover == null || !(level || load(cover, next))) {
        fetch(share.symbols(), next);
        return offerWaiting(taker);
      }
      fetch(null, next);
      if (level || next >= until) {
        return false;
      } else if (!isDue(taker, item.buffer, 0)) {
        // What it has taken may have let another feed go on, and that one this.
        return bytes > 0;
      }
      taker.onItem(item.buffer, 0, item.length);
      if (taker.next() == next || consumer == null) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether the consumer took any. */
  private boolean offerWaiting(Source.Consumer taker) {
    int bytes = 0;
    while (bytes < SLICE_BYTES && !waiting.isEmpty() && isDue(taker, waiting.element(), 0)) {
      DirectBuffer first = waiting.remove();
      taker.onItem(first, 0, first.capacity());
      bytes += first.capacity();
    }
    return bytes > 0;
  }

  private static boolean isDue(Source.Consumer taker, DirectBuffer buffer, int offset) {
    return Codec.tag(buffer, offset) != Ticks.TAG
        || taker.isReadyFor(Ticks.baseTimeNs(buffer, offset));
  }

  /** Returns the tap's word, if it is of these symbols and of the venue that the lane hears. */
  private @Nullable Cover cover(long nowNs) {
    Cover cover = share.cover();
    boolean tapLives = recent.tapHeardNs > nowNs - own.unheardNs(nowNs) - tapPatienceNs;
    return tapLives && cover != null && cover.isFrom(own.heartbeat()) ? cover : null;
  }

  /** Whether a source calls missing items lost can depend on where the asker stands among them. */
  private boolean load(Cover cover, long next) {
    long entry = recent.ring.find(next);
    return entry >= cover.fromEntry()
        && recent.ring.read(entry, item)
        && cover.equals(share.reader.cover)
        && (item.isRun() ? item.first <= next && next < item.end : item.first == next);
  }

  /** Has the lane's own link bring some symbols' ticks, or with null only heartbeats. */
  private void fetch(@Nullable Symbols symbols, long from) {
    if (symbols != fetched) {
      fetched = symbols;
      waiting.clear();
      own.start(from, ownItems);
      if (symbols != null) {
        own.select(symbols);
        own.allow(until);
      }
    }
  }

  @Override
  public void start(long from, Source.Consumer taker) {
    consumer = taker;
    until = from;
    fetched = null;
    early = null;
    waiting.clear();
    own.start(from, ownItems);
    share.reader.cursor = from;
    share.reader.leads = true;
    recent.tapWaker.run();
  }

  @Override
  public void allow(long limit) {
    if (consumer != null && consumer.next() >= until) {
      share.reader.waker.run();
    }
    until = limit;
    if (fetched != null) {
      own.allow(limit);
    }
  }

  @Override
  public void stop() {
    consumer = null;
    fetched = null;
    waiting.clear();
    share.reader.leads = false;
    own.stop();
  }

  @Override
  public void askQuotes(long afterNs, Source.QuoteTaker taker) {
    own.askQuotes(afterNs, taker);
  }

  @Override
  public long delayNs(long nowNs) {
    boolean byTap = fetched == null && cover(nowNs) != null;
    return Math.max(own.delayNs(nowNs), byTap ? recent.tapDelayNs : 0);
  }

  @Override
  public StreamMessage.@Nullable Source identity(long nowNs) {
    return own.identity(nowNs);
  }

  @Override
  public long unheardNs(long nowNs) {
    return own.unheardNs(nowNs);
  }

  @Override
  public StreamMessage.Life life() {
    return own.life();
  }

  @Override
  public StreamMessage.Life successorOf(StreamMessage.Life earlier) {
    return own.successorOf(earlier);
  }

  @Override
  public int day() {
    return own.day();
  }

  @Override
  public StreamMessage.@Nullable Heartbeat heartbeat() {
    return own.heartbeat();
  }

  private final class OwnItems implements Source.Consumer {
    @Override
    public void onItem(DirectBuffer buffer, int offset, int length) {
      if (consumer == null
          || (fetched != share.symbols() && Codec.tag(buffer, offset) != REPEATED_TAG)) {
        return;
      } else if (waiting.isEmpty() && isDue(consumer, buffer, offset)) {
        consumer.onItem(buffer, offset, length);
      } else {
        byte[] copy = new byte[length];
        buffer.getBytes(offset, copy);
        waiting.add(new UnsafeBuffer(copy));
      }
    }

    @Override
    public void onHeartbeat(StreamMessage.Source identity, long timeNs, long published) {
      if (consumer != null) {
        early = published > consumer.next() ? own.heartbeat() : null;
        consumer.onHeartbeat(identity, timeNs, published);
      }
    }

    @Override
    public long next() {
      return consumer == null ? 0 : consumer.next();
    }
  }
}
