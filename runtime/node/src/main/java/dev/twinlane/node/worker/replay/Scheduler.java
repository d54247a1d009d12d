package dev.twinlane.node.worker.replay;

import dev.twinlane.io.JobPool;
import dev.twinlane.io.JobPool.Priority;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;

/**
 * Decides when and on which thread each task has its turns, emitters before standbys.
 *
 * <p>It offers short turns, in small batches, to whichever thread comes first. That is the agent's
 * unless there is enough work to pay for handing some over, which costs more when other threads
 * have lately been kept waiting for a core. Long callbacks always go to the pool, so that the agent
 * never waits for one.
 */
final class Scheduler {
  private static final long BATCH_NS = 30_000;

  /** Ends a batch that takes longer than predicted. It may be on the agent's thread. */
  private static final long BATCH_LIMIT_NS = 100_000;

  /**
   * An emitter's turn this long goes to the pool, so that the others need not wait for it. Waking a
   * thread and being woken by it takes about half as long.
   */
  private static final long LONG_TURN_NS = 150_000;

  /** Short turns are shared out only past this much, since their state must then change caches. */
  private static final long EMITTER_HANDOVER_NS = 400_000;

  /** No order waits for a standby, so its short turns keep their cache through most bursts. */
  private static final long STANDBY_HANDOVER_NS = 4_000_000;

  /** The agent goes back to its links after this long. */
  private static final long OWN_SHARE_NS = 150_000;

  /** A stall of another thread counts for half as much after this long. */
  private static final long STALL_HALF_LIFE_NS = 250_000_000;

  private static final long LONGEST_POOL_TURN_NS = 50_000_000;

  /** The standbys gather entries for this many times as long as their last round took. */
  private static final int GATHERING_PER_WORK = 20;

  private static final long LONGEST_GATHERING_NS = 5_000_000;

  /** An entry that costs more than this outweighs its turn, so gathering would only delay it. */
  private static final long CHEAP_ENTRY_NS = 5000;

  private static final Priority[] PRIORITIES = Priority.values();

  private final Replay replay;
  private final JobPool pool;
  private final List<ArrayDeque<ReplayTask>> waiting =
      Stream.of(PRIORITIES).map(any -> new ArrayDeque<ReplayTask>()).toList();

  /** Standbys that had nothing to do, and now let entries gather for their next turn. */
  private final ArrayDeque<ReplayTask> gathering = new ArrayDeque<>();

  private long gatherUntilNs;
  private final ArrayDeque<TurnBatch> spare = new ArrayDeque<>();

  /** About how long the pool's threads have lately been off their cores in mid-turn, at worst. */
  private long stallNs;

  private long stallHalvedNs;

  /**
   * How long a turn in the pool may last. A task rests from the end of its turn until the agent
   * sees that, so an agent that is slow to do so gives longer turns, or the task would fall behind.
   */
  private long poolTurnNs = TurnBatch.LONGEST_NS;

  private boolean runningOwn;

  /**
   * By priority, the predicted work of the batches on offer. In a burst, no one poll adds much,
   * since most tasks still wait in the batches of earlier polls.
   */
  private final long[] offeredNs = new long[PRIORITIES.length];

  Scheduler(Replay replay) {
    this.replay = replay;
    pool = replay.environment.jobPool();
  }

  /** Takes a task that has entries to apply. */
  void add(ReplayTask task) {
    waiting.get(task.priority().ordinal()).add(task);
  }

  /**
   * Takes a task that was idle until its first entry. Most of a short turn's cost is in fetching
   * the replica, and no order waits for a standby. So busy standbys take fewer and longer turns.
   */
  void addWoken(ReplayTask task) {
    if (task.priority() == Priority.NORMAL && task.entryNs() < CHEAP_ENTRY_NS) {
      gathering.add(task);
    } else {
      add(task);
    }
  }

  /** Has the standbys take their turns at the next poll. */
  void endGathering() {
    gatherUntilNs = Long.MIN_VALUE;
  }

  /** Returns when the standbys are due. */
  long deadlineNs() {
    return gathering.isEmpty() ? Long.MAX_VALUE : Math.max(replay.nowNs, gatherUntilNs);
  }

  private void releaseGathered() {
    long workNs = 0;
    for (ReplayTask task = gathering.poll(); task != null; task = gathering.poll()) {
      workNs += task.predictedNs();
      add(task);
    }
    gatherUntilNs = replay.nowNs + Math.min(LONGEST_GATHERING_NS, GATHERING_PER_WORK * workNs);
  }

  /**
   * Starts turns, and runs some on the agent's thread. Returns whether to call again at once.
   *
   * @param streamsWait whether the agent has records to deal, which other threads may be waiting
   *     for
   */
  boolean poll(boolean streamsWait) {
    if (replay.nowNs - stallHalvedNs > STALL_HALF_LIFE_NS) {
      stallHalvedNs = replay.nowNs;
      stallNs /= 2;
    }
    if (deadlineNs() <= replay.nowNs) {
      releaseGathered();
    }
    for (Priority priority : PRIORITIES) {
      start(waiting.get(priority.ordinal()), priority);
    }
    long ownNs = streamsWait ? 1 : OWN_SHARE_NS;
    long untilNs = replay.environment.nowNs() + ownNs;
    TurnBatch previous = null;
    while (pool.takeBack() instanceof TurnBatch batch) {
      ownNs -= batch.predictedNs();
      runningOwn = true;
      batch.runAfter(previous);
      previous = batch;
      batch.done();
      runningOwn = false;
      pool.collect();
      if (ownNs <= 0 || replay.environment.nowNs() >= untilNs) {
        return true;
      }
    }
    for (int i = 0; i < waiting.size(); i++) {
      if (!waiting.get(i).isEmpty()) {
        return true;
      }
    }
    return false;
  }

  private void start(ArrayDeque<ReplayTask> tasks, Priority priority) {
    long handoverNs =
        stallNs + (priority == Priority.HIGH ? EMITTER_HANDOVER_NS : STANDBY_HANDOVER_NS);
    long longTurnNs = stallNs + (priority == Priority.HIGH ? LONG_TURN_NS : TurnBatch.LONGEST_NS);
    long beforeNs = offeredNs[priority.ordinal()];
    TurnBatch open = null;
    for (ReplayTask task = tasks.poll(); task != null; task = tasks.poll()) {
      if (!task.isWaiting()) {
        continue;
      }
      if (task.needsOwnThread() || task.predictedNs() > longTurnNs) {
        TurnBatch alone = batch();
        alone.add(task, poolTurnNs);
        pool.submit(alone.lasting(poolTurnNs), priority);
        continue;
      }
      open = open == null ? batch() : open;
      open.add(task, TurnBatch.LONGEST_NS);
      if (open.predictedNs() >= BATCH_NS) {
        offer(open, priority);
        open = null;
      }
    }
    if (open != null) {
      offer(open, priority);
    }
    if (offeredNs[priority.ordinal()] > Math.max(handoverNs, beforeNs)) {
      pool.recruit(priority);
    }
  }

  private void offer(TurnBatch batch, Priority priority) {
    batch.offeredAs = priority;
    offeredNs[priority.ordinal()] += batch.predictedNs();
    pool.offer(batch.lasting(BATCH_LIMIT_NS), priority);
  }

  private TurnBatch batch() {
    return spare.isEmpty() ? new TurnBatch(replay, this::onEnded) : spare.pop();
  }

  private void onEnded(TurnBatch batch) {
    if (batch.offeredAs != null) {
      offeredNs[batch.offeredAs.ordinal()] -= batch.predictedNs();
      batch.offeredAs = null;
    }
    if (!runningOwn) {
      stallNs += Math.max(0, batch.stalledNs() - stallNs) / 4;
      long restedNs = replay.environment.nowNs() - batch.endedNs();
      poolTurnNs = Math.min(LONGEST_POOL_TURN_NS, Math.max(TurnBatch.LONGEST_NS, restedNs));
    }
    spare.push(batch);
  }
}
