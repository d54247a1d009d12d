package dev.twinlane.admin.client;

import dev.twinlane.io.BadInputException;
import dev.twinlane.node.admin.DeployMessage;
import dev.twinlane.node.admin.LaneChangeMessage.GetPassage;
import dev.twinlane.node.admin.LaneChangeMessage.Passage;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;

/** Follows a strategy back through the lanes that it has been in. */
record Passages(Operator operator, Duration timeout) {
  Passage of(int lane, int strategy) throws IOException {
    return operator.askProvenLeader(lane, new GetPassage(strategy), Passage.class, timeout);
  }

  Optional<Passage> before(Passage later) throws IOException {
    Optional<Integer> number = later.crossing().predecessor();
    for (int lane = 0; number.isPresent() && lane < operator.config().topology().lanes(); lane++) {
      try {
        return Optional.of(of(lane, number.get()));
      } catch (BadInputException elsewhere) {
        // Each number is in one lane.
      }
    }
    return Optional.empty();
  }

  /**
   * Returns whether nothing has changed a strategy but a move whose start was seen. A move pauses
   * it if it was paused, and takes off its luggage.
   */
  boolean hasOnlyMoved(DeployMessage.Description now, LogSeen seen) throws IOException {
    return before(of(now.deployment().lane(), now.deployment().strategy()))
        .filter(
            old -> old.crossing().leaveAt() <= seen.position(old.description().deployment().lane()))
        .filter(
            old ->
                now.changes()
                    == (old.baggage().paused() ? 1 : 0) + (LaneMove.hasLuggage(now) ? 0 : 1))
        .isPresent();
  }
}
