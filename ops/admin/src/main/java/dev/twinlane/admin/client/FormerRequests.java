package dev.twinlane.admin.client;

import dev.twinlane.engine.orders.ManualResult;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.node.admin.BooksMessage;
import dev.twinlane.node.admin.LaneChangeMessage.GetPassage;
import dev.twinlane.node.admin.LaneChangeMessage.Passage;
import dev.twinlane.wire.Deployment;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Finds what came of a manual request from before a change of lanes. Only its key goes along, and
 * the rest stays with the replicas that the strategy has left behind.
 */
public record FormerRequests(Operator operator, Duration timeout) {
  /** A result, and the deployment under which it came about. */
  public record Found(Deployment deployment, ManualResult result) {}

  /** Returns empty if the key is from this lane, or no replica in reach knows it any more. */
  public Optional<Found> find(int lane, int strategy, long key) {
    try {
      Passage first = earliestWith(key, passage(lane, strategy));
      Deployment then = first.description().deployment();
      if (then.strategy() == strategy) {
        return Optional.empty();
      }
      List<String> workers =
          Stream.of(Site.values())
              .map(site -> Names.endpoint(Names.worker(site, first.worker()), then.lane()))
              .toList();
      // The twins agreed before it left, so either will do.
      BooksMessage.Manual answer =
          operator.insist(
              workers,
              new BooksMessage.GetManual(then.strategy(), key),
              BooksMessage.Manual.class,
              StrategyClient.ATTEMPT,
              StrategyClient.ATTEMPT);
      return Optional.of(new Found(then, answer.result()));
    } catch (IOException | BadInputException unknown) {
      return Optional.empty();
    }
  }

  private Passage earliestWith(long key, Passage later) throws IOException {
    Optional<Passage> earlier =
        before(later)
            .filter(one -> one.baggage().manualKeys().stream().anyMatch(used -> used.key() == key));
    return earlier.isPresent() ? earliestWith(key, earlier.get()) : later;
  }

  private Optional<Passage> before(Passage later) throws IOException {
    Optional<Integer> number = later.crossing().predecessor();
    for (int lane = 0; number.isPresent() && lane < operator.config().topology().lanes(); lane++) {
      try {
        return Optional.of(passage(lane, number.get()));
      } catch (BadInputException elsewhere) {
        // Each number is in one lane.
      }
    }
    return Optional.empty();
  }

  private Passage passage(int lane, int strategy) throws IOException {
    return operator.askProvenLeader(lane, new GetPassage(strategy), Passage.class, timeout);
  }
}
