package dev.twinlane.node.lane;

import dev.twinlane.io.Site;
import dev.twinlane.node.lane.GrantEvents.Why;
import dev.twinlane.node.lane.state.GrantState;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.node.lane.state.StrategyRecord;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Settings;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongHashSet;

/**
 * Decides who emits for each strategy, for one term.
 *
 * <p>A right is taken from a holder that has not released it only when a whole lease has passed
 * since its last renewal was logged. The holder counts its lease from when it asked, which was
 * earlier, and a renewal logged after the new grant reaches it after news of that grant.
 */
final class Granter {
  private static final int STABLE_TIMEOUTS = 10;

  private final LaneState state;
  private final WorkerHealth seats;
  private final Appender appender;
  private final Settings settings;
  private final GrantEvents chronicle;

  /** When each holder last asked. Earlier leaders' renewals count as asked when this term began. */
  private final Long2LongHashMap renewedNs = new Long2LongHashMap(0);

  private final Long2LongHashMap recalledNs = new Long2LongHashMap(0);
  private final LongHashSet deaf = new LongHashSet();

  /** By when every running worker has had time to be heard in this term. */
  private final long allHeardNs;

  private long decidedThrough;
  private long decideAtNs;

  Granter(
      LaneState state,
      WorkerHealth seats,
      Appender appender,
      Settings settings,
      GrantEvents chronicle,
      long nowNs) {
    this.chronicle = chronicle;
    this.state = state;
    this.seats = seats;
    this.appender = appender;
    this.settings = settings;
    allHeardNs = nowNs + settings.leaseNs();
    state.strategies().forEach(hosted -> renewedNs.put(hosted.right.holder(), nowNs));
  }

  /** Returns whether to log a renewal. One that ignores a recall is left to run out instead. */
  boolean admit(Entry.Lease lease, long nowNs) {
    if (deaf.contains(lease.holder())) {
      return false;
    }
    renewedNs.put(lease.holder(), nowNs);
    return true;
  }

  /** Makes the next poll look at every strategy. */
  void wake() {
    decideAtNs = 0;
  }

  long poll(long nowNs) {
    // Decisions rest on committed state, so the last ones must be part of it.
    if (state.position < decidedThrough || !appender.hasRoom()) {
      return Long.MAX_VALUE;
    }
    if (nowNs >= decideAtNs) {
      decideAtNs = nowNs + settings.renewalNs() / 2;
      deaf.clear();
      long before = appender.lastPosition();
      for (StrategyRecord hosted : state.strategies()) {
        decide(hosted, nowNs);
      }
      if (appender.lastPosition() > before) {
        decidedThrough = appender.lastPosition();
      }
      forgetExpired(nowNs);
    }
    return decideAtNs;
  }

  private void decide(StrategyRecord hosted, long nowNs) {
    GrantState right = hosted.right;
    long lastNs = right.holder() == 0 ? 0 : renewedNs.get(right.holder());
    long expiryNs = lastNs + settings.leaseNs();
    if (lastNs == 0 || nowNs >= expiryNs) {
      recalledNs.remove(hosted.strategy());
      boolean suspended = !state.suspension(hosted).isEmpty();
      chronicle.onFree(hosted, suspended, lastHeardNs(hosted, lastNs, nowNs), nowNs);
      if (!suspended) {
        grant(hosted, nowNs);
      }
      return;
    }
    chronicle.onHeld(hosted, nowNs);
    decideAtNs = Math.min(decideAtNs, expiryNs);
    if (right.recalled()) {
      recalledNs.putIfAbsent(hosted.strategy(), nowNs);
      if (nowNs - recalledNs.get(hosted.strategy()) > settings.leaseNs()) {
        deaf.add(right.holder());
      }
    } else if (shouldMove(hosted, nowNs)) {
      appender.add(new Entry.Recall(hosted.strategy(), right.epoch()));
      chronicle.onRecall(hosted, whyRecalled(hosted), nowNs);
    }
  }

  /** The seat remembers renewals from before this term. */
  private long lastHeardNs(StrategyRecord hosted, long askedNs, long nowNs) {
    WorkerHealth.Seat seat = seat(hosted, hosted.right.site());
    if (seat.holder() == hosted.right.holder()) {
      return seat.renewedNs();
    }
    return askedNs == 0 ? nowNs : askedNs;
  }

  private Why whyRecalled(StrategyRecord hosted) {
    Site from = hosted.right.site();
    if (lags(hosted, seat(hosted, from))) {
      return Why.LAGGING;
    }
    return drained(hosted, from) ? Why.HANDED_OVER : Why.HOME_IS_BACK;
  }

  private boolean lags(StrategyRecord hosted, WorkerHealth.Seat holder) {
    return holder.farBehindNs(hosted.strategy()) >= settings.failureTimeoutNs();
  }

  private boolean shouldMove(StrategyRecord hosted, long nowNs) {
    Site from = hosted.right.site();
    WorkerHealth.Seat holder = seat(hosted, from);
    WorkerHealth.Seat twin = seat(hosted, from.other());
    // A site that has just died still looks ready, until a lease after its last renewal committed.
    if (expired(twin.holder(), nowNs)
        || !twin.ready(hosted.strategy(), nowNs)
        || twin.caughtUpNs(hosted.strategy()) < settings.failureTimeoutNs()) {
      return false;
    }
    return lags(hosted, holder)
        || (preferred(hosted) != from
            && (drained(hosted, from)
                || twin.caughtUpNs(hosted.strategy())
                    >= STABLE_TIMEOUTS * settings.failureTimeoutNs()));
  }

  private void grant(StrategyRecord hosted, long nowNs) {
    int strategy = hosted.strategy();
    Site site = preferred(hosted);
    WorkerHealth.Seat first = seat(hosted, site);
    WorkerHealth.Seat second = seat(hosted, site.other());
    // A seat is renewed at the commit, so it still looks ready just after its lease has run out.
    boolean lapsed =
        first.holder() != 0
            && first.holder() == hosted.right.holder()
            && expired(first.holder(), nowNs);
    if (lapsed || !first.ready(strategy, nowNs)) {
      if (hosted.right.epoch() == 0 && (first.fresh(nowNs) || nowNs < allHeardNs)) {
        return; // A new strategy is still starting at home; granting it away would only move it
        // twice.
      }
      if (second.able(strategy, nowNs)
          && (lapsed
              || !first.able(strategy, nowNs)
              || second.lagNs(strategy) < first.lagNs(strategy))) {
        site = site.other();
      }
    }
    WorkerHealth.Seat chosen = seat(hosted, site);
    // After a stall that hit everyone, the holder gets as long to be heard again as its twin had.
    boolean usurps = hosted.right.holder() != 0 && hosted.right.site() != site;
    if (chosen.able(strategy, nowNs)
        && !expired(chosen.holder(), nowNs)
        && (!usurps || chosen.steadyNs() >= settings.renewalNs())) {
      appender.add(new Entry.Grant(strategy, site, chosen.holder()));
      chronicle.onGrant(hosted, site, whyChosen(hosted, site), nowNs);
    }
  }

  private Why whyChosen(StrategyRecord hosted, Site site) {
    if (site != preferred(hosted)) {
      return Why.TWIN_NOT_READY;
    }
    return site == hosted.deployment.home() ? Why.AT_HOME : Why.HOME_HANDED_OVER;
  }

  private Site preferred(StrategyRecord hosted) {
    Site home = hosted.deployment.home();
    return drained(hosted, home) && !drained(hosted, home.other()) ? home.other() : home;
  }

  private boolean drained(StrategyRecord hosted, Site site) {
    return state.drained(site, hosted.worker());
  }

  private WorkerHealth.Seat seat(StrategyRecord hosted, Site site) {
    return seats.at(site, hosted.worker());
  }

  private boolean expired(long holder, long nowNs) {
    return !renewedNs.containsKey(holder) || nowNs - renewedNs.get(holder) >= settings.leaseNs();
  }

  private void forgetExpired(long nowNs) {
    for (var holders = renewedNs.keySet().iterator(); holders.hasNext(); ) {
      if (expired(holders.nextValue(), nowNs)) {
        holders.remove();
      }
    }
  }
}
