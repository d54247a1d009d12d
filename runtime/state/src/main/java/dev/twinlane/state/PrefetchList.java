package dev.twinlane.state;

import org.agrona.UnsafeApi;

/**
 * Words that are about to be used. Reading them in a loop that does nothing else lets the processor
 * wait for many at once. No memory may be freed between {@link #add} and {@link #read}.
 */
public final class PrefetchList {
  private final long[] addresses;
  private int count;

  /** Keeps the compiler from dropping the reads. */
  @SuppressWarnings("UnusedVariable")
  private long sum;

  public PrefetchList(int capacity) {
    addresses = new long[capacity];
  }

  /** Notes a word, unless this is full or the memory is small enough to stay in the cache. */
  public void add(Memory memory, long word) {
    long address = memory.address(word);
    if (address != 0 && count < addresses.length) {
      addresses[count++] = address;
    }
  }

  public int count() {
    return count;
  }

  /** Reads the words, and forgets them. */
  public void read() {
    long total = 0;
    for (int i = 0; i < count; i++) {
      total += UnsafeApi.getLong(addresses[i]);
    }
    sum = total;
    count = 0;
  }
}
