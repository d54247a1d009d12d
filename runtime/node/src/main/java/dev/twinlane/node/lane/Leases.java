package dev.twinlane.node.lane;

import dev.twinlane.io.Site;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.node.link.Confirmation;
import dev.twinlane.node.link.Renewal;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Settings;
import java.util.function.BiConsumer;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongArrayQueue;

/**
 * Gives workers their leases, for one term, and knows by when each has surely ended.
 *
 * <p>A renewal is not logged. Its confirmation names the next position, and reaches the worker only
 * once that is committed in this term. Two things follow. The worker has first heard of every
 * recall and grant before that position. And no other leader had been elected when the renewal
 * came, so the next leader need only wait for one lease from the start of its own term. It learns
 * how long that can be from the last {@link Entry.LeaseLimit}. testing/models/lease.pml checks
 * this.
 */
final class Leases {
  /** A longer stall of the log lengthens leases only once workers have timed a whole renewal. */
  private static final long LONGEST_GUESS_NS = 250_000_000;

  private static final long SHORTEST_PERIOD_NS = 1_000_000_000;

  private final LaneState state;
  private final WorkerHealth seats;
  private final Appender appender;
  private final Settings settings;
  private final BiConsumer<Site, Confirmation> output;
  private final Confirmation confirmation = new Confirmation();
  private final Long2LongHashMap endsNs = new Long2LongHashMap(0);

  /** By when every lease that an earlier leader gave has ended. */
  private final long inheritedEndNs;

  /** Pairs of a position that confirmations wait for and when the first did, oldest first. */
  private final LongArrayQueue awaited = new LongArrayQueue();

  private long newestAwaited;
  private long newestAwaitedNs;
  private long awaitedSinceNs;
  private long oldestAwaited;
  private long lastCommitNs;
  private long limitNs;
  private long periodEndNs;
  private long longestInPeriodNs;

  /** The state must reflect the whole log. */
  Leases(
      LaneState state,
      WorkerHealth seats,
      Appender appender,
      Settings settings,
      BiConsumer<Site, Confirmation> output,
      long nowNs) {
    this.state = state;
    this.seats = seats;
    this.appender = appender;
    this.settings = settings;
    this.output = output;
    limitNs = Math.max(settings.leaseNs(), state.leaseLimitNs);
    inheritedEndNs = nowNs + limitNs;
    startPeriod(nowNs);
  }

  /** Confirms the renewals that found no leader, so that their workers need not ask again. */
  void confirmRecent(long nowNs) {
    for (int worker = 1; worker <= seats.workers(); worker++) {
      for (Site site : Site.values()) {
        WorkerHealth.Seat seat = seats.at(site, worker);
        if (seat.fresh(nowNs) && nowNs - seat.heardNs() <= 2 * settings.renewalNs()) {
          confirm(seat, nowNs);
        }
      }
    }
  }

  /** Confirms a worker's latest renewal. */
  void confirm(WorkerHealth.Seat seat, long nowNs) {
    if (appender.resting()) {
      return;
    }
    Renewal renewal = seat.latest();
    long lengthNs = lengthNs(seat, nowNs);
    if (lengthNs > limitNs && appender.hasRoom()) {
      logLimit(Math.min(2 * lengthNs, settings.longestLeaseNs()));
    }
    lengthNs = Math.min(lengthNs, limitNs);
    longestInPeriodNs = Math.max(longestInPeriodNs, lengthNs);
    endsNs.put(renewal.holder, Math.max(endsNs.get(renewal.holder), nowNs + lengthNs));
    confirmation.worker = renewal.worker;
    confirmation.holder = renewal.holder;
    confirmation.askedNs = renewal.askedNs;
    confirmation.lengthNs = lengthNs;
    confirmation.term = appender.term();
    confirmation.position = appender.lastPosition() + 1;
    await(confirmation.position, nowNs);
    output.accept(renewal.site, confirmation);
  }

  /** Returns by when every lease that a holder has been given so far has ended. */
  long endNs(long holder) {
    return Math.max(inheritedEndNs, endsNs.get(holder));
  }

  /** Returns how long a confirmation now waits for the log. */
  long commitWaitNs(long nowNs) {
    return Math.max(lastCommitNs, oldestAwaited == 0 ? 0 : nowNs - awaitedSinceNs);
  }

  long poll(long nowNs) {
    while (oldestAwaited != 0 && oldestAwaited <= state.position) {
      lastCommitNs = nowNs - awaitedSinceNs;
      oldestAwaited = awaited.isEmpty() ? 0 : awaited.pollLong();
      awaitedSinceNs = oldestAwaited == 0 ? 0 : awaited.pollLong();
    }
    if (!appender.hasRoom()) {
      return Long.MAX_VALUE;
    }
    if (nowNs >= periodEndNs) {
      endPeriod(nowNs);
    }
    if (newestAwaited <= appender.lastPosition()) {
      return Long.MAX_VALUE;
    }
    // Clock entries fill the position soon enough, unless the feed is silent.
    long fillAtNs = newestAwaitedNs + settings.clockGapNs();
    if (nowNs < fillAtNs) {
      return fillAtNs;
    }
    logLimit(limitNs);
    return Long.MAX_VALUE;
  }

  /**
   * A lease must outlast the round trip of the next renewal. But a long one delays the takeover, so
   * a worker is not lengthened far beyond what its twin needs while that could do better.
   */
  private long lengthNs(WorkerHealth.Seat seat, long nowNs) {
    Renewal renewal = seat.latest();
    WorkerHealth.Seat twin = seats.at(renewal.site.other(), renewal.worker);
    long roundTripNs = renewal.roundTripNs;
    if (twin.outdoes(seat, nowNs)) {
      roundTripNs = Math.min(roundTripNs, 2 * twin.latest().roundTripNs + settings.leaseNs() / 2);
    }
    long guessNs = commitWaitNs(nowNs);
    if (!twin.fresh(nowNs) && Math.max(guessNs, renewal.waitingNs) > settings.leaseNs() / 2) {
      // The other site may be lost and the witness far, and there is no takeover to delay.
      guessNs = LONGEST_GUESS_NS;
    }
    roundTripNs = Math.max(roundTripNs, Math.min(guessNs, LONGEST_GUESS_NS));
    long beyondUsualNs = Math.max(0, roundTripNs - settings.leaseNs() * 2 / 5);
    return Math.min(settings.leaseNs() + beyondUsualNs * 3 / 2, settings.longestLeaseNs());
  }

  private void await(long position, long nowNs) {
    if (position > newestAwaited) {
      newestAwaited = position;
      newestAwaitedNs = nowNs;
      if (oldestAwaited == 0) {
        oldestAwaited = position;
        awaitedSinceNs = nowNs;
      } else {
        awaited.addLong(position);
        awaited.addLong(nowNs);
      }
    }
  }

  /** A period lasts at least as long as the limit, so no lease from before it is still running. */
  private void endPeriod(long nowNs) {
    long neededNs =
        longestInPeriodNs <= settings.leaseNs() ? settings.leaseNs() : 2 * longestInPeriodNs;
    if (neededNs < limitNs && (neededNs == settings.leaseNs() || 2 * neededNs <= limitNs)) {
      logLimit(neededNs);
    }
    for (var ends = endsNs.values().iterator(); ends.hasNext(); ) {
      if (ends.nextValue() <= nowNs) {
        ends.remove();
      }
    }
    startPeriod(nowNs);
  }

  private void startPeriod(long nowNs) {
    periodEndNs = nowNs + Math.max(limitNs, SHORTEST_PERIOD_NS);
    longestInPeriodNs = 0;
  }

  private void logLimit(long lengthNs) {
    limitNs = lengthNs;
    appender.add(new Entry.LeaseLimit(lengthNs));
  }
}
