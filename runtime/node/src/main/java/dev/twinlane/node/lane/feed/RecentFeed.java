package dev.twinlane.node.lane.feed;

import dev.twinlane.wire.Settings;
import dev.twinlane.wire.StreamMessage;
import dev.twinlane.wire.Symbols;
import dev.twinlane.wire.Ticks;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the threads of one log node's lanes share of the feed. Each lane says in its {@link Reader}
 * what it needs, and the node's {@link FeedTap} fetches that into the ring, each tick once.
 */
public final class RecentFeed {
  /** The tap's word that the entries from one on hold every tick of some symbols. */
  record Cover(Symbols symbols, long fromEntry, StreamMessage.Heartbeat origin) {
    boolean isFrom(StreamMessage.@Nullable Heartbeat venue) {
      return sameLife(origin, venue);
    }
  }

  /** One lane's needs. The tap writes the cover, and the lane all else. */
  static final class Reader {
    final int lane;
    final Runnable waker;
    volatile Symbols symbols = Symbols.NONE;

    /** The first item that the lane has not logged, or {@link FeedRing#NONE} before it knows. */
    volatile long cursor = FeedRing.NONE;

    volatile boolean leads;
    volatile @Nullable Cover cover;

    private Reader(int lane, Runnable waker) {
      this.lane = lane;
      this.waker = waker;
    }
  }

  final FeedRing ring;
  final WitnessDemand demand;
  final AtomicLong loggedTicks = new AtomicLong();
  volatile Runnable tapWaker = () -> {};

  /** When the tap last heard its source, and how long that takes to answer it. */
  volatile long tapHeardNs;

  volatile long tapDelayNs;

  /** In how many of the node's lanes a tick of the ring has lately been logged, on average. */
  volatile double copies = 1;

  /** The array is replaced whole. */
  @SuppressWarnings("VolatileArrayField")
  private volatile Reader[] readers = {};

  private final Map<Integer, RecentFeed> named = new HashMap<>();

  public RecentFeed(Settings settings) {
    this(FeedRing.siteBytes(settings), FeedRing.witnessBytes(settings));
  }

  RecentFeed(int bytes, int witnessBytes) {
    ring = new FeedRing(bytes);
    demand = new WitnessDemand(ring, witnessBytes);
  }

  /** Returns how many items a source may send ahead. At the default a far feed keeps up too. */
  public static int window(Settings settings) {
    return Math.max(256, settings.logMemoryBytes() / Ticks.TICK_BYTES / 8);
  }

  /** Returns how much memory a log node takes for the recent ticks of each named feed. */
  public static int namedBytes(Settings settings) {
    return Math.max(FeedRing.LEAST_BYTES, FeedRing.siteBytes(settings) / 4);
  }

  /** Returns what the same lanes share of a named feed. */
  public synchronized RecentFeed ofNamed(int feed, Settings settings) {
    return named.computeIfAbsent(
        feed, any -> new RecentFeed(namedBytes(settings), FeedRing.LEAST_BYTES));
  }

  static boolean sameLife(
      StreamMessage.@Nullable Heartbeat one, StreamMessage.@Nullable Heartbeat other) {
    return one != null
        && other != null
        && one.source().equals(other.source())
        && one.life().equals(other.life());
  }

  /** Adds a lane, in place of any earlier life of it. */
  synchronized Reader join(int lane, Runnable waker) {
    Reader reader = new Reader(lane, waker);
    Stream<Reader> others = Stream.of(readers).filter(other -> other.lane != lane);
    readers = Stream.concat(others, Stream.of(reader)).toArray(Reader[]::new);
    return reader;
  }

  Reader[] readers() {
    return readers;
  }

  /** Returns whether the lanes that the node leads log more ticks together than its ring takes. */
  boolean sharingSaves() {
    Reader[] all = readers;
    int leaders = 0;
    for (Reader reader : all) {
      leaders += reader.leads ? 1 : 0;
    }
    // After a standstill the count of copies is too low, just when the link is needed most.
    return leaders > 1 && (leaders == all.length || copies * leaders > all.length);
  }
}
