package dev.twinlane.node;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.util.List;
import org.agrona.UnsafeApi;

/**
 * Keeps a worker's collections short while it loads strategies. Its nursery is large, so that
 * minutes of trading pass between two. But a collection copies all that was loaded since the last,
 * and a whole nursery of that would outlast a lease.
 */
public final class Nursery {
  private static final long MOST_BYTES_WHILE_LOADING = 12 << 20;
  private static final int FILLER_BYTES = 32 << 10;

  /** Only the serial collector's has this name. */
  private static final List<MemoryPoolMXBean> EDEN =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getName().equals("Eden Space"))
          .toList();

  /** The compiler would leave out garbage that is stored nowhere. */
  @SuppressWarnings("UnusedVariable")
  private static volatile Object filler = "";

  private Nursery() {}

  /** Causes a young collection, unless little was made since the last. For a background thread. */
  public static synchronized void collectEarly() {
    for (MemoryPoolMXBean eden : EDEN) {
      // Java can only ask for a full collection, so this fills the nursery.
      long roomBytes = eden.getUsage().getCommitted() - eden.getUsage().getUsed();
      for (;
          roomBytes >= 0 && newBytes(eden) > MOST_BYTES_WHILE_LOADING;
          roomBytes -= FILLER_BYTES) {
        // To zero a whole nursery would also empty the processor's caches.
        filler = UnsafeApi.allocateUninitializedArray(byte.class, FILLER_BYTES);
      }
    }
  }

  /** In a heap that is nearly full, a collection leaves some behind. */
  private static long newBytes(MemoryPoolMXBean eden) {
    return eden.getUsage().getUsed() - eden.getCollectionUsage().getUsed();
  }
}
