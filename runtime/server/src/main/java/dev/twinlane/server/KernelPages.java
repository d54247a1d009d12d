package dev.twinlane.server;

import com.sun.jna.Native;
import com.sun.jna.Platform;
import dev.twinlane.state.PageSupply;

/** Supplies pages by {@code madvise}. A kernel before 5.14 refuses, and pages come when touched. */
final class KernelPages extends PageSupply {
  private static final int DONT_NEED = 4;
  private static final int POPULATE_WRITE = 23;

  /** A call holds the process's memory map, so each does little. It is a multiple of any page. */
  private static final long STEP_BYTES = 2 << 20;

  static {
    Native.register(Platform.C_LIBRARY_NAME);
  }

  private final long pageBytes = getpagesize();

  @Override
  protected void populate(long address, long bytes) {
    advise(address & -pageBytes, address + bytes, POPULATE_WRITE);
  }

  @Override
  protected void discard(long address, long bytes) {
    // The pages at either end may hold other allocations too.
    advise((address + pageBytes - 1) & -pageBytes, (address + bytes) & -pageBytes, DONT_NEED);
  }

  private static void advise(long start, long end, int advice) {
    for (long at = start; at < end; at = (at + STEP_BYTES) & -STEP_BYTES) {
      madvise(at, Math.min(end, (at + STEP_BYTES) & -STEP_BYTES) - at, advice);
    }
  }

  private static native int madvise(long address, long bytes, int advice);

  private static native int getpagesize();
}
