package dev.twinlane.fakes;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Tells a test that hangs from one that gets no core. It counts the time for which the test
 * computes or is blocked, and not the time for which it waits to be scheduled.
 */
public final class HangGuard {
  private static final Duration LOOK_EVERY = Duration.ofMillis(20);

  /** The body of a test. */
  public interface Trial {
    void run() throws Throwable;
  }

  private HangGuard() {}

  /** Runs a trial on a thread of its own, and fails once that has taken more than {@code cap}. */
  public static void run(Duration cap, Trial trial) throws Throwable {
    AtomicReference<Throwable> failure = new AtomicReference<>();
    Thread thread =
        new Thread(
            () -> {
              try {
                trial.run();
              } catch (Throwable e) {
                failure.set(e);
              }
            });
    thread.setDaemon(true);
    thread.start();
    Duration blocked = Duration.ZERO;
    while (thread.isAlive()) {
      long cpuNs = ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.getId());
      if (blocked.plusNanos(cpuNs).compareTo(cap) > 0) {
        AssertionError hang = new AssertionError("it has not ended after " + cap);
        hang.setStackTrace(thread.getStackTrace());
        thread.interrupt();
        throw hang;
      }
      blocked = thread.getState() == Thread.State.RUNNABLE ? blocked : blocked.plus(LOOK_EVERY);
      thread.join(LOOK_EVERY.toMillis());
    }
    Throwable thrown = failure.get();
    if (thrown != null) {
      throw thrown;
    }
  }
}
