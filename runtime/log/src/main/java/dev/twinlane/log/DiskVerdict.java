package dev.twinlane.log;

import dev.twinlane.io.Disk;
import dev.twinlane.log.store.LogStore;
import java.io.IOException;

/**
 * Whether the data disk has been found old or damaged since the member last recovered. The evidence
 * is soon repaired or gone, so an empty file keeps the verdict across restarts.
 */
final class DiskVerdict {
  private final LogStore store;
  private final Disk disk;
  private final String name;
  private boolean unsound;

  DiskVerdict(LogStore store) throws IOException {
    this.store = store;
    this.disk = store.disk;
    this.name = store.prefix + ".unsound";
    this.unsound = disk.exists(name);
  }

  boolean unsound() {
    return unsound;
  }

  /** Blocks, so it is for the start only. */
  void condemnNow() throws IOException {
    unsound = true;
    mark();
  }

  void condemn() {
    if (!unsound) {
      unsound = true;
      store.writer.submit(this::mark, () -> {});
    }
  }

  /** Runs on the writer's thread, as the last step of a recovery. */
  void erase() throws IOException {
    if (disk.exists(name)) {
      disk.delete(name);
      disk.sync();
    }
  }

  private void mark() throws IOException {
    disk.open(name).close();
    disk.sync();
  }
}
