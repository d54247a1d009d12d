package dev.twinlane.node.lane.sequence;

import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.FeedPlaces;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.SymbolRanges;
import dev.twinlane.wire.Ticks;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Merges the named feeds into the log, for one term. Each has its own numbers, so the log holds a
 * place for each.
 *
 * <p>Ticks are logged as they come, and none waits for a feed that has nothing. Only backlogs are
 * merged by their times, so that no feed, and no timer, runs far ahead of another feed.
 *
 * <p>The venue's stream opens and closes the day for all. Its close waits until each feed has ended
 * the day too, or is lost. Between the two, the feed's time is that of the foremost named feed.
 */
final class NamedFeeds {
  /** How far apart two backlogs may be in the log. */
  private static final long BACKLOGS_APART_NS = 10_000_000;

  /** A place that moves without a wanted tick is logged this often. */
  private static final long PLACES_EVERY_NS = 50_000_000;

  /** The sequencer's time. */
  interface Timekeeper {
    /** Returns how far the feeds have come. */
    long feedNs();

    /** Logs what must precede ticks from {@code firstNs} to {@code lastNs}. */
    void beforeTicks(long firstNs, long lastNs);

    void onFeedsReached(long feedNs);
  }

  final Timekeeper time;
  final Appender appender;
  final TickRuns runs;
  private final NamedIntake[] feeds;
  private final long readyLagNs;
  private final int layout;

  /** Whether the log's places are of feeds that have been configured otherwise since. */
  private boolean followsOtherFeeds;

  private int version;
  private boolean inSession;
  private boolean closeWaits;

  /** The latest time that the venue or a handler had told at the last poll. */
  private long presentNs;

  private long nowNs;

  /** Until then, any feed may have a backlog in its socket, since this thread has been away. */
  private long wakesUntilNs;

  private long placesAtNs;

  NamedFeeds(
      LaneState state,
      Inputs inputs,
      Appender appender,
      TickRuns runs,
      Timekeeper time,
      Settings settings) {
    this.time = time;
    this.appender = appender;
    this.runs = runs;
    readyLagNs = settings.readyLagNs();
    feeds = new NamedIntake[inputs.named.size()];
    layout = layoutOf(inputs.named);
    FeedPlaces logged = state.feeds.save();
    boolean placed = logged.layout() == layout && logged.places().size() == feeds.length;
    followsOtherFeeds = !placed && !logged.places().isEmpty();
    long lastTickNs =
        logged.places().stream().mapToLong(FeedPlaces.Place::lastTickNs).max().orElse(0);
    for (int i = 0; i < feeds.length; i++) {
      Inputs.Named input = inputs.named.get(i);
      Optional<FeedPlaces.Place> kept =
          placed
              ? Optional.of(logged.places().get(i))
              : logged.places().stream().filter(one -> one.key() == input.feed().key()).findAny();
      FeedPlaces.Place place =
          kept.orElseGet(() -> new FeedPlaces.Place(FeedPlaces.Place.ANY, 0, lastTickNs, 0));
      feeds[i] = new NamedIntake(this, i + 1, input, place, kept.isPresent(), settings);
    }
  }

  private static int layoutOf(List<Inputs.Named> feeds) {
    return feeds.isEmpty()
        ? FeedPlaces.NONE.layout()
        : feeds.stream()
            .map(named -> List.of(named.feed().name(), named.feed().symbols().bounds()))
            .toList()
            .hashCode();
  }

  /** Returns whether the feed's time is that of the named feeds, and not of the venue's stream. */
  boolean keepTheTime() {
    return inSession;
  }

  /**
   * Starts, watches and rejoins the feeds while the market is open.
   *
   * @param open the day's open, which is logged
   * @param venueNs the latest time that the venue has told
   */
  void poll(Entry.Session open, int logVersion, long venueNs, long newNowNs) {
    version = logVersion;
    presentNs = Math.max(presentNs, venueNs);
    wakesUntilNs = newNowNs - nowNs > readyLagNs ? newNowNs + readyLagNs : wakesUntilNs;
    nowNs = newNowNs;
    if (followsOtherFeeds || (!inSession && feeds.length > 0)) {
      inSession = feeds.length > 0;
      begin(open);
    }
    boolean moved = false;
    for (NamedIntake feed : feeds) {
      // A cluster's only feed is never given up for lateness, since the lane's silence tells that.
      feed.poll(feeds.length > 1 || closeWaits, venueNs, nowNs);
      presentNs = Math.max(presentNs, feed.heardNs);
      moved |= feed.hasMovedUnlogged();
    }
    if (moved && nowNs >= placesAtNs && !appender.resting()) {
      logPlaces();
    }
  }

  /** A gap names its feed's place, so all places are logged before any. */
  private void begin(Entry.Session open) {
    if (followsOtherFeeds && time.feedNs() > open.timeNs()) {
      // Some symbols may have no feed any more.
      var scope = new Entry.FeedGap.Scope(0, "the former feeds", symbolsWithoutAPlace());
      appender.addLeavingOpen(new Entry.FeedGap(0, 1, 0, Optional.of(scope)));
    }
    followsOtherFeeds = false;
    List<NamedIntake> unsure = new ArrayList<>();
    for (NamedIntake feed : feeds) {
      if (!feed.enter(open)) {
        unsure.add(feed);
      }
    }
    appender.addLeavingOpen(places());
    unsure.forEach(NamedIntake::lose);
    for (NamedIntake feed : feeds) {
      feed.resume();
    }
  }

  private SymbolRanges symbolsWithoutAPlace() {
    BitSet symbols = new BitSet();
    symbols.set(0, Ticks.MAX_SYMBOLS);
    for (NamedIntake feed : feeds) {
      feed.placedSymbols().forEach(symbols::clear);
    }
    return SymbolRanges.of(symbols.stream());
  }

  /** Returns whether the venue's close may be logged. If so, the feeds rest until the next open. */
  boolean mayClose() {
    closeWaits = inSession && !haveEnded();
    if (inSession && !closeWaits) {
      logPlaces();
      stop();
    }
    return !closeWaits;
  }

  /** Returns whether {@link #mayClose} has refused, and would again. */
  boolean holdTheClose() {
    return closeWaits && !haveEnded();
  }

  private boolean haveEnded() {
    for (NamedIntake feed : feeds) {
      if (feed.started) {
        return false;
      }
    }
    return true;
  }

  void stop() {
    inSession = false;
    for (NamedIntake feed : feeds) {
      feed.rest();
    }
  }

  void logPlaces() {
    placesAtNs = nowNs + PLACES_EVERY_NS;
    appender.add(places());
  }

  private FeedPlaces places() {
    return new FeedPlaces(layout, Stream.of(feeds).map(feed -> feed.placeToLog(version)).toList());
  }

  /** Returns the time that ticks and timers may reach without leaving a backlog behind. */
  long limitNs() {
    if (feeds.length == 1) {
      return Long.MAX_VALUE;
    }
    // Anything later waits for the next poll, which shows whether this thread has been away.
    long limitNs = presentNs + readyLagNs;
    for (NamedIntake feed : feeds) {
      if (feed.started
          && feed.reachedNs < presentNs - readyLagNs
          && (nowNs < wakesUntilNs || feed.isInBacklog(nowNs - readyLagNs))) {
        limitNs = Math.min(limitNs, feed.reachedNs + BACKLOGS_APART_NS);
      }
    }
    return limitNs;
  }
}
