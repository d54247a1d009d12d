package dev.twinlane.node;

import dev.twinlane.io.About;
import dev.twinlane.io.Environment;

/** What a node meets again when it replays the log must not pass for a new alarm. */
public final class ReplayedAlarms {
  private ReplayedAlarms() {}

  public static void tell(Environment environment, boolean replayed, About about, String message) {
    if (replayed) {
      environment.note("from the log, and not new: " + message);
    } else {
      environment.alarm(about, message);
    }
  }
}
