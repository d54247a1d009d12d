package dev.twinlane.node.lane.grant;

import dev.twinlane.io.Site;
import dev.twinlane.log.ReplicatedLog;
import dev.twinlane.node.lane.sequence.Appender;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.node.link.Confirmation;
import dev.twinlane.node.link.Renewal;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Settings;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongArrayQueue;

/**
 * Gives workers their leases, for one term, and knows by when each has surely ended.
 *
 * <p>A renewal is not logged. Its confirmation names the next position, and reaches the worker only
 * once that is committed in this term. Two things follow. The worker has first heard of every
 * recall and grant before that position. And the next leader's log has that position, which was
 * written after the renewal came. So that leader need only wait for one lease from when it got the
 * last entry of earlier terms. It learns how long that can be from the holder's last {@link
 * Entry.LeaseLimit}, so one worker's long lease delays no other's takeover.
 * testing/models/lease.pml checks this.
 */
public final class Leases {
  /** A longer stall of the log lengthens leases only once workers have timed a whole renewal. */
  private static final long LONGEST_GUESS_NS = 250_000_000;

  /** How often limits are lowered to what is still needed. */
  private static final long PERIOD_NS = 100_000_000;

  private final ReplicatedLog log;
  private final LaneState state;
  private final WorkerHealth health;
  private final Appender appender;
  private final Settings settings;
  private final BiConsumer<Site, Confirmation> output;
  private final Confirmation confirmation = new Confirmation();
  private final Long2LongHashMap endsNs = new Long2LongHashMap(0);

  /** By when every lease that an earlier leader gave has ended, but for those with a limit. */
  private final long inheritedEndNs;

  /** One such lease from this term's start, which gives a holder the time to find this leader. */
  private final long graceEndNs;

  /** Pairs of a position that confirmations wait for and when the first did, oldest first. */
  private final LongArrayQueue awaited = new LongArrayQueue();

  private long newestAwaited;
  private long newestAwaitedNs;
  private long awaitedSinceNs;
  private long oldestAwaited;
  private long lastCommitNs;

  /** By holder, the limits that are logged above the usual length. */
  private final Long2LongHashMap limitsNs = new Long2LongHashMap(0);

  /** By holder, the longest lease of this period. */
  private final Long2LongHashMap longestNs = new Long2LongHashMap(0);

  private long limitOfAllNs;
  private long periodEndNs;

  /**
   * The state must reflect the whole log.
   *
   * @param inheritedNs a time by which all that earlier leaders wrote was here
   */
  public Leases(
      ReplicatedLog log,
      LaneState state,
      WorkerHealth health,
      Appender appender,
      Settings settings,
      BiConsumer<Site, Confirmation> output,
      long inheritedNs,
      long nowNs) {
    this.log = log;
    this.state = state;
    this.health = health;
    this.appender = appender;
    this.settings = settings;
    this.output = output;
    limitOfAllNs = state.leaseLimits.ofAllNs();
    long usualNs = Math.max(settings.leaseNs(), limitOfAllNs);
    inheritedEndNs = inheritedNs + usualNs;
    graceEndNs = nowNs + usualNs;
    for (Entry.LeaseLimit limit : state.leaseLimits.ofHolders()) {
      limitsNs.put(limit.holder(), limit.lengthNs());
      endsNs.put(limit.holder(), inheritedNs + limit.lengthNs());
    }
    periodEndNs = nowNs + PERIOD_NS;
  }

  /** Confirms the renewals that found no leader, so that their workers need not ask again. */
  public void confirmRecent(long nowNs) {
    for (int worker = 1; worker <= health.workers(); worker++) {
      for (Site site : Site.values()) {
        WorkerHealth.Vitals vitals = health.at(site, worker);
        if (vitals.fresh(nowNs) && nowNs - vitals.heardNs() <= 2 * settings.renewalNs()) {
          confirm(vitals, nowNs);
        }
      }
    }
  }

  /** Confirms a worker's latest renewal. */
  void confirm(WorkerHealth.Vitals vitals, long nowNs) {
    if (appender.resting()) {
      return;
    }
    if (limitOfAllNs < settings.leaseNs()) {
      if (!appender.hasRoom()) {
        return;
      }
      logUsualLength();
    }
    Renewal renewal = vitals.latest();
    long lengthNs = lengthNs(vitals, nowNs);
    if (lengthNs > limitNs(renewal.holder) && appender.hasRoom()) {
      logLimit(renewal.holder, withHeadroomNs(lengthNs));
    }
    lengthNs = Math.min(lengthNs, limitNs(renewal.holder));
    longestNs.put(renewal.holder, Math.max(longestNs.get(renewal.holder), lengthNs));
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

  /**
   * Returns by when every lease that a holder has been given so far has ended. Early in a term it
   * is later than that, unless the other site is down and its holders will not renew.
   */
  long endNs(long holder) {
    long endNs = Math.max(inheritedEndNs, endsNs.get(holder));
    return endNs >= graceEndNs || peerSeemsDown() ? endNs : graceEndNs;
  }

  /** Returns whether a worker's silence may be this node's own deafness. */
  boolean deaf() {
    return log.deaf();
  }

  /** Returns whether the witness misses the other site's log node too. */
  boolean peerSeemsDown() {
    return log.peerSeemsDown();
  }

  /** Returns how long a confirmation now waits for the log. */
  long commitWaitNs(long nowNs) {
    return Math.max(lastCommitNs, oldestAwaited == 0 ? 0 : nowNs - awaitedSinceNs);
  }

  public long poll(long nowNs) {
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
    logLimit(0, limitOfAllNs);
    return Long.MAX_VALUE;
  }

  /**
   * A lease must outlast the round trip of the next renewal. But a long one delays the takeover, so
   * a worker is not lengthened far beyond what its twin needs while that could do better.
   */
  private long lengthNs(WorkerHealth.Vitals vitals, long nowNs) {
    Renewal renewal = vitals.latest();
    WorkerHealth.Vitals twin = health.at(renewal.site.other(), renewal.worker);
    long roundTripNs = renewal.roundTripNs;
    if (twin.outdoes(vitals, nowNs)) {
      roundTripNs = Math.min(roundTripNs, 2 * twin.latest().roundTripNs + settings.leaseNs() / 2);
    }
    roundTripNs = Math.max(roundTripNs, Math.min(guessNs(vitals, twin, nowNs), LONGEST_GUESS_NS));
    long beyondUsualNs = Math.max(0, roundTripNs - settings.leaseNs() * 2 / 5);
    return Math.min(settings.leaseNs() + beyondUsualNs * 3 / 2, settings.longestLeaseNs());
  }

  /** Returns how long the next commit may take, which no worker has timed yet. */
  private long guessNs(WorkerHealth.Vitals vitals, WorkerHealth.Vitals twin, long nowNs) {
    long waitNs = commitWaitNs(nowNs);
    boolean stalled = Math.max(waitNs, vitals.latest().waitingNs) > settings.leaseNs() / 2;
    if (log.peerMayTakeOverUnheard()) {
      // The stall may be this node's own sickness, and its successor must wait out every limit
      // that is logged meanwhile. So only what has been measured counts.
      return Math.max(lastCommitNs, stalled ? log.lastWitnessCopyNs() : 0);
    }
    // After a pause of this node every worker looks silent, until its own renewals are read.
    boolean twinLost =
        !twin.fresh(nowNs) && vitals.heardTwiceSince(twin.heardNs() + settings.leaseNs() / 2);
    // With no twin there is no takeover to delay, and the witness may be far.
    return twinLost && stalled ? LONGEST_GUESS_NS : waitNs;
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

  /** The next leader starts to wait no sooner than now, so a limit need only cover what is left. */
  private void endPeriod(long nowNs) {
    // A holder's limit is dropped in favour of the usual length, so the log must have that first.
    boolean tooShort = limitOfAllNs < settings.leaseNs() && !limitsNs.isEmpty();
    if (tooShort || (limitOfAllNs > settings.leaseNs() && nowNs >= graceEndNs)) {
      logUsualLength();
    }
    if (!limitsNs.isEmpty()) {
      for (long holder : new TreeSet<>(limitsNs.keySet())) {
        long neededNs = Math.max(longestNs.get(holder), endsNs.get(holder) - nowNs);
        if (neededNs <= settings.leaseNs()) {
          logLimit(holder, 0);
        } else if (withHeadroomNs(withHeadroomNs(neededNs)) < limitsNs.get(holder)) {
          logLimit(holder, withHeadroomNs(neededNs));
        }
      }
    }
    for (var ends = endsNs.values().iterator(); ends.hasNext(); ) {
      if (ends.nextValue() <= nowNs) {
        ends.remove();
      }
    }
    longestNs.clear();
    periodEndNs = nowNs + PERIOD_NS;
  }

  /** The next leader may have a shorter failure timeout, and must still wait for this long. */
  private void logUsualLength() {
    limitOfAllNs = settings.leaseNs();
    logLimit(0, limitOfAllNs);
  }

  private long limitNs(long holder) {
    return Math.max(settings.leaseNs(), limitsNs.get(holder));
  }

  /** Spares the log an entry for each small change. */
  private long withHeadroomNs(long lengthNs) {
    return Math.min(lengthNs + lengthNs / 4, settings.longestLeaseNs());
  }

  private void logLimit(long holder, long lengthNs) {
    if (holder == 0 || lengthNs == 0) {
      limitsNs.remove(holder);
    } else {
      limitsNs.put(holder, lengthNs);
    }
    appender.add(new Entry.LeaseLimit(lengthNs, holder));
  }
}
