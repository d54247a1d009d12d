package dev.twinlane.node;

import com.sun.management.OperatingSystemMXBean;
import dev.twinlane.api.Strategy;
import dev.twinlane.engine.Replica;
import dev.twinlane.engine.Warmup;
import dev.twinlane.engine.artifact.Artifacts;
import dev.twinlane.engine.sandbox.ReachedClasses;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Order;
import dev.twinlane.wire.Report;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;

/** How a worker's host supplies code and watches replicas. */
public interface WorkerHooks {
  /** Looking it up takes microseconds, and makes garbage. */
  ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /**
   * Turns a jar into a maker of strategies, which is always given the same class name. Called on a
   * background thread.
   */
  default Function<String, Strategy> load(byte[] jar) {
    return new ReachedClasses(jar);
  }

  /** Has the JVM compile a class before it trades. Called once for it, on a background thread. */
  default void warm(Deployment deployment, Artifacts materials) {
    Warmup.run(deployment, materials, TimeUnit.MILLISECONDS.toNanos(300), System::nanoTime);
  }

  /** Returns all the memory of the worker's machine or container. Called once, at the start. */
  default long memoryBytes() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
  }

  /**
   * Throws {@link OutOfMemoryError} if more than a share of the heap is taken for good. Called on a
   * background thread.
   *
   * @param retried whether the worker will ask again and again until there is room
   */
  default void requireHeapBelow(int percent, boolean retried) {
    Nursery.collectEarly();
    HeapRoom.OF_THIS_JVM.require(percent, retried);
  }

  /** Tries a strategy's code once the heap has room for a trial. Called on a background thread. */
  default <T> T runTrial(Supplier<T> trial) {
    return HeapRoom.OF_THIS_JVM.runTrial(trial);
  }

  /** Returns the processor time that the calling thread has used. */
  default long cpuNs() {
    return THREADS.getCurrentThreadCpuTime();
  }

  /**
   * Returns how long some entries took to replay, given what the clock measured. A host whose clock
   * stands still while code runs makes up the figure. Called on the thread that replayed them.
   */
  default long replayNs(Replica replica, int entries, long measuredNs) {
    return measuredNs;
  }

  /** Called on the agent's thread for each replica at each checkpoint, twice a second. */
  default void onCheckpoint(Replica replica) {}

  /** Called on the replaying thread for each intent that a replica saves, replays included. */
  default void onIntent(Replica replica, Order order) {}

  /** Called on the replaying thread for each outcome that a replica reads, replays included. */
  default void onOutcome(Replica replica, Order order, Report.Type outcome) {}
}
