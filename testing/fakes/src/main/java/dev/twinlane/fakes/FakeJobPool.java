package dev.twinlane.fakes;

import dev.twinlane.io.Job;
import dev.twinlane.io.JobPool;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * From two to four threads, as chance has it in each life. Each wakes after a while, runs a job at
 * one instant and finishes it later, so jobs end in any order, and the agent takes some back.
 */
final class FakeJobPool implements JobPool {
  private static final int MAX_THREADS = 4;
  private static final long USUAL_STEP_NS = 30 * World.MICROSECOND_NS;

  private final World world;
  private final Life life;
  private final List<ArrayDeque<Job>> submitted = queues();
  private final List<ArrayDeque<Job>> offered = queues();
  private final ArrayDeque<Job> finished = new ArrayDeque<>();
  private final Runnable takeJob = this::takeJob;
  private int idleThreads;

  /** Has the agent collect before its next poll. */
  private final Job collection =
      new Job() {
        @Override
        public void run() {}

        @Override
        public void done() {
          collect();
        }
      };

  FakeJobPool(World world, Life life) {
    this.world = world;
    this.life = life;
    idleThreads = 2 + world.random().nextInt(MAX_THREADS - 1);
  }

  private static List<ArrayDeque<Job>> queues() {
    return Stream.of(Priority.values()).map(any -> new ArrayDeque<Job>()).toList();
  }

  @Override
  public void submit(Job job, Priority priority) {
    submitted.get(priority.ordinal()).add(job);
    recruit(priority);
  }

  @Override
  public void offer(Job job, Priority priority) {
    offered.get(priority.ordinal()).add(job);
  }

  @Override
  public void recruit(Priority priority) {
    if (idleThreads > 0) {
      idleThreads--;
      world.after(world.vary(USUAL_STEP_NS), takeJob);
    }
  }

  @Override
  public @Nullable Job takeBack() {
    Job job = null;
    for (int i = 0; i < offered.size() && job == null; i++) {
      job = offered.get(i).poll();
    }
    return job;
  }

  @Override
  public void collect() {
    while (!finished.isEmpty()) {
      finished.remove().done();
    }
  }

  private void takeJob() {
    Job job = life.running() ? next() : null;
    if (job == null) {
      idleThreads++;
      return;
    }
    long beforeNs = world.spentNs();
    life.node().execute(job::run);
    world.after(
        world.vary(USUAL_STEP_NS) + world.spentNs() - beforeNs,
        () -> {
          finished.add(job);
          life.finish(collection);
          takeJob();
        });
  }

  private @Nullable Job next() {
    Job job = null;
    for (int i = 0; i < submitted.size() && job == null; i++) {
      job = submitted.get(i).isEmpty() ? offered.get(i).poll() : submitted.get(i).poll();
    }
    return job;
  }
}
