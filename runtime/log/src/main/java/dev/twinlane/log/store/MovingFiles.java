package dev.twinlane.log.store;

import dev.twinlane.io.Disk;
import java.io.IOException;

/**
 * Helps to read a running node's files. The node moves and replaces them, so one may go between its
 * listing and its reading.
 */
public final class MovingFiles {
  private static final int TRIES = 10;

  /** A read, which must list the files anew if it is tried {@code again}. */
  public interface Attempt<T> {
    T run(boolean again) throws IOException;
  }

  private MovingFiles() {}

  /** Repeats a read that finds a file gone. Any other failure ends it. */
  public static <T> T retry(Attempt<T> attempt) throws IOException {
    for (int tries = 1; ; tries++) {
      try {
        return attempt.run(tries > 1);
      } catch (IOException failure) {
        if (tries == TRIES || !Disk.isMissing(failure)) {
          throw failure;
        }
      }
    }
  }
}
