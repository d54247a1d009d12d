package dev.twinlane.host;

import dev.twinlane.io.Job;
import dev.twinlane.io.JobPool;
import java.io.IOException;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;
import org.agrona.concurrent.ManyToManyConcurrentArrayQueue;
import org.agrona.concurrent.ManyToOneConcurrentArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * One agent's queues in the process's {@link PoolThreads}. They take no lock and make no garbage.
 */
final class HostJobPool implements JobPool {
  /** With fewer jobs on offer, they would be gone before another thread had woken. */
  private static final int OFFERS_WORTH_A_THREAD = 3;

  private final Host host;

  // By priority.
  private final List<PoolThreads> threads;
  private final List<Queue<Job>> submitted = queues();
  private final List<Queue<Job>> offered = queues();

  private final Queue<Job> finished = new ManyToOneConcurrentArrayQueue<>(MAX_JOBS);

  HostJobPool(Host host, List<PoolThreads> threads) {
    this.host = host;
    this.threads = threads;
    threads.stream().distinct().forEach(some -> some.join(this));
  }

  private static List<Queue<Job>> queues() {
    return Stream.of(Priority.values())
        .<Queue<Job>>map(any -> new ManyToManyConcurrentArrayQueue<>(2 * MAX_JOBS))
        .toList();
  }

  @Override
  public void submit(Job job, Priority priority) {
    add(submitted.get(priority.ordinal()), job);
    threads.get(priority.ordinal()).wakeOne(priority);
  }

  @Override
  public void offer(Job job, Priority priority) {
    add(offered.get(priority.ordinal()), job);
  }

  /**
   * A queue seems full if it has come round to the place of a thread that is still taking a job.
   */
  private static void add(Queue<Job> queue, Job job) {
    while (!queue.offer(job)) {
      Thread.onSpinWait();
    }
  }

  @Override
  public void recruit(Priority priority) {
    threads.get(priority.ordinal()).wakeOne(priority);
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
    for (int count = finished.size(); count > 0 && host.isRunning(); count--) {
      Job job = finished.poll();
      if (job != null) {
        job.done();
      }
    }
  }

  void close() {
    threads.forEach(some -> some.leave(this));
  }

  /** Returns whether a job of some priority waits. For the pool's threads. */
  boolean hasJob(int priority) {
    return !submitted.get(priority).isEmpty() || !offered.get(priority).isEmpty();
  }

  /** Runs one job of some priority, and returns whether there was one. For the pool's threads. */
  boolean runOne(Priority priority) {
    Job job = submitted.get(priority.ordinal()).poll();
    job = job != null ? job : offered.get(priority.ordinal()).poll();
    if (job == null) {
      return false;
    }
    if (offered.get(priority.ordinal()).size() >= OFFERS_WORTH_A_THREAD) {
      threads.get(priority.ordinal()).wakeOne(priority);
    }
    try {
      job.run();
      finished.add(job);
      host.wake();
    } catch (IOException | RuntimeException | Error e) {
      host.fail(e);
    }
    return true;
  }
}
