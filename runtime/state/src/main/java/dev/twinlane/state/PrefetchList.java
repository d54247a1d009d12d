package dev.twinlane.state;

import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/**
 * Words that are about to be used. Reading them in a loop that does nothing else lets the processor
 * wait for many at once. No memory may be freed between {@link #add} and {@link #fetch}.
 */
public class PrefetchList {
  private final long[] addresses;
  private int count;

  /** Keeps the compiler from dropping the reads. */
  @SuppressWarnings("UnusedVariable")
  private long sum;

  protected PrefetchList(int capacity) {
    addresses = new long[capacity];
  }

  /** Notes a word, unless this is full or the memory is small enough to stay in the cache. */
  final void add(long @Nullable [] array, long address) {
    if (Block.isOffHeap(array) && count < addresses.length) {
      addresses[count++] = address;
    }
  }

  protected final int count() {
    return count;
  }

  /** Takes what a caller has read only to bring it into the cache. */
  public final void keep(long read) {
    sum += read;
  }

  /** Reads the words, and forgets them. */
  public final void fetch() {
    long total = 0;
    for (int i = 0; i < count; i++) {
      total += UnsafeApi.getLong(addresses[i]);
    }
    keep(total);
    count = 0;
  }
}
