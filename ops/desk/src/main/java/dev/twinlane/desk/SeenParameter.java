package dev.twinlane.desk;

import dev.twinlane.admin.client.LogSeen;
import dev.twinlane.io.BadInputException;
import java.io.IOException;
import java.util.List;

/**
 * Reads an action's {@code seen}. A link or a paused desk can hold a request for any time, so only
 * its sender can say how far they had seen the log.
 */
final class SeenParameter {
  private SeenParameter() {}

  /** For an action that ends a restraint or changes a setting. */
  static LogSeen required(Desk desk, List<Long> seen) throws IOException {
    if (seen.isEmpty()) {
      throw new BadInputException(
          "seen is missing, and this action must not undo what came after you looked;"
              + " send the seen that GET /api/now?seen=true gives");
    }
    return LogSeen.of(desk.operator(), seen);
  }

  /** For any other action, which may act on what stands when it starts. */
  static LogSeen orNow(Desk desk, List<Long> seen) throws IOException {
    return seen.isEmpty() ? LogSeen.now(desk.operator()) : LogSeen.of(desk.operator(), seen);
  }
}
