package dev.twinlane.host;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** One thread's waiting on a core of its own, and the CPU time that goes into it. */
public final class Spinner {
  private static final int PAUSES = 64;
  private static final long WORKING = -1;
  private static final Map<Thread, AtomicLong> BY_THREAD =
      Collections.synchronizedMap(new WeakHashMap<>());

  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final AtomicLong spunNs = new AtomicLong();
  private long startCpuNs = WORKING;
  private long lookedNs;
  private boolean sharesCore;

  /** Makes the calling thread's. */
  public Spinner() {
    BY_THREAD.put(Thread.currentThread(), spunNs);
  }

  /** Returns how much of a thread's CPU time it has spent spinning. */
  public static long spunNs(Thread thread) {
    AtomicLong spun = BY_THREAD.get(thread);
    return spun == null ? 0 : spun.get();
  }

  /** Has it give way to a thread that shares its core. */
  void share() {
    sharesCore = true;
  }

  /**
   * Idles for a microsecond or two, and leaves the core's other hardware thread its units. Call it
   * after each look that found no work.
   */
  @SuppressWarnings("ThreadPriorityCheck")
  public void idle() {
    if (startCpuNs == WORKING) {
      // CPU time, since another thread may have the core for some of the wait.
      startCpuNs = threads.getCurrentThreadCpuTime();
    }
    for (int i = 0; i < PAUSES; i++) {
      Thread.onSpinWait();
    }
    if (sharesCore) {
      Thread.yield();
    }
    lookedNs = System.nanoTime();
  }

  /** Ends a wait. The look that ended it counts as work. */
  public void stop() {
    if (startCpuNs != WORKING) {
      long workedNs = System.nanoTime() - lookedNs;
      long waitedNs = threads.getCurrentThreadCpuTime() - startCpuNs - workedNs;
      spunNs.setRelease(spunNs.getPlain() + Math.max(0, waitedNs));
      startCpuNs = WORKING;
    }
  }
}
