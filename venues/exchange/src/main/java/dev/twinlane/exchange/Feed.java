package dev.twinlane.exchange;

import dev.twinlane.io.Environment;
import dev.twinlane.market.Market;
import dev.twinlane.market.Relistings;
import dev.twinlane.wire.StreamMessage;
import dev.twinlane.wire.Ticks;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Publishes the market on its schedule. Each day, item 0 is the open, then come the ticks, then the
 * close. An item is published once its time has come, whoever has been sent it: each subscriber,
 * and the matcher, has its own cursor, and ticks are made from the {@link Market} when a cursor
 * needs them.
 */
final class Feed {

  /** The least time between two batches, which bounds the frames and wake-ups. */
  private static final long BATCH_NS = 100_000;

  /** What one cursor gets in one poll, so that a reader far behind holds up nothing for long. */
  private static final int TICKS_PER_POLL = 4000;

  private static final int PACKED_TICKS_PER_POLL = 4 * TickBlock.TICKS;

  /**
   * A reader that is further behind waits for the {@link TickMaker}. If this thread made ticks for
   * each such reader, all the others would fall behind too, and none would catch up.
   */
  private static final int LIVE_TICKS = 1 << 16;

  /** Ticks further back than this passed while the exchange was down, and fill nothing. */
  private static final long MATCHED_PAST_NS = 250_000_000;

  /**
   * For fewer, to pack a run once takes longer than to filter it for each. Those that are down or
   * behind count too, since they will need packed runs to catch up.
   */
  private static final int PACKED_FROM_NODES = 4;

  private static final long WARMING_TICKS = 1_000_000;
  private static final int WARMING_RUN_TICKS = 64;

  private final History history;
  private final long keptNs;
  private final long frameNs;
  private final Matcher matcher;
  private final ListingFile listings;
  private final TickRun run;
  private final @Nullable TickMaker maker;
  private final @Nullable TickScreen screen;
  private final Subscribers subscribers;

  private @Nullable Day today;

  /** Every item scheduled before this time is published, and no other. */
  private long publishedNs;

  private long published;

  /** How many of those the subscribers may be sent, and when the rate of frames allows more. */
  private long released;

  private long releaseAtNs;
  private long nextBatchNs = Long.MAX_VALUE;
  private long matched;

  Feed(
      Environment environment,
      ExchangeConfig config,
      History history,
      ListingFile listings,
      Matcher matcher,
      StreamMessage.Source source,
      StreamMessage.Life life) {
    this.history = history;
    this.matcher = matcher;
    this.listings = listings;

    long busiest = RecentTicks.busiestSecond(history.market);
    maker =
        TickMaker.isNeeded(config, busiest) ? new TickMaker(environment, config, busiest) : null;
    screen = maker == null ? null : matcher.screen(environment.computingBackground("screen"));
    run = new TickRun(new RecentTicks(maker == null ? busiest : LIVE_TICKS), maker, listings.ticks);
    keptNs = config.feedKeptNs();
    frameNs = config.feedFrameNs();
    subscribers =
        new Subscribers(
            history,
            () -> new StreamMessage.Heartbeat(source, life, publishedNs, published, false),
            listings::table);
  }

  /** Runs the market's first ticks past a throwaway matcher to have the code compiled. */
  static Market warmed(ExchangeConfig config, Market market) {
    int symbols = market.symbolCount();
    Matcher matcher = new Matcher(config, symbols, new Ledger(symbols), (kind, event) -> {});
    TickRun run = new TickRun(new RecentTicks(WARMING_RUN_TICKS), null, new Relistings(market));
    Day day = new Day(1, 0, config.durationNs(), market);
    long end = Math.min(day.firstTickSequence() + WARMING_TICKS, day.closeSequence());
    TickBlock block = new TickBlock();
    UnsafeBuffer scratch = new UnsafeBuffer(new byte[Ticks.at(0, WARMING_RUN_TICKS)]);
    for (long next = day.firstTickSequence(); next < end; next += run.count()) {
      run.encode(day, next, Math.min(end, next + WARMING_RUN_TICKS));
      matcher.onTicks(run.buffer(), run.length());
      run.packed();
      day.firstFrom(day.timeNs(next));
      block.first = next;
      block.end = Math.min(end, next + WARMING_RUN_TICKS / 8);
      block.make(market, day);
      block.encode(next, WARMING_RUN_TICKS, scratch);
    }
    return market;
  }

  Subscribers subscribers() {
    return subscribers;
  }

  /** Takes up a day that has opened, or whose close has been brought forward. */
  void follow(Day day) {
    if (!day.equals(today)) {
      today = day;
      published = day.openSequence();
      released = published;
      matched = day.firstTickSequence();
    }
    nextBatchNs = day.openNs + 1;
  }

  long published() {
    return published;
  }

  long ticksPublished() {
    return history.ticksBelow(published);
  }

  /** Returns when more items are to be published. */
  long nextBatchNs() {
    return nextBatchNs;
  }

  /** Publishes what is scheduled before {@code timeNs}. */
  void advanceTo(long timeNs) {
    Day day = today;
    if (day != null && timeNs > day.closeNs()) {
      published = day.closeSequence() + 1;
      nextBatchNs = Long.MAX_VALUE;
    } else if (day != null && timeNs > day.openNs) {
      published = day.firstFrom(timeNs);
      long nextItemNs = Math.min(day.closeNs(), day.timeNs(published));
      nextBatchNs = Math.max(nextItemNs + 1, timeNs + BATCH_NS);
    }
    if (timeNs >= releaseAtNs) {
      // A long batch ends with a run that is packed already. The rest waits for the next.
      boolean isCut = maker != null && maker.packing && published - released > TickBlock.TICKS;
      released = isCut ? published - published % TickBlock.RUN_TICKS : published;
      releaseAtNs = timeNs + subscribers.withCredit() * frameNs;
    }
    nextBatchNs = released < published ? releaseAtNs : Math.max(nextBatchNs, releaseAtNs);
    publishedNs = timeNs;
  }

  /** Moves every cursor on, and returns how soon there is more to do, or {@code Long.MAX_VALUE}. */
  long serve() {
    boolean packing = maker != null && subscribers.nodesSeen() >= PACKED_FROM_NODES;
    if (maker != null && today != null) {
      maker.packing = packing;
      maker.keepAheadOf(today, published);
    }
    int mostTicks = packing ? PACKED_TICKS_PER_POLL : TICKS_PER_POLL;
    for (int i = 0; i < subscribers.size(); i++) {
      beginTurn(subscribers.get(i), mostTicks);
    }
    // Each gets one run at a time, so that those who are level share its encoding.
    for (boolean more = true; more; ) {
      more = false;
      for (int i = 0; i < subscribers.size(); i++) {
        more |= sendRun(subscribers.get(i), packing);
      }
    }

    long waitNs = Long.MAX_VALUE;
    for (int i = 0; i < subscribers.size(); i++) {
      Subscriber subscriber = subscribers.get(i);
      if (subscriber.wants(released)) {
        boolean waits = subscriber.isBackedUp() || !isAtHand(subscriber.next);
        waitNs = Math.min(waitNs, waits ? Subscriber.BACKLOG_RETRY_NS : 0);
      }
    }
    return Math.min(waitNs, match());
  }

  private boolean isAtHand(long sequence) {
    return maker == null || published - sequence <= LIVE_TICKS || maker.find(sequence) != null;
  }

  /** Sends what comes before a subscriber's ticks, and notes which of those it is to get. */
  private void beginTurn(Subscriber subscriber, int mostTicks) {
    if (!subscriber.wants(released) || subscriber.isBackedUp()) {
      return;
    } else if (subscriber.next < history.firstKept()) {
      subscriber.skipTo(history.firstKept());
      return;
    }
    Day day = history.dayOf(subscriber.next);
    if (subscriber.next == day.openSequence()) {
      StreamMessage.CODEC.send(
          subscriber.link,
          new StreamMessage.Session(
              subscriber.next++, day.openNs, true, listings.table().splitsBefore(day.number)));
    }

    long oldest = oldestWithin(keptNs, day, subscriber.next);
    if (subscriber.next < oldest && subscriber.wants(released)) {
      StreamMessage.CODEC.send(subscriber.link, new StreamMessage.Gap(subscriber.next, oldest));
      subscriber.next = oldest;
    }
    subscriber.turnDay = day;
    subscriber.turnEnd =
        Math.min(Math.min(subscriber.until, released), limitFor(day, subscriber.next, mostTicks));
  }

  /** Returns whether the subscriber's turn goes on. */
  private boolean sendRun(Subscriber subscriber, boolean packing) {
    Day day = subscriber.turnDay;
    if (day == null) {
      return false;
    }
    if (subscriber.next < subscriber.turnEnd) {
      if (maker == null || !packing) {
        subscriber.sendFiltered(day, subscriber.turnEnd, run);
      } else {
        subscriber.sendShorter(day, subscriber.turnEnd, run, maker.find(subscriber.next));
      }
    }
    if (subscriber.next < subscriber.turnEnd) {
      return true;
    }

    if (subscriber.next == day.closeSequence() && subscriber.wants(released)) {
      StreamMessage.CODEC.send(
          subscriber.link, new StreamMessage.Session(subscriber.next++, day.closeNs(), false));
    }
    if (subscriber.next > day.closeSequence() && subscriber.wants(released)) {
      subscriber.endDay(day.closeSequence() + 1);
    }
    subscriber.link.flush();
    subscriber.turnDay = null;
    return false;
  }

  /** Shows the matcher what is published, and returns how soon there is more for it. */
  private long match() {
    Day day = today;
    if (day == null || matched >= published || (screen != null && screen.isBusy())) {
      return Long.MAX_VALUE;
    }
    matched = oldestWithin(MATCHED_PAST_NS, day, matched);
    if (screen != null && maker != null && !run.hasRelistings()) {
      long end = limitFor(day, matched, TickScreen.MOST_TICKS);
      matched =
          end - matched < TickScreen.LEAST_TICKS ? matched : screen.start(maker, matched, end);
      if (screen.isBusy()) {
        return Long.MAX_VALUE;
      }
    }
    long until = limitFor(day, matched, TICKS_PER_POLL);
    while (matched < until) {
      run.encode(day, matched, until);
      matcher.onTicks(run.buffer(), run.length());
      matched += run.count();
    }
    if (matched == day.closeSequence() && matched < published) {
      matcher.close();
      matched++;
    }
    if (matched == published) {
      return Long.MAX_VALUE;
    }
    return isAtHand(matched) ? 0 : Subscriber.BACKLOG_RETRY_NS;
  }

  /**
   * Returns the end of the ticks that a cursor may take in this poll, and has its next ones made.
   */
  private long limitFor(Day day, long cursor, int mostTicks) {
    long limit = Math.min(Math.min(published, day.closeSequence()), cursor + mostTicks);
    if (maker != null) {
      maker.order(day, Math.max(cursor, day.firstTickSequence()), cursor + LIVE_TICKS);
    }
    long end = cursor;
    while (end < limit && isAtHand(end)) {
      end += TickBlock.TICKS - end % TickBlock.TICKS;
    }
    return Math.min(end, limit);
  }

  /** Returns the first item from {@code cursor} on that is at most {@code pastNs} old. */
  private long oldestWithin(long pastNs, Day day, long cursor) {
    // Age stops counting from the close to the next open, so a cluster can take its time to settle.
    long fromNs = (day.equals(today) ? Math.min(publishedNs, day.closeNs()) : publishedNs) - pastNs;
    return cursor >= day.closeSequence() || day.timeNs(cursor) >= fromNs
        ? cursor
        : day.firstFrom(fromNs);
  }
}
