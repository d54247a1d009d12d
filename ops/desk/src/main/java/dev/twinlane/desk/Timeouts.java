package dev.twinlane.desk;

import dev.twinlane.io.BadInputException;
import java.time.Duration;

/** How long an action waits for the cluster. */
public final class Timeouts {
  public static final int MAX_SECONDS = 86_400;

  private Timeouts() {}

  public static Duration of(int givenSeconds, int usualSeconds) {
    if (givenSeconds < 0 || givenSeconds > MAX_SECONDS) {
      throw new BadInputException("timeoutSeconds must be from 1 to " + MAX_SECONDS);
    }
    return Duration.ofSeconds(givenSeconds == 0 ? usualSeconds : givenSeconds);
  }
}
