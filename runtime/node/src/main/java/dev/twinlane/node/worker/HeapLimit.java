package dev.twinlane.node.worker;

import dev.twinlane.node.WorkerHooks;
import java.lang.ref.Reference;

/**
 * How full the heap may be with one more replica, or instance of its code. Each leaves room for the
 * next, so what was admitted can be changed and loaded again. A change that is logged has no limit,
 * since its replica would stand still.
 */
enum HeapLimit {
  NEW_STRATEGY(70),
  /** A trial of new code, parameters or data, beside the instance that runs; or a move. */
  NEW_CODE(80),
  /** The rest is for the garbage of callbacks. */
  LOAD(90);

  private final int percent;

  HeapLimit(int percent) {
    this.percent = percent;
  }

  /** Throws {@link OutOfMemoryError} if the heap is fuller while it holds {@code added}. */
  void require(WorkerHooks hooks, Object added) {
    try {
      hooks.requireHeapBelow(percent, this == LOAD);
    } finally {
      Reference.reachabilityFence(added);
    }
  }

  /** Throws {@link OutOfMemoryError} if the heap would be fuller with so much more. */
  void requireRoom(WorkerHooks hooks, long bytes) {
    double more = 100.0 * (double) bytes / (double) Runtime.getRuntime().maxMemory();
    if (more >= percent) {
      // Measuring the heap would stop every strategy for a collection, and change nothing.
      throw new OutOfMemoryError(
          "the worker has " + (Runtime.getRuntime().maxMemory() >> 20) + " MB of heap");
    }
    hooks.requireHeapBelow((int) (percent - more), false);
  }
}
