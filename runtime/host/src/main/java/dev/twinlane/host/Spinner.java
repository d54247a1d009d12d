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
  private long lastCpuNs = WORKING;

  /** Makes the calling thread's. */
  public Spinner() {
    BY_THREAD.put(Thread.currentThread(), spunNs);
  }

  /** Returns how much of a thread's CPU time it has spent spinning. */
  public static long spunNs(Thread thread) {
    AtomicLong spun = BY_THREAD.get(thread);
    return spun == null ? 0 : spun.get();
  }

  /**
   * Idles for a microsecond or two, and leaves the core's other hardware thread its units. Call it
   * after each look that found no work.
   */
  public void idle() {
    // CPU time, since another thread may have had the core since the last look.
    long cpuNs = threads.getCurrentThreadCpuTime();
    if (lastCpuNs != WORKING) {
      spunNs.setRelease(spunNs.getPlain() + cpuNs - lastCpuNs);
    }
    lastCpuNs = cpuNs;
    for (int i = 0; i < PAUSES; i++) {
      Thread.onSpinWait();
    }
  }

  /** Ends a wait. Its last pause counts as work, with the look that found some. */
  public void stop() {
    lastCpuNs = WORKING;
  }
}
