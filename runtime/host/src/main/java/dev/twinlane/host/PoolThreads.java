package dev.twinlane.host;

import dev.twinlane.io.JobPool.Priority;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.agrona.concurrent.BusySpinIdleStrategy;
import org.jspecify.annotations.Nullable;

/**
 * The threads that compute for all agents of a process. They sleep while there is nothing to do.
 */
final class PoolThreads {

  /** With one, a single long job would hold up all the others. */
  private static final int FEWEST = 2;

  private static @Nullable List<PoolThreads> ofProcess;

  private final Priority[] priorities;

  /** Who is woken for a job that both may take, if all of these are busy. */
  private @Nullable PoolThreads helpers;

  private final Thread[] threads;

  /** A bit for each thread that sleeps, or is about to. Whoever clears it unparks the thread. */
  private final AtomicLong idle = new AtomicLong();

  private volatile HostJobPool[] agents = {};

  private PoolThreads(String name, int cores, Runnable prepare, Priority... priorities) {
    this.priorities = priorities;
    int count = Math.min(Long.SIZE, Math.max(FEWEST, cores));
    threads = new Thread[count];
    for (int i = 0; i < count; i++) {
      long bit = 1L << i;
      threads[i] = new Thread(() -> work(prepare, bit), name + " " + i);
      threads[i].setDaemon(true);
    }
  }

  /**
   * Returns the threads for each priority, and starts them on first use. Those for work that no
   * order waits for give way to the rest of the machine, such as a sync or a compiler.
   */
  static synchronized List<PoolThreads> ofProcess() {
    if (ofProcess == null) {
      // Until Agrona has spun once, its queues are compiled without their branch for a race. The
      // first race, in the first burst, would discard the compiled code of all that polls them.
      BusySpinIdleStrategy.INSTANCE.idle();
      // The agents compute too, so the threads that would not give way leave one core to them.
      PoolThreads urgent =
          new PoolThreads("pool", OwnCores.shared() - 1, () -> {}, Priority.HIGH, Priority.LOW);
      PoolThreads rest =
          new PoolThreads(
              "low pool",
              OwnCores.shared(),
              Affinity::giveWayOnThisThread,
              Priority.NORMAL,
              Priority.LOW,
              Priority.LOWEST);
      urgent.helpers = rest;
      Stream.of(urgent.threads, rest.threads).flatMap(Stream::of).forEach(Thread::start);
      ofProcess = List.of(urgent, rest, urgent, rest);
    }
    return ofProcess;
  }

  synchronized void join(HostJobPool agent) {
    agents = Stream.concat(Stream.of(agents), Stream.of(agent)).toArray(HostJobPool[]::new);
  }

  synchronized void leave(HostJobPool agent) {
    agents = Stream.of(agents).filter(other -> !other.equals(agent)).toArray(HostJobPool[]::new);
  }

  /** Wakes the lowest thread that sleeps, whose core's cache is the most likely to be of use. */
  void wakeOne(Priority priority) {
    for (long bits = idle.get(); bits != 0; bits = idle.get()) {
      if (idle.compareAndSet(bits, bits & (bits - 1))) {
        LockSupport.unpark(threads[Long.numberOfTrailingZeros(bits)]);
        return;
      }
    }
    if (helpers != null && priority == Priority.LOW) {
      helpers.wakeOne(priority);
    }
  }

  private void work(Runnable prepare, long bit) {
    OwnCores.leave();
    prepare.run();
    for (int turn = 0; true; turn = (turn + 1) & Short.MAX_VALUE) {
      if (!runOne(turn)) {
        sleep(bit);
      }
    }
  }

  private boolean runOne(int turn) {
    for (Priority priority : priorities) {
      // Otherwise these jobs would keep those that go before them off the cores.
      boolean yields = priority == Priority.LOW && hasJob(priority);
      if ((yields && runOne(Priority.NORMAL, turn)) || runOne(priority, turn)) {
        return true;
      }
    }
    return false;
  }

  /** Within a priority, the agents take turns to be asked first. */
  private boolean runOne(Priority priority, int turn) {
    HostJobPool[] all = agents;
    for (int i = 0; i < all.length; i++) {
      if (all[(turn + i) % all.length].runOne(priority)) {
        return true;
      }
    }
    return false;
  }

  /**
   * An agent queues a job and then reads the bits. This sets its bit and then reads the queues. So
   * either the agent wakes a thread, or this one sees the job.
   */
  private void sleep(long bit) {
    idle.accumulateAndGet(bit, (bits, own) -> bits | own);
    if (hasJob()) {
      idle.accumulateAndGet(bit, (bits, own) -> bits & ~own);
    }
    while ((idle.get() & bit) != 0) {
      LockSupport.park(this);
    }
  }

  private boolean hasJob() {
    for (Priority priority : priorities) {
      if (hasJob(priority)) {
        return true;
      }
    }
    return false;
  }

  private boolean hasJob(Priority priority) {
    for (HostJobPool agent : agents) {
      if (agent.hasJob(priority.ordinal())) {
        return true;
      }
    }
    return false;
  }
}
