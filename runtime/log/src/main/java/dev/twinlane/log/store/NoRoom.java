package dev.twinlane.log.store;

import dev.twinlane.io.Disk;
import java.io.IOException;

/**
 * Tells a lack of room from a disk that fails. Another program can fill the disk for a moment, so a
 * lack of room must not stop the node. Any other error does.
 */
public final class NoRoom {
  private NoRoom() {}

  /** Runs work that can be repeated. Returns why it found no room, or an empty string. */
  public static String attempt(Disk disk, Jobs.Action action) throws IOException {
    try {
      action.run();
      return "";
    } catch (IOException e) {
      String text = String.valueOf(e.getMessage());
      if (disk.lackedRoom(e)) {
        return text;
      }
      throw e;
    }
  }
}
