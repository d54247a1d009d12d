package dev.twinlane.node.lane;

import dev.twinlane.io.MoveReason;
import dev.twinlane.io.Site;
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
final class Granter {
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

  Granter(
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
  void wake() {
    decideAtNs = 0;
  }

  long poll(long nowNs) {
    if (!appender.hasRoom() || appender.resting()) {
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

  private void decide(StrategyRecord hosted, long nowNs) {
    if (state.position < decidedAt.get(hosted.strategy())) {
      lookAgainSoon(nowNs);
      return;
    }
    GrantState right = hosted.right;
    long endNs = right.holder() == 0 ? 0 : endNs(hosted);
    if (nowNs >= endNs) {
      decideUnheld(hosted, nowNs);
      return;
    }
    events.onHeld(hosted, nowNs);
    if (!right.recalled() && !holders.containsLong(right.holder())) {
      holders.addLong(right.holder());
      firstEndNs = Math.min(firstEndNs, endNs);
    }
    MoveReason why = right.recalled() ? MoveReason.NONE : choice.whyMove(hosted, nowNs);
    if (right.recalled() || why != MoveReason.NONE) {
      decideAtNs = Math.min(decideAtNs, endNs);
    }
    if (why != MoveReason.NONE) {
      log(hosted, new Entry.Recall(hosted.strategy(), right.epoch()));
      recalls.put(hosted.strategy(), new Recalled(right.epoch(), endNs, right.site().other()));
      events.onRecall(hosted, why, nowNs);
    }
  }

  /** Returns by when the holder has surely stopped, unless it is given another lease first. */
  private long endNs(StrategyRecord hosted) {
    GrantState right = hosted.right;
    if (!right.recalled()) {
      return leases.endNs(right.holder());
    }
    Recalled recall = recallOf(hosted);
    if (recall == null) {
      // An earlier leader recalled it, or the strategy has moved to other workers.
      recall = new Recalled(right.epoch(), leases.endNs(right.holder()), null);
      recalls.put(hosted.strategy(), recall);
    }
    return recall.endNs;
  }

  private @Nullable Recalled recallOf(StrategyRecord hosted) {
    Recalled recall = recalls.get(hosted.strategy());
    return recall != null && recall.epoch == hosted.right.epoch() ? recall : null;
  }

  private void decideUnheld(StrategyRecord hosted, long nowNs) {
    boolean suspended = state.barsEmitter(hosted);
    if (suspended) {
      logDoubt(hosted);
    } else {
      lookAgainSoon(nowNs);
    }
    WorkerHealth.Seat last = choice.seat(hosted, hosted.right.site());
    long heardNs = last.holder() == hosted.right.holder() ? last.heardNs() : nowNs;
    events.onFree(hosted, suspended, heardNs, nowNs);
    Recalled recall = recallOf(hosted);
    Site toward = recall == null ? null : recall.toward;
    // A deaf leader's grant can still be committed, and its successor would have to undo it.
    Site site =
        suspended || leases.deaf()
            ? null
            : choice.successor(hosted, toward, leases.commitWaitNs(nowNs), nowNs);
    if (site != null) {
      MoveReason why = events.onGrant(hosted, site, nowNs);
      MoveReason stored = state.version() >= Entry.Grant.REASONS_SINCE ? why : MoveReason.NONE;
      long holder = choice.seat(hosted, site).holder();
      log(hosted, new Entry.Grant(hosted.strategy(), site, holder, stored));
      recalls.remove(hosted.strategy());
    }
  }

  private void logDoubt(StrategyRecord hosted) {
    long rebuild = hosted.agreement.rebuild();
    if (hosted.agreement.isDoubted() && doubtedAfter.put(hosted.strategy(), rebuild) != rebuild) {
      appender.add(new ChangeEntry.Doubt(hosted.strategy()));
    }
  }

  private void log(StrategyRecord hosted, Entry decision) {
    appender.add(decision);
    decidedAt.put(hosted.strategy(), appender.lastPosition());
  }
}
