package dev.twinlane.node;

import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Keeps what strategies hold in their fields from taking the heap that all of them run in. Only a
 * collection tells garbage from the rest, and it stops every strategy. So a refusal stands for the
 * other steps of its command, and for a worker's own retries. All else is measured anew.
 */
final class HeapRoom {
  static final HeapRoom OF_THIS_JVM = ofJvm(Runtime.getRuntime());

  private static final long LONGEST_REFUSAL_NS = 60_000_000_000L;

  /** The steps of one command follow each other more closely than this. */
  private static final long NEXT_COMMAND_NS = 500_000_000L;

  private final long maxBytes;
  private final LongSupplier usedBytes;
  private final Runnable collect;
  private final LongSupplier clockNs;
  private final ReadWriteLock trials = new ReentrantReadWriteLock();

  /** The limit that the last measure passed, or -1. */
  private int refusedPercent = -1;

  private long liveBytes;
  private long measuredNs;
  private long refusedNs;

  HeapRoom(long maxBytes, LongSupplier usedBytes, Runnable collect, LongSupplier clockNs) {
    this.maxBytes = maxBytes;
    this.usedBytes = usedBytes;
    this.collect = collect;
    this.clockNs = clockNs;
  }

  private static HeapRoom ofJvm(Runtime jvm) {
    return new HeapRoom(
        jvm.maxMemory(), () -> jvm.totalMemory() - jvm.freeMemory(), System::gc, System::nanoTime);
  }

  /**
   * Runs a trial, which loads a strategy's code and only then can measure it. In a heap that is
   * half full it runs alone, since one trial on each lane could together leave no room to trade.
   */
  <T> T runTrial(Supplier<T> trial) {
    Lock turn = usedBytes.getAsLong() > maxBytes / 2 ? trials.writeLock() : trials.readLock();
    turn.lock();
    try {
      return trial.get();
    } finally {
      turn.unlock();
    }
  }

  /** See {@link WorkerHooks#requireHeapBelow}. */
  synchronized void require(int percent, boolean retried) {
    long mostBytes = maxBytes / 100 * percent;
    if (usedBytes.getAsLong() <= mostBytes) {
      return;
    }
    long nowNs = clockNs.getAsLong();
    boolean stands =
        percent == refusedPercent
            && nowNs - measuredNs <= LONGEST_REFUSAL_NS
            && (retried || nowNs - refusedNs <= NEXT_COMMAND_NS);
    if (!stands) {
      collect.run();
      liveBytes = usedBytes.getAsLong();
      measuredNs = nowNs;
      refusedPercent = liveBytes > mostBytes ? percent : -1;
    }
    if (liveBytes > mostBytes) {
      refusedNs = clockNs.getAsLong();
      throw new OutOfMemoryError(
          "strategies' code and fields take %d of the worker's %d MB of heap"
              .formatted(liveBytes >> 20, maxBytes >> 20));
    }
  }
}
