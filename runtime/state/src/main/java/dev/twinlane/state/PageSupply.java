package dev.twinlane.state;

import org.agrona.UnsafeApi;

/**
 * Has the kernel supply and take back a {@link Block}'s pages, in native calls.
 *
 * <p>A pause of the JVM begins only when every thread that is running Java has stopped, and those
 * that stop first wait. One that is inside a page fault cannot stop, and in a virtual machine the
 * first touch of a huge page takes up to 10 ms. Nobody waits for a thread in a native call.
 */
public class PageSupply {
  private static PageSupply installed = new PageSupply();

  /** Makes every block use {@code supply}. Call it before any other thread starts. */
  public static void install(PageSupply supply) {
    installed = supply;
  }

  static PageSupply installed() {
    return installed;
  }

  /** Makes a range resident, and changes no byte of it. It may do nothing. */
  protected void populate(long address, long bytes) {}

  /** Gives up the pages within a range that is about to be freed. It may do nothing. */
  protected void discard(long address, long bytes) {}

  /** Returns room for words that are read at random, or throws {@link OutOfMemoryError}. */
  protected long allocateState(long bytes) {
    return UnsafeApi.allocateMemory(bytes);
  }

  protected void freeState(long address, long bytes) {
    UnsafeApi.freeMemory(address);
  }
}
