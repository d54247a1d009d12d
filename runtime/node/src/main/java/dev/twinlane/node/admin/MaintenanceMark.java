package dev.twinlane.node.admin;

import dev.twinlane.io.Background;
import dev.twinlane.io.Disk;
import dev.twinlane.io.Environment;
import dev.twinlane.log.store.NoRoom;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Whether the witness is in maintenance. It reads no log, so an empty file keeps that. */
public final class MaintenanceMark {
  private static final String FILE = "maintenance";

  private final Disk disk;
  private final Background background;
  private boolean on;

  public MaintenanceMark(Environment environment) {
    disk = environment.disk();
    background = environment.background(FILE);
    try {
      on = disk.exists(FILE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public boolean on() {
    return on;
  }

  /** Takes effect at once. On a disk with no room for the file, it lasts only for this life. */
  public void set(boolean wanted, Runnable saved) {
    on = wanted;
    background.submit(() -> NoRoom.attempt(disk, () -> save(wanted)), noRoom -> saved.run());
  }

  private void save(boolean wanted) throws IOException {
    if (wanted) {
      disk.open(FILE).close();
    } else {
      disk.delete(FILE);
    }
    disk.sync();
  }
}
