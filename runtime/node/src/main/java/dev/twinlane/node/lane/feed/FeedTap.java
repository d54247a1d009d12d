package dev.twinlane.node.lane.feed;

import dev.twinlane.io.Agent;
import dev.twinlane.io.Codec;
import dev.twinlane.io.Environment;
import dev.twinlane.io.MalformedException;
import dev.twinlane.node.lane.feed.RecentFeed.Cover;
import dev.twinlane.node.lane.feed.RecentFeed.Reader;
import dev.twinlane.node.venue.LinkedSource;
import dev.twinlane.node.venue.Source;
import dev.twinlane.wire.Sequences;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.StreamMessage;
import dev.twinlane.wire.Symbols;
import dev.twinlane.wire.Ticks;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A log node's one subscription to the feed, for the symbols of all its lanes. It keeps pace with
 * the foremost lane that the node leads, or else follows, so a backlog too is fetched once. It runs
 * on the thread of one of the lanes, or on its own.
 */
public final class FeedTap implements Agent, Source.Consumer {
  /** In place of the lane that runs it, if none does. */
  public static final int NO_LANE = -1;

  private static final long COUNTING_NS = 1_000_000_000;

  private final RecentFeed recent;
  private final FeedRing ring;
  private final Source source;
  private final Agent supply;
  private final int hostLane;
  private final int window;

  /** What the lane that runs the tap does after each new entry. */
  Runnable onEntry = () -> {};

  private Symbols selected = Symbols.NONE;

  /** A heartbeat of the venue's life that the entries come from, or null before it subscribes. */
  private StreamMessage.@Nullable Heartbeat origin;

  private long allowed;
  private long announced;
  private long ticks;
  private long countAtNs;

  public FeedTap(
      Environment environment, String endpoint, Settings settings, RecentFeed recent, int lane) {
    this(
        environment,
        new LinkedSource(environment, endpoint, StreamMessage.FEED, settings),
        new WitnessSupply(environment, recent),
        settings,
        recent,
        lane);
  }

  /** Makes the tap of a named feed. Each lane sends the witness its own ticks of such a feed. */
  public FeedTap(
      Environment environment, Source source, Settings settings, RecentFeed recent, int lane) {
    this(environment, source, nowNs -> Long.MAX_VALUE, settings, recent, lane);
  }

  private FeedTap(
      Environment environment,
      Source source,
      Agent supply,
      Settings settings,
      RecentFeed recent,
      int lane) {
    PackingWarmup.ensure();
    this.recent = recent;
    ring = recent.ring;
    this.source = source;
    this.supply = supply;
    hostLane = lane;
    window = RecentFeed.window(settings);
    recent.tapWaker = environment.waker();
    recent.tapHeardNs = 0;
    stop();
  }

  @Override
  public long poll(long nowNs) {
    if (ring.count() > announced) {
      announced = ring.count();
      for (Reader reader : recent.readers()) {
        if (reader.leads && reader.lane != hostLane) {
          reader.waker.run();
        }
      }
    }
    if (nowNs >= countAtNs) {
      countAtNs = nowNs + COUNTING_NS;
      long logged = recent.loggedTicks.getAndSet(0);
      recent.copies =
          ticks == 0 ? 1 : Math.min(recent.readers().length, Math.max(1, (double) logged / ticks));
      ticks = 0;
    }
    StreamMessage.Heartbeat venue = source.heartbeat();
    if (venue != null && source.identity(nowNs) != null) {
      steer(venue);
      recent.tapHeardNs = nowNs - source.unheardNs(nowNs);
    } else {
      recent.tapHeardNs = 0;
    }
    recent.tapDelayNs = source.delayNs(nowNs);
    return Math.min(source.poll(nowNs), supply.poll(nowNs));
  }

  private void steer(StreamMessage.Heartbeat venue) {
    long target = target(venue.next());
    if (target == FeedRing.NONE) {
      return;
    }
    long end = ring.end();
    boolean inReach = target >= end ? target - end <= window : ring.find(target) != FeedRing.NONE;
    if (origin == null || !inReach) {
      stop();
      ring.restartAt(target);
    }
    if (!coversAll()) {
      cover(venue);
    }
    if (allowed - target <= window * 3L / 4) {
      allowed = target + window;
      source.allow(allowed);
    }
  }

  /** A feed handler would take a wish for what it has not published for a lane that is stranded. */
  private long target(long published) {
    long leading = FeedRing.NONE;
    long following = FeedRing.NONE;
    for (Reader reader : recent.readers()) {
      if (reader.leads) {
        leading = Math.max(leading, reader.cursor);
      } else {
        following = Math.max(following, Math.min(published, reader.cursor));
      }
    }
    return leading == FeedRing.NONE ? following : leading;
  }

  private boolean coversAll() {
    for (Reader reader : recent.readers()) {
      Cover cover = reader.cover;
      if (cover == null || cover.symbols() != reader.symbols) {
        return false;
      }
    }
    return true;
  }

  private void cover(StreamMessage.Heartbeat venue) {
    Reader[] readers = recent.readers();
    List<Symbols> wishes = Stream.of(readers).map(reader -> reader.symbols).toList();
    Symbols all = Symbols.union(wishes);
    if (origin == null || !all.isSameAs(selected)) {
      origin = venue;
      selected = all;
      allowed = ring.end();
      source.stop();
      source.select(all);
      source.start(allowed, this);
    }
    for (int i = 0; i < readers.length; i++) {
      Cover cover = readers[i].cover;
      if (cover == null || cover.symbols() != wishes.get(i)) {
        readers[i].cover = new Cover(wishes.get(i), ring.count(), venue);
      }
    }
  }

  /** The covers go first, so that no lane takes an entry under a cover that is not of it. */
  private void stop() {
    for (Reader reader : recent.readers()) {
      reader.cover = null;
    }
    origin = null;
    source.stop();
  }

  @Override
  public void onHeartbeat(StreamMessage.Source identity, long timeNs, long next) {
    if (!RecentFeed.sameLife(origin, source.heartbeat())) {
      stop();
    }
  }

  @Override
  public long next() {
    return ring.end();
  }

  @Override
  public void onItem(DirectBuffer buffer, int offset, int length) {
    if (Codec.tag(buffer, offset) == Ticks.TAG) {
      // A lane that found the flaw would have no link to close.
      Ticks.checkFeedRun(buffer, offset, length);
      ticks += Ticks.count(length);
      long first = Ticks.firstSequence(buffer, offset);
      add(first, Ticks.nextSequence(buffer, offset), buffer, offset, length);
      return;
    }
    StreamMessage message = StreamMessage.CODEC.decode(buffer, offset, length);
    if (message instanceof StreamMessage.Gap gap) {
      add(gap.from(), gap.to(), buffer, offset, length);
      if (Sequences.day(gap.to()) != Sequences.day(gap.from())) {
        // A subscription is for one day.
        allowed = ring.end();
        source.start(allowed, this);
      }
    } else if (message instanceof StreamMessage.Repeated repeated) {
      DirectBuffer run = new UnsafeBuffer(repeated.run());
      if (Ticks.count(run.capacity()) > 0 && Ticks.covered(run, 0) == 1) {
        add(Ticks.firstSequence(run, 0), Ticks.nextSequence(run, 0), buffer, offset, length);
      }
    } else if (message instanceof StreamMessage.Skip skip) {
      add(skip.from(), skip.to(), buffer, offset, length);
    } else if (message instanceof StreamMessage.Session news) {
      add(news.sequence(), news.sequence() + 1, buffer, offset, length);
    } else if (message instanceof StreamMessage.DayEnd end) {
      add(end.next(), end.next() + 1, buffer, offset, length);
    }
  }

  private void add(long first, long end, DirectBuffer buffer, int offset, int length) {
    long next = ring.end();
    MalformedException.check(first <= next, "the feed left out items without saying so");
    if (end > next) {
      ring.add(next, end, buffer, offset, length);
      onEntry.run();
    }
  }
}
