package dev.twinlane.desk.http;

import dev.twinlane.io.BadInputException;
import java.io.IOException;
import java.time.Duration;
import java.util.UUID;

/**
 * A time by which an action must start, on the clock of the desk that gave it out. Its sender has
 * given up by then, and others may have acted since.
 */
public final class Deadline {
  /** The query key by which an action names one. */
  public static final String KEY = "startBy";

  /** No other process can read this one's clock. */
  private static final String CLOCK = UUID.randomUUID() + "_";

  private Deadline() {}

  public static String after(Duration time) {
    return CLOCK + (System.nanoTime() + time.toNanos());
  }

  /** Returns whether it is this desk's, and has passed. */
  public static boolean isMissed(String deadline) {
    try {
      return deadline.startsWith(CLOCK)
          && System.nanoTime() - Long.parseLong(deadline.substring(CLOCK.length())) > 0;
    } catch (NumberFormatException malformed) {
      return false;
    }
  }

  public static void require(String deadline) throws IOException {
    if (isMissed(deadline)) {
      throw new IOException("not done, since it was held up for longer than its timeout");
    }
  }

  /** Throws unless some desk can have given it out. */
  static void requireForm(String deadline) {
    if (!deadline.matches("[-0-9a-f]{36}_-?\\d{1,19}")) {
      throw new BadInputException(KEY + " must be as /api/now gave it");
    }
  }
}
