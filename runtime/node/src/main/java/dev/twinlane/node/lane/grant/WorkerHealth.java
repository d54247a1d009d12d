package dev.twinlane.node.lane.grant;

import dev.twinlane.io.Site;
import dev.twinlane.log.timing.Judge;
import dev.twinlane.log.timing.ShortStalls;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.node.lane.state.StrategyRecord;
import dev.twinlane.node.link.Renewal;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.Topology;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.DirectBuffer;

/**
 * How each worker of both sites is doing, judged from the renewals that reach this node. It guides
 * who is chosen to emit. No safety rests on it.
 */
public final class WorkerHealth {
  private final Settings settings;

  /** By worker, then by site. It grows when a worker joins. */
  private final List<Vitals> all = new ArrayList<>();

  /** The latest time that any worker has heard from the venue's clock. */
  public long venueNs;

  public WorkerHealth(Topology topology) {
    settings = topology.settings();
    growTo(topology.workersPerSite());
  }

  public Vitals at(Site site, int worker) {
    growTo(worker);
    return all.get(2 * worker + site.ordinal());
  }

  public Settings settings() {
    return settings;
  }

  /** Returns the highest number of a worker that is configured or has been heard of. */
  public int workers() {
    return all.size() / 2 - 1;
  }

  /** Returns whether a site's workers reach the exchange, and could emit for all of these. */
  boolean ableForAll(Site site, List<StrategyRecord> strategies, boolean alone, long nowNs) {
    for (int i = 0; i < strategies.size(); i++) {
      StrategyRecord strategy = strategies.get(i);
      Vitals vitals = at(site, strategy.worker());
      // A new strategy may still be loading, and a site that is cut off has not even heard of it.
      boolean loading =
          alone
              && strategy.right.epoch() == 0
              && vitals.holder() != 0
              && nowNs - vitals.heardNs < settings.longestLeaseNs();
      if (!(loading || vitals.able(strategy.number(), nowNs))
          || vitals.latest.echoNs > 2 * settings.readyLagNs()) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether a checkpoint could now make a snapshot trusted, or end a suspension. */
  public boolean couldAgreeAnew(LaneState state, long nowNs) {
    return state.strategies().stream()
        .filter(StrategyRecord::awaitsAgreement)
        .anyMatch(
            strategy ->
                Arrays.stream(Site.values())
                    .allMatch(site -> hashesAt(state, strategy, site, nowNs)));
  }

  /** Returns whether a site would publish a strategy's hash, or need not. */
  private boolean hashesAt(LaneState state, StrategyRecord strategy, Site site, long nowNs) {
    return site == state.gone
        || strategy.trustedAlone(site.other())
        || at(site, strategy.worker()).able(strategy.number(), nowNs)
        || (strategy.hosting().moving()
            && at(site, strategy.hosting().target()).able(strategy.number(), nowNs));
  }

  private void growTo(int worker) {
    while (workers() < worker) {
      ShortStalls silences = new ShortStalls();
      for (Site site : Site.values()) {
        all.add(new Vitals(settings, site, silences));
      }
    }
  }

  /** One worker. */
  public static final class Vitals {
    /** A worker whose renewals have waited for this many ready lags is cut off from the log. */
    private static final int CUT_OFF_LAGS = 10;

    /**
     * A worker's collections grow with its strategies, and so does the cost of moving them all. Up
     * to 1,600 in a lane, the usual lease outlasts this.
     */
    private static final long SILENCE_A_STRATEGY_NS = 25_000;

    private static final long LONGEST_COLLECTION_NS = 100_000_000;

    private final Settings settings;
    private final Site site;

    /** Its own and its twin's. */
    private final ShortStalls silences;

    private Renewal latest = new Renewal();
    private Renewal previous = new Renewal();
    private long heardNs;
    private long heardBeforeNs;
    private long steadySinceNs;
    private long promptSinceNs;
    private long copedNs;
    private boolean guest;

    private Vitals(Settings settings, Site site, ShortStalls silences) {
      this.site = site;
      this.silences = silences;
      this.settings = settings;
    }

    /** Takes in an encoded {@link Renewal}. */
    void renew(DirectBuffer buffer, int offset, int length, long nowNs) {
      boolean wasFresh = fresh(nowNs);
      Renewal next = previous;
      next.read(buffer, offset, length);
      previous = latest;
      latest = next;
      // A worker with nothing to emit for renews seldom, which is no stall.
      boolean sameBusyWorker = latest.holder == previous.holder && previous.readyForAny();
      if (sameBusyWorker && nowNs - heardNs > settings.leaseNs() * 3 / 4) {
        silences.add(site.ordinal(), nowNs - heardNs, nowNs);
      }
      heardBeforeNs = nowNs - heardNs >= settings.renewalNs() / 2 ? heardNs : heardBeforeNs;
      heardNs = nowNs;
      copedNs = latest.overload == Renewal.Overload.NONE ? nowNs : copedNs;
      if (!wasFresh || latest.holder != previous.holder) {
        steadySinceNs = nowNs;
        previous.read(buffer, offset, length);
      }
      if (steadySinceNs == nowNs || latest.delayNs - latest.waitingNs > settings.readyLagNs()) {
        promptSinceNs = nowNs;
      }
    }

    /** Returns whether the holder has the answer to its fence, from the log or the exchange. */
    boolean fenced(StrategyRecord strategy) {
      return strategy.right.fenced() || latest.early(strategy.number(), strategy.right.epoch());
    }

    /** Returns whether it is of the other site, and yet is fed by this node. */
    public boolean guest() {
      return guest;
    }

    /** A worker that goes back to its own log node has yet to show that it is steady there. */
    void setGuest(boolean value, long nowNs) {
      steadySinceNs = guest && !value ? nowNs : steadySinceNs;
      guest = value;
    }

    public Renewal latest() {
      return latest;
    }

    long holder() {
      return latest.holder;
    }

    /** Returns when its last renewal came, or 0. */
    public long heardNs() {
      return heardNs;
    }

    /**
     * Returns whether it has been heard on two occasions since a time, however far apart. Renewals
     * that a stall lets go together count as one.
     */
    boolean heardTwiceSince(long timeNs) {
      return heardBeforeNs > timeNs;
    }

    /** A worker that has just died looks fresh for a lease, but misses its next renewals sooner. */
    boolean speaking(long nowNs) {
      return nowNs - heardNs <= settings.leaseNs() / 2;
    }

    /** Returns whether it is renewing, and has an exchange connection. */
    public boolean fresh(long nowNs) {
      return latest.holder != 0 && nowNs - heardNs < settings.leaseNs();
    }

    /** Returns for how long it must be expected to fall silent, and come back. */
    long hiccupNs(long nowNs) {
      long collectingNs =
          Math.min(latest.readyCount() * SILENCE_A_STRATEGY_NS, LONGEST_COLLECTION_NS);
      return Math.max(collectingNs, silences.expectedNs(site.ordinal(), nowNs));
    }

    /** Returns for how long it has been renewing without a break. */
    long steadyNs() {
      return heardNs - steadySinceNs;
    }

    /** Returns for how long, besides, its quickest replicas have been nearly level with the log. */
    public long promptNs() {
      return heardNs - promptSinceNs;
    }

    /** Returns when it last said that not all of its replicas were overloaded. */
    public long copedNs() {
      return copedNs;
    }

    /** Returns whether it could be granted a strategy, however far behind it is. */
    public boolean able(int number, long nowNs) {
      return fresh(nowNs) && latest.ready(number);
    }

    /** Returns whether it is able, and can tell how far behind it is. */
    public boolean measured(int number, long nowNs) {
      return able(number, nowNs) && latest.delayNs(number) != Renewal.UNMEASURED_NS;
    }

    /** Returns whether it is able, in touch with the log, and nearly level with that. */
    public boolean ready(int number, long nowNs) {
      return able(number, nowNs)
          && lagNs(number) <= settings.readyLagNs()
          && latest.waitingNs <= CUT_OFF_LAGS * settings.readyLagNs();
    }

    /** Returns the part of a strategy's delay that the log's own slowness does not explain. */
    public long lagNs(int number) {
      return Math.max(0, latest.delayNs(number) - latest.waitingNs);
    }

    /**
     * Returns how far a strategy is behind its twin's, if that makes its orders expire, or else 0.
     * A slow way to the log is no lag of the worker's own, but costs orders all the same.
     */
    public long harmfulLagNs(StrategyRecord strategy, Vitals twin, long nowNs) {
      int number = strategy.number();
      if (!measured(number, nowNs) || !twin.able(number, nowNs)) {
        return 0;
      }
      long behindNs = latest.delayNs(number) - twin.latest.delayNs(number);
      boolean harmful = tooLateFor(strategy) && twin.inTimeFor(strategy);
      return harmful && behindNs > Settings.MIN_READY_LAG_NS ? behindNs : 0;
    }

    /** Returns what orders from here would cost: their delay, or their wait for a lease. */
    long costNs(int number) {
      return costNs(latest, latest.delayNs(number));
    }

    /** Returns the figure that it is judged by. A renewal that is overdue adds to the cost. */
    long expectedNs(int number, long nowNs) {
      long paceNs = Math.min(heardNs - heardBeforeNs, settings.leaseNs() / 2);
      long overdueNs = Math.max(0, nowNs - heardNs - Math.max(paceNs, settings.renewalNs()));
      boolean hosts = latest.holder != 0 && latest.ready(number);
      // A renewal times only two clock entries, which may both have been lucky.
      long costNs = Math.max(costNs(number), costNs(previous, previous.delayNs(number)));
      return hosts ? costNs + overdueNs : Judge.NEVER_NS;
    }

    /** Returns whether its last two renewals both say that a strategy's orders would expire. */
    boolean tooLateFor(StrategyRecord strategy) {
      long delayNs =
          Math.min(latest.delayNs(strategy.number()), previous.delayNs(strategy.number()));
      return Order.tooOldToSend(delayNs, strategy.current().limits().maxAgeNs());
    }

    /** Returns whether neither of its last two renewals says so. */
    boolean inTimeFor(StrategyRecord strategy) {
      long delayNs =
          Math.max(latest.delayNs(strategy.number()), previous.delayNs(strategy.number()));
      return !Order.tooOldToSend(delayNs, strategy.current().limits().maxAgeNs());
    }

    /** Returns whether it could take over all that another worker emits, and do better. */
    boolean outdoes(Vitals other, long nowNs) {
      return fresh(nowNs)
          && latest.covers(other.latest)
          && costNs(latest, latest.longestDelayNs()) < costNs(other.latest, other.latest.delayNs);
    }

    /** The usual lease outlasts a round trip of half its length, so that much costs nothing. */
    private long costNs(Renewal renewal, long delayNs) {
      return Math.max(delayNs, renewal.waitingNs - settings.leaseNs() / 2);
    }
  }
}
