package dev.twinlane.state;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the bytes of all of a process's {@link Memory memories}. Linux grants more than it has and
 * later kills the process, so the refusal must come from here.
 */
public final class MemoryBudget {
  private static final AtomicLong TAKEN = new AtomicLong();
  private static volatile long limitBytes = Long.MAX_VALUE;

  private MemoryBudget() {}

  /** There is no limit until this is called. */
  public static void limitTo(long bytes) {
    limitBytes = bytes;
  }

  /** Returns the bytes that are allocated now. */
  public static long takenBytes() {
    return TAKEN.get();
  }

  static void take(long bytes) {
    long taken = TAKEN.addAndGet(bytes);
    if (taken > limitBytes) {
      give(bytes);
      throw new OutOfMemoryError(
          "%d MB more would pass the %d MB that this machine has for state"
              .formatted(bytes >> 20, limitBytes >> 20));
    }
  }

  static void give(long bytes) {
    TAKEN.addAndGet(-bytes);
  }
}
