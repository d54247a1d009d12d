package dev.twinlane.admin.client;

import dev.twinlane.admin.health.Health;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.StatusMessage;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Asks a strategy's replicas what they made of a logged entry, wherever they are by then. */
public record ReplicaClient(Operator operator, Whereabouts strategy, Duration timeout) {
  private static final Duration ATTEMPT = Duration.ofSeconds(1);

  /** The twin may be down for long, and meanwhile the asker should hear what its fellow said. */
  private static final Duration TWINS_PATIENCE = Duration.ofSeconds(3);

  /** Says where a strategy runs now. */
  public interface Whereabouts {
    Health.StrategyHealth find() throws IOException;
  }

  /**
   * Returns a replica's answer. A "no" invites the asker to send the request anew, yet twins that
   * differ are rebuilt, and may then carry out the first one too. So a "no" is returned only if the
   * twin says the same, or its site is declared gone.
   *
   * @param no puts an answer into words, if it is a "no" that the strategy's code can bear on
   */
  public <T extends AdminMessage> T ask(
      AdminMessage question, Class<T> expected, Function<T, Optional<String>> no)
      throws IOException {
    Map.Entry<Site, T> first = ask(List.of(Site.values()), question, expected, timeout);
    Optional<String> said = no.apply(first.getValue());
    Site other = first.getKey().other();
    try {
      if (said.isPresent()
          && !isGone(other)
          && !said.equals(
              no.apply(ask(List.of(other), question, expected, TWINS_PATIENCE).getValue()))) {
        throw new IOException("they differ");
      }
    } catch (IOException unconfirmed) {
      throw new IOException(
          "the replica in %s says \"%s\", but its twin does not confirm that: %s"
              .formatted(first.getKey().label(), said.orElseThrow(), unconfirmed.getMessage()),
          unconfirmed);
    }
    return first.getValue();
  }

  private <T extends AdminMessage> Map.Entry<Site, T> ask(
      List<Site> sites, AdminMessage question, Class<T> expected, Duration patience)
      throws IOException {
    long startNs = System.nanoTime();
    while (true) {
      Health.StrategyHealth now = strategy.find();
      // The emitter comes first, since a standby may lag.
      List<String> workers =
          sites.stream()
              .sorted(Comparator.comparing(site -> !site.label().equals(now.emitter())))
              .flatMap(site -> workers(now, site))
              .toList();
      try {
        Map.Entry<String, T> reply =
            operator.repeated(question, expected, ATTEMPT).inTurn(workers, Duration.ZERO);
        boolean north = workers(now, Site.NORTH).anyMatch(reply.getKey()::equals);
        return Map.entry(north ? Site.NORTH : Site.SOUTH, reply.getValue());
      } catch (IOException notYet) {
        if (System.nanoTime() - startNs >= patience.toNanos()
            || Thread.currentThread().isInterrupted()) {
          throw notYet;
        }
      }
    }
  }

  private boolean isGone(Site site) throws IOException {
    return operator
        .askProvenLeader(
            strategy.find().lane(),
            Operator.LANE_ALONE,
            StatusMessage.LaneStatus.class,
            TWINS_PATIENCE)
        .goneSite()
        .equals(site.label());
  }

  private static Stream<String> workers(Health.StrategyHealth strategy, Site site) {
    return IntStream.of(strategy.worker(), strategy.movingTo())
        .filter(worker -> worker != 0)
        .mapToObj(worker -> Names.endpoint(Names.worker(site, worker), strategy.lane()));
  }
}
