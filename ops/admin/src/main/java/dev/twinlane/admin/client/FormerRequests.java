package dev.twinlane.admin.client;

import dev.twinlane.engine.orders.ManualResult;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.node.admin.BooksMessage;
import dev.twinlane.node.admin.LaneChangeMessage.Passage;
import dev.twinlane.node.lane.state.ManualKeys;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.ManualEntry;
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

  /** Returns empty if the key is from this lane. Throws if no replica of its lane answers. */
  public Optional<Found> find(int lane, int strategy, long key) throws IOException {
    Passage first = earliestWith(key, passages().of(lane, strategy));
    Deployment then = first.description().deployment();
    if (then.strategy() == strategy) {
      return Optional.empty();
    }
    List<String> workers =
        Stream.of(Site.values())
            .map(site -> Names.endpoint(Names.worker(site, first.worker()), then.lane()))
            .toList();
    try {
      // The twins agreed before it left, so either will do.
      BooksMessage.Manual answer =
          operator.insist(
              workers,
              new BooksMessage.GetManual(then.strategy(), key),
              BooksMessage.Manual.class,
              StrategyClient.ATTEMPT,
              timeout);
      return Optional.of(new Found(then, answer.result()));
    } catch (BadInputException forgotten) {
      return Optional.empty();
    } catch (IOException silent) {
      throw new IOException(
          "it was given before %s changed lanes, and no replica there says what came of it: %s"
              .formatted(then.name(), silent.getMessage()),
          silent);
    }
  }

  /** Returns false only if a strategy's lane has no request with any of some keys. */
  public boolean mayHave(int lane, int strategy, List<Long> keys) throws IOException {
    List<ManualEntry.Key> latest = passages().of(lane, strategy).baggage().manualKeys();
    return latest.size() >= ManualKeys.MOST_CARRIED
        || latest.stream().anyMatch(used -> keys.contains(used.key()));
  }

  private Passage earliestWith(long key, Passage later) throws IOException {
    Optional<Passage> earlier =
        passages()
            .before(later)
            .filter(one -> one.baggage().manualKeys().stream().anyMatch(used -> used.key() == key));
    return earlier.isPresent() ? earliestWith(key, earlier.get()) : later;
  }

  private Passages passages() {
    return new Passages(operator, timeout);
  }
}
