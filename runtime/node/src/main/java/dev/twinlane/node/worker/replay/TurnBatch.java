package dev.twinlane.node.worker.replay;

import dev.twinlane.engine.BacklogReader;
import dev.twinlane.engine.Footprint;
import dev.twinlane.engine.Prefetcher;
import dev.twinlane.io.Job;
import dev.twinlane.io.JobPool.Priority;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A turn for each of a few tasks, on one thread. They share the cost of a hand-over, and their
 * waits for main memory overlap. It ends when its time is up, even if some have had no turn.
 */
final class TurnBatch implements Job {
  /** How long a turn on one of the pool's threads lasts at most, while the agent is prompt. */
  static final long LONGEST_NS = 1_000_000;

  /** The clock is read after about this much work, or after so many entries if that is sooner. */
  private static final double STEP_NS = 20_000;

  /** A longer step may have waited for a core or a collection, which is not the strategy's cost. */
  private static final long DOUBTFUL_STEP_NS = 100_000;

  private static final int MOST_STEP_ENTRIES = 64;

  /** The objects of so many tasks mostly stay in the cache, and fetching them ahead only costs. */
  private static final int MOST_CACHED_TASKS = 100;

  private static final ThreadLocal<Prefetcher> PREFETCHER =
      ThreadLocal.withInitial(Prefetcher::new);

  private final Replay replay;
  private final Consumer<TurnBatch> ended;
  private final List<ReplayTask> tasks = new ArrayList<>();
  private long predictedNs;
  private long leftNs;
  private long clockNs;
  private long longestStepNs;
  private long stalledNs;
  private boolean fetchesFootprints;

  /** The thread's processor time less the clock's, when both were last read. */
  private long cpuOffsetNs;

  /** Its priority, while any thread may take it. */
  @Nullable Priority offeredAs;

  /** {@code ended} gets it back, empty. */
  TurnBatch(Replay replay, Consumer<TurnBatch> ended) {
    this.replay = replay;
    this.ended = ended;
  }

  void add(ReplayTask task, long longTurnNs) {
    predictedNs += task.predictedNs();
    task.beginTurn(longTurnNs);
    tasks.add(task);
  }

  long predictedNs() {
    return predictedNs;
  }

  TurnBatch lasting(long mostNs) {
    leftNs = mostNs;
    fetchesFootprints = replay.mainTaskCount() > MOST_CACHED_TASKS;
    return this;
  }

  @Override
  public void run() {
    runAfter(null);
  }

  /** Reading a thread's processor time is a system call, which a batch just before it has made. */
  void runAfter(@Nullable TurnBatch previous) {
    Prefetcher prefetcher = PREFETCHER.get();
    cpuOffsetNs =
        previous == null ? replay.hooks.cpuNs() - replay.environment.nowNs() : previous.cpuOffsetNs;
    if (fetchesFootprints) {
      fetchFootprints(prefetcher);
    }
    int hinted = 0;
    for (int i = 0; i < tasks.size() && leftNs > 0; i++) {
      if (i == hinted) {
        while (hinted < tasks.size() && prefetcher.hasRoom()) {
          tasks.get(hinted++).reader.hint(prefetcher);
        }
        prefetcher.fetch();
        clockNs = replay.environment.nowNs();
      }
      takeTurn(tasks.get(i), prefetcher);
    }
  }

  /** Each loop's reads do not depend on one another, so their waits overlap. */
  private void fetchFootprints(Prefetcher prefetcher) {
    int read = 0;
    for (int i = 0; i < tasks.size(); i++) {
      read += Footprint.touchList(tasks.get(i).footprint);
    }
    for (int i = 0; i < tasks.size(); i++) {
      read += Footprint.touchObjects(tasks.get(i).footprint);
    }
    prefetcher.keep(read);
  }

  private void takeTurn(ReplayTask task, Prefetcher prefetcher) {
    BacklogReader reader = task.reader;
    do {
      int step = (int) Math.max(1, Math.min(MOST_STEP_ENTRIES, STEP_NS / task.cost.entryNs()));
      int entries;
      try {
        entries = reader.replay(step, prefetcher);
      } catch (RuntimeException e) {
        task.replica.requireDamage(e);
        return;
      }
      long beganNs = clockNs;
      clockNs = replay.environment.nowNs();
      long stepNs = clockNs - beganNs;
      long waitedNs = stepNs > DOUBTFUL_STEP_NS ? Math.min(stepNs, takeTimeOffCore()) : 0;
      long tookNs = replay.hooks.replayNs(task.replica, entries, stepNs - waitedNs);
      task.cost.add(entries, tookNs);
      longestStepNs = Math.max(longestStepNs, stepNs);
      stalledNs += waitedNs;
      leftNs -= tookNs + waitedNs;
    } while (reader.size() > 0 && !reader.interrupted() && leftNs > 0);
  }

  private long takeTimeOffCore() {
    long formerNs = cpuOffsetNs;
    cpuOffsetNs = replay.hooks.cpuNs() - clockNs;
    return Math.max(0, formerNs - cpuOffsetNs);
  }

  /** Returns how long its last run waited for a core in mid-turn. */
  long stalledNs() {
    return stalledNs;
  }

  /** Returns when its last run ended. */
  long endedNs() {
    return clockNs;
  }

  @Override
  public void done() {
    long nowNs = replay.environment.nowNs();
    replay.longestStepNs.add(longestStepNs, nowNs);
    for (int i = 0; i < tasks.size(); i++) {
      tasks.get(i).endTurn(nowNs);
    }
    tasks.clear();
    longestStepNs = 0;
    ended.accept(this);
    predictedNs = 0;
    stalledNs = 0;
    replay.owner.afterTurns();
  }
}
