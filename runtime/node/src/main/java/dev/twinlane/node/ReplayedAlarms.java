package dev.twinlane.node;

import dev.twinlane.io.About;
import dev.twinlane.io.Environment;

/** Raises alarms so that one which a node meets again during replay is not taken for a new one. */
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
