package dev.twinlane.server;

import com.sun.jna.Native;
import com.sun.jna.Platform;
import dev.twinlane.state.PageSupply;

/** Supplies pages by system calls. On a kernel before 5.14, they come only when touched. */
final class KernelPages extends PageSupply {
  private static final int READ_AND_WRITE = 3;
  private static final int PRIVATE_AND_ANONYMOUS = 0x22;
  private static final long MAP_FAILED = -1;
  private static final int DONT_NEED = 4;
  private static final int HUGE_PAGES = 14;
  private static final int POPULATE_WRITE = 23;

  /** A call holds the process's memory map, so each does little. It is a multiple of any page. */
  private static final long STEP_BYTES = 2 << 20;

  /** Smaller states share a mapping of this size. */
  private static final long SHARED_BYTES = 128 << 20;

  static {
    Native.register(Platform.C_LIBRARY_NAME);
  }

  private final long pageBytes = getpagesize();

  // The part of the latest mapping that is still to be handed out.
  private long unusedStart;
  private long unusedEnd;

  /** Has this process use it, if the kernel is the one whose constants it knows. */
  static void installOnLinux() {
    if (Platform.isLinux()) {
      install(new KernelPages());
    }
  }

  /**
   * States lie side by side, so even small ones get huge pages. Each access would otherwise wait
   * for page tables as well as for its word. No part is handed out twice.
   */
  @Override
  protected synchronized long allocateState(long bytes) {
    long needed = inWholePages(bytes);
    if (needed > unusedEnd - unusedStart) {
      long length = Math.max(needed, SHARED_BYTES);
      long address = mmap(0, length, READ_AND_WRITE, PRIVATE_AND_ANONYMOUS, -1, 0);
      if (address == MAP_FAILED) {
        throw new OutOfMemoryError("Unable to allocate " + bytes + " bytes");
      }
      madvise(address, length, HUGE_PAGES);
      freeState(unusedStart, unusedEnd - unusedStart);
      unusedStart = address;
      unusedEnd = address + length;
    }
    unusedStart += needed;
    return unusedStart - needed;
  }

  @Override
  protected void freeState(long address, long bytes) {
    if (bytes > 0) {
      munmap(address, inWholePages(bytes));
    }
  }

  private long inWholePages(long bytes) {
    return (bytes + pageBytes - 1) & -pageBytes;
  }

  @Override
  protected void populate(long address, long bytes) {
    advise(address & -pageBytes, address + bytes, POPULATE_WRITE);
  }

  @Override
  protected void discard(long address, long bytes) {
    // The pages at either end may hold other allocations too.
    advise(inWholePages(address), (address + bytes) & -pageBytes, DONT_NEED);
  }

  private static void advise(long start, long end, int advice) {
    for (long at = start; at < end; at = (at + STEP_BYTES) & -STEP_BYTES) {
      madvise(at, Math.min(end, (at + STEP_BYTES) & -STEP_BYTES) - at, advice);
    }
  }

  private static native long mmap(
      long address, long bytes, int protection, int flags, int file, long offset);

  private static native int munmap(long address, long bytes);

  private static native int madvise(long address, long bytes, int advice);

  private static native int getpagesize();
}
