package dev.twinlane.node.lane.grant;

import dev.twinlane.io.MoveReason;
import dev.twinlane.io.Site;
import dev.twinlane.node.lane.sequence.Appender;
import dev.twinlane.node.lane.state.GrantState;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.node.lane.state.SlicedPass;
import dev.twinlane.node.lane.state.StrategyRecord;
import dev.twinlane.wire.ChangeEntry;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Settings;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Decides who emits for each strategy, for one term.
 *
 * <p>A right is granted anew only when its holder has released it, or every lease that the holder
 * was given before the recall or the new grant has ended. It hears of those before any later lease.
 * A holder that is silent or slow keeps its right for as long as its twin would do no better.
 */
public final class Granter {

  private final LaneState state;
  private final EmitterChoice choice;
  private final Leases leases;
  private final Appender appender;
  private final Settings settings;
  private final GrantEvents events;
  private final Int2ObjectHashMap<Recalled> recalls = new Int2ObjectHashMap<>();

  /**
   * By strategy, the position of its last recall or grant. Decisions rest on committed state, so
   * the next waits for that. Other strategies need not: a lost site's leases end one by one.
   */
  private final Long2LongHashMap decidedAt = new Long2LongHashMap(0);

  /** By strategy, the last rebuild after which this term has logged a doubt. */
  private final Long2LongHashMap doubtedAfter = new Long2LongHashMap(-1);

  private final SlicedPass pass;

  /** When every strategy must be looked at, as a right is free or about to be. */
  private long decideAtNs;

  private long restUntilNs;

  /** Who holds any right, and when the first of their leases ends unless it is renewed. */
  private final LongArrayList holders = new LongArrayList();

  private long firstEndNs = Long.MAX_VALUE;

  /** A recall of {@code epoch}, after which its holder may send until {@code endNs} at most. */
  private record Recalled(long epoch, long endNs, @Nullable Site toward) {}

  public Granter(
      LaneState state,
      EmitterChoice choice,
      Leases leases,
      Appender appender,
      Settings settings,
      GrantEvents events) {
    this.state = state;
    this.choice = choice;
    this.leases = leases;
    this.appender = appender;
    this.settings = settings;
    this.events = events;
    pass = new SlicedPass(settings.renewalNs() / 2);
  }

  /** Makes the next poll look at every strategy. */
  public void wake() {
    decideAtNs = 0;
  }

  public long poll(long nowNs) {
    boolean canLog = appender.hasRoom() && !appender.resting();
    if (choice.soleSite.mustClear()) {
      wake();
      if (state.strategies().stream().noneMatch(each -> maySendOutOfTurn(each, canLog, nowNs))) {
        choice.soleSite.onCleared();
      }
    }
    if (!canLog) {
      return Long.MAX_VALUE;
    }
    List<StrategyRecord> strategies = state.strategies();
    int count = pass.advance(strategies.size(), nowNs);
    if (nowNs >= Math.max(decideAtNs, restUntilNs) || anyLeaseHasEnded(nowNs)) {
      decideAtNs = Long.MAX_VALUE;
      firstEndNs = Long.MAX_VALUE;
      holders.clear();
      restUntilNs = nowNs + SlicedPass.restAfterNs(strategies.size());
      count = strategies.size();
    }
    for (int i = 0; i < count; i++) {
      decide(pass.get(strategies, i), nowNs);
    }
    return Math.min(Math.min(Math.max(decideAtNs, restUntilNs), firstEndNs), pass.deadlineNs());
  }

  /** A decision that is not yet committed may be a grant to the barred site. */
  private boolean maySendOutOfTurn(StrategyRecord strategy, boolean canLog, long nowNs) {
    GrantState right = strategy.right;
    if (leases.commitWaitNs(nowNs) > settings.longestLeaseNs()) {
      return false; // No lease outlasts such a wait.
    } else if (right.holder() == 0 || !choice.isAtBarredSite(strategy)) {
      return state.position < decidedAt.get(strategy.number());
    }
    boolean settled = right.recalled() && state.position >= decidedAt.get(strategy.number());
    return nowNs < endNs(strategy) || (canLog && !settled);
  }

  private boolean anyLeaseHasEnded(long nowNs) {
    if (nowNs >= firstEndNs) {
      firstEndNs = Long.MAX_VALUE;
      for (int i = 0; i < holders.size(); i++) {
        firstEndNs = Math.min(firstEndNs, leases.endNs(holders.getLong(i)));
      }
    }
    return nowNs >= firstEndNs;
  }

  private void lookAgainSoon(long nowNs) {
    decideAtNs = Math.min(decideAtNs, nowNs + settings.renewalNs() / 2);
  }

  private void decide(StrategyRecord strategy, long nowNs) {
    if (state.position < decidedAt.get(strategy.number())) {
      lookAgainSoon(nowNs);
      return;
    }
    GrantState right = strategy.right;
    long endNs = right.holder() == 0 ? 0 : endNs(strategy);
    if (nowNs >= endNs) {
      decideUnheld(strategy, nowNs);
      return;
    }
    events.onHeld(strategy, nowNs);
    if (!right.recalled() && !holders.containsLong(right.holder())) {
      holders.addLong(right.holder());
      firstEndNs = Math.min(firstEndNs, endNs);
    }
    MoveReason why = right.recalled() ? MoveReason.NONE : choice.whyMove(strategy, nowNs);
    if (right.recalled() || why != MoveReason.NONE) {
      decideAtNs = Math.min(decideAtNs, endNs);
    }
    if (why != MoveReason.NONE) {
      recall(strategy, endNs, right.site().other());
      events.onRecall(strategy, why, nowNs);
    }
  }

  private void recall(StrategyRecord strategy, long endNs, @Nullable Site toward) {
    long epoch = strategy.right.epoch();
    log(strategy, new Entry.Recall(strategy.number(), epoch));
    recalls.put(strategy.number(), new Recalled(epoch, endNs, toward));
  }

  /** Returns by when the holder has surely stopped, unless it is given another lease first. */
  private long endNs(StrategyRecord strategy) {
    GrantState right = strategy.right;
    if (!right.recalled()) {
      return leases.endNs(right.holder());
    }
    Recalled recall = recallOf(strategy);
    if (recall == null) {
      // An earlier leader recalled it, or the strategy has moved to other workers.
      recall = new Recalled(right.epoch(), leases.endNs(right.holder()), null);
      recalls.put(strategy.number(), recall);
    }
    return recall.endNs;
  }

  private @Nullable Recalled recallOf(StrategyRecord strategy) {
    Recalled recall = recalls.get(strategy.number());
    return recall != null && recall.epoch == strategy.right.epoch() ? recall : null;
  }

  private void decideUnheld(StrategyRecord strategy, long nowNs) {
    boolean suspended = state.barsEmitter(strategy);
    if (suspended) {
      logDoubt(strategy);
    } else {
      lookAgainSoon(nowNs);
    }
    WorkerHealth.Vitals last = choice.vitals(strategy, strategy.right.site());
    long heardNs = last.holder() == strategy.right.holder() ? last.heardNs() : nowNs;
    events.onFree(strategy, suspended, heardNs, nowNs);
    Recalled recall = recallOf(strategy);
    Site toward = recall == null ? null : recall.toward;
    // A deaf leader's grant can still be committed, and its successor would have to undo it.
    Site site =
        suspended || leases.deaf() ? null : choice.successor(strategy, toward, leases, nowNs);
    if (site != null) {
      MoveReason why = events.onGrant(strategy, site, nowNs);
      long holder = choice.vitals(strategy, site).holder();
      log(strategy, new Entry.Grant(strategy.number(), site, holder, why));
      recalls.remove(strategy.number());
    } else if (!suspended && !leases.deaf() && mustEndUnreplaced(strategy, nowNs)) {
      recall(strategy, nowNs, null);
    }
  }

  /**
   * A holder at a barred site must not wake and go on. A worker that is reloading learns from the
   * recall that nobody looks after the strategy's quotes.
   */
  private boolean mustEndUnreplaced(StrategyRecord strategy, long nowNs) {
    return strategy.right.holder() != 0
        && !strategy.right.recalled()
        && (choice.isAtBarredSite(strategy)
            || choice.isStranded(strategy, nowNs)
            || choice.isReloading(strategy, nowNs));
  }

  private void logDoubt(StrategyRecord strategy) {
    long rebuild = strategy.agreement.rebuild();
    if (strategy.agreement.isDoubted() && doubtedAfter.put(strategy.number(), rebuild) != rebuild) {
      appender.add(new ChangeEntry.Doubt(strategy.number()));
    }
  }

  private void log(StrategyRecord strategy, Entry decision) {
    appender.add(decision);
    decidedAt.put(strategy.number(), appender.lastPosition());
  }
}
