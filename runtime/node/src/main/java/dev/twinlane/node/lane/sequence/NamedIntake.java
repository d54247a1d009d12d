package dev.twinlane.node.lane.sequence;

import dev.twinlane.feed.FeedHandler;
import dev.twinlane.io.Codec;
import dev.twinlane.io.MalformedException;
import dev.twinlane.node.lane.feed.RecentFeed;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.FeedPlaces;
import dev.twinlane.wire.FeedSilence;
import dev.twinlane.wire.NamedFeed;
import dev.twinlane.wire.Sequences;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.StreamMessage;
import dev.twinlane.wire.Ticks;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Draws one named feed for a term.
 *
 * <p>A feed that is silent or late, or whose handler numbers its ticks anew, is <em>lost</em>. Its
 * strategies hear of a gap, and the lane takes no more of its items, since those would make old
 * prices look valid. Once the feed is in time, the lane <em>rejoins</em>: it logs the present
 * quotes and goes on from there.
 */
final class NamedIntake extends Intake {
  /** A feed must be this close to the venue's time before it is rejoined. */
  private static final long IN_TIME_NS = FeedSilence.AFTER_NS / 2;

  private static final long ASK_AGAIN_NS = 10_000_000;

  /** Quotes for many symbols take a while, and each request would bring them all. */
  private static final long LONGEST_ASK_AGAIN_NS = 200_000_000;

  private final NamedFeeds all;
  private final Entry.FeedGap.Scope scope;
  private final long key;
  private final long readyLagNs;
  private FeedWatch watch;

  /** Whether the log has a place in this feed. */
  private boolean placed;

  private long numbering;
  private long lastTickNs;

  /** The cursor that the log has. */
  private long loggedNext;

  private int day;

  /** The latest time of a heartbeat. It never goes back, though the handler may change. */
  long heardNs;

  /** The time of the last item that was taken, or of the run that waits. */
  long reachedNs;

  /** Whether no tick has come since the last gap, so that another gap would tell nothing. */
  private boolean inGap;

  private boolean runWaits;
  private long nowNs;
  private long movedAtNs;
  private long askAtNs;
  private long askAgainNs;

  NamedIntake(
      NamedFeeds all,
      int number,
      Inputs.Named input,
      FeedPlaces.Place place,
      boolean placed,
      Settings settings) {
    super(input.source(), place.next(), RecentFeed.window(settings));
    this.all = all;
    scope =
        new Entry.FeedGap.Scope(number, "the feed " + input.feed().name(), input.feed().symbols());
    key = input.feed().key();
    readyLagNs = settings.readyLagNs();
    watch = new FeedWatch(readyLagNs);
    this.placed = placed;
    inGap = place.isLost();
    numbering = place.numbering();
    lastTickNs = place.lastTickNs();
  }

  /**
   * Moves to the start of an open day, unless it is in that day. Returns false if the feed cannot
   * be read from there: it was added during the day, or a handler that heard of the last close late
   * has already given ticks of this day.
   */
  boolean enter(Entry.Session open) {
    day = Sequences.day(open.feedSequence());
    if (placed && Sequences.day(next) == day) {
      return true;
    }
    boolean whole = lastTickNs < open.timeNs() && (placed || all.time.feedNs() <= open.timeNs());
    placed = true;
    inGap = false;
    numbering = FeedPlaces.Place.ANY;
    next = Sequences.first(day);
    return whole;
  }

  /** Starts the source, unless the feed is lost or has ended the day. */
  void resume() {
    if (!isLost() && next <= FeedHandler.closeSequence(day)) {
      started = true;
      refused = false;
      watch = new FeedWatch(readyLagNs);
      reachedNs = all.time.feedNs();
      movedAtNs = 0;
      startAt(next);
    }
  }

  void rest() {
    started = false;
    runWaits = false;
    source.stop();
  }

  /** Tells the strategies that they do not know this feed's prices. */
  void lose() {
    rest();
    if (!inGap) {
      all.appender.addLeavingOpen(gapUntil(next + 1));
    }
    numbering = FeedPlaces.Place.LOST;
    askAgainNs = ASK_AGAIN_NS;
    all.logPlaces();
  }

  private boolean isLost() {
    return numbering == FeedPlaces.Place.LOST;
  }

  void poll(boolean mustKeepUp, long venueNs, long newNowNs) {
    nowNs = newNowNs;
    movedAtNs = movedAtNs == 0 ? nowNs : movedAtNs;
    StreamMessage.Heartbeat last = source.heartbeat();
    heardNs = Math.max(heardNs, last == null ? 0 : last.timeNs());
    if (started) {
      watch.look(heardNs, venueNs, nowNs);
      if (isRenumbered() || (mustKeepUp && watch.feedStands())) {
        lose();
      } else {
        allow(all.appender.roomForTicks());
      }
    } else if (isLost()
        && nowNs >= askAtNs
        && last != null
        && last.timeNs() >= venueNs - IN_TIME_NS
        && last.timeNs() <= all.limitNs()) {
      askAgainNs = Math.min(LONGEST_ASK_AGAIN_NS, Math.max(ASK_AGAIN_NS, askAgainNs * 3 / 2));
      askAtNs = nowNs + askAgainNs;
      source.askQuotes(lastTickNs, this::rejoin);
    }
  }

  private boolean isRenumbered() {
    StreamMessage.Heartbeat last = source.heartbeat();
    return last != null && numbering != FeedPlaces.Place.ANY && last.source().id() != numbering;
  }

  /** The place goes first. A lead that ends among the quotes then leaves the rest unknown. */
  private void rejoin(StreamMessage.Quotes quotes) {
    if (!isLost()
        || !all.keepTheTime()
        || !all.appender.isOpen()
        || all.appender.roomForTicks() == 0
        || Sequences.day(quotes.next()) != day
        || quotes.timeNs() <= lastTickNs) {
      return;
    }
    numbering = quotes.source().id();
    next = quotes.next();
    all.logPlaces();
    reach(quotes.timeNs());
    inGap &= quotes.runs().isEmpty();
    for (byte[] run : quotes.runs()) {
      UnsafeBuffer ticks = new UnsafeBuffer(run);
      all.runs.logUnnumbered(scope.feed(), next, Ticks.baseTimeNs(ticks, 0), ticks);
    }
    resume();
  }

  FeedPlaces.Place placeToLog(int version) {
    loggedNext = next;
    return new FeedPlaces.Place(
        numbering, next, lastTickNs, version >= NamedFeed.TOLD_SINCE ? key : 0);
  }

  /** Returns its symbols, or none if the log has no place in it. */
  IntStream placedSymbols() {
    return placed ? scope.symbols().stream() : IntStream.empty();
  }

  boolean hasMovedUnlogged() {
    return next != loggedNext;
  }

  /** Returns whether more is published, and has come since {@code sinceNs} on this machine. */
  boolean isInBacklog(long sinceNs) {
    StreamMessage.Heartbeat last = source.heartbeat();
    return runWaits || (last != null && last.next() > next && movedAtNs >= sinceNs);
  }

  @Override
  public boolean isReadyFor(long runNs) {
    reachedNs = Math.max(reachedNs, runNs);
    runWaits = runNs > all.limitNs();
    movedAtNs = runWaits ? nowNs : movedAtNs;
    return !runWaits;
  }

  @Override
  public void onHeartbeat(StreamMessage.Source identity, long heartbeatNs, long published) {
    if (started && !isRenumbered() && published <= next) {
      runWaits = false;
      movedAtNs = nowNs;
      reachedNs = Math.max(reachedNs, heartbeatNs);
      all.time.onFeedsReached(Math.min(heartbeatNs, all.limitNs()));
    }
  }

  @Override
  public void onItem(DirectBuffer buffer, int offset, int length) {
    if (!started || isRenumbered()) {
      return;
    } else if (numbering == FeedPlaces.Place.ANY) {
      numbering = Objects.requireNonNull(source.heartbeat()).source().id();
      all.logPlaces();
    }
    long before = next;
    if (Codec.tag(buffer, offset) == Ticks.TAG) {
      takeTicks(buffer, offset, length);
    } else {
      take(StreamMessage.CODEC.decode(buffer, offset, length));
    }
    movedAtNs = next == before ? movedAtNs : nowNs;
  }

  private void takeTicks(DirectBuffer buffer, int run, int length) {
    Ticks.checkFeedRun(buffer, run, length);
    long end = Ticks.nextSequence(buffer, run);
    if (Ticks.firstSequence(buffer, run) > next || end <= next) {
      return;
    } else if (all.appender.roomForTicks() == 0) {
      refused = true;
      return;
    }
    int count = Ticks.count(length);
    long baseNs = Ticks.baseTimeNs(buffer, run);
    long lastNs = count == 0 ? baseNs : Ticks.timeNs(buffer, run, count - 1);
    all.time.beforeTicks(baseNs, lastNs);
    if (all.runs.log(scope.feed(), next, buffer, run, count)) {
      lastTickNs = all.runs.lastNs;
      loggedNext = end;
    }
    inGap = false;
    next = end;
    all.time.onFeedsReached(lastNs);
  }

  private void take(StreamMessage message) {
    if (message instanceof StreamMessage.Gap gap) {
      take(gap);
    } else if (message instanceof StreamMessage.Skip skip) {
      next = skip.from() <= next ? Math.max(next, skip.to()) : next;
    } else if (message instanceof StreamMessage.Repeated repeated) {
      takeRepeated(new UnsafeBuffer(repeated.run()));
    } else if (message instanceof StreamMessage.Session news && news.sequence() == next) {
      next++;
      if (!news.open()) {
        rest();
      }
    }
  }

  /** One that is no item may be passed over, since it will soon come again. */
  private void takeRepeated(MutableDirectBuffer run) {
    MalformedException.check(Ticks.count(run.capacity()) > 0, "a repeated run has no tick");
    boolean isItem = Ticks.covered(run, 0) == 1;
    if (Ticks.firstSequence(run, 0) != next) {
      return;
    } else if (all.appender.roomForTicks() == 0) {
      refused |= isItem;
      return;
    }
    // The lane's time may be that of a feed which is further on.
    long timeNs = isItem ? Math.min(Ticks.baseTimeNs(run, 0), all.limitNs()) : all.time.feedNs();
    reach(timeNs);
    all.runs.logUnnumbered(scope.feed(), next, timeNs, run);
    inGap = false;
    next += isItem ? 1 : 0;
  }

  private void reach(long timeNs) {
    all.time.beforeTicks(timeNs, timeNs);
    all.time.onFeedsReached(timeNs);
  }

  @Override
  void onGap(long to, int venues) {
    if (!inGap) {
      all.appender.add(gapUntil(to));
    }
    next = to;
  }

  private Entry.FeedGap gapUntil(long to) {
    inGap = true;
    return new Entry.FeedGap(next, to, 0, Optional.of(scope));
  }
}
