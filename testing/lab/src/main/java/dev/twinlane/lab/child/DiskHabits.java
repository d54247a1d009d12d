package dev.twinlane.lab.child;

import java.io.IOException;

/** How an {@link AilingDisk} departs from the real one. */
interface DiskHabits {
  /** May wait, or fail the write. */
  default void beforeWrite() throws IOException {}

  /** May wait. Returns whether the sync is then done. */
  boolean admitsSync();

  /** Hears how long a file's last write and its sync took together. */
  default void afterSync(long tookNs) {}

  /** Returns whether even files that ask for direct I/O go through the page cache. */
  default boolean cachesAll() {
    return false;
  }
}
