package dev.twinlane.node;

/** Keeps what strategies hold in their fields from taking the heap that all of them run in. */
final class HeapRoom {
  /** A collection stops every strategy, so a heap that was too full is believed for this long. */
  private static final long BELIEVED_NS = 60_000_000_000L;

  private static long liveBytes;
  private static long measuredNs;

  private HeapRoom() {}

  static synchronized void require(int percent, long nowNs) {
    Runtime jvm = Runtime.getRuntime();
    long mostBytes = jvm.maxMemory() / 100 * percent;
    if (jvm.totalMemory() - jvm.freeMemory() <= mostBytes) {
      return;
    }
    if (liveBytes <= mostBytes || nowNs - measuredNs > BELIEVED_NS) {
      // Only a collection tells garbage from the rest, and with the heap this full one is near
      // anyway.
      System.gc();
      liveBytes = jvm.totalMemory() - jvm.freeMemory();
      measuredNs = nowNs;
    }
    if (liveBytes > mostBytes) {
      throw new OutOfMemoryError(
          "strategies' code and fields take %d of the worker's %d MB of heap"
              .formatted(liveBytes >> 20, jvm.maxMemory() >> 20));
    }
  }
}
