package dev.twinlane.admin.client;

import dev.twinlane.admin.health.Health;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.node.admin.AdminMessage;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Asks a strategy's replicas what they made of a logged entry, wherever they are by then. */
public record ReplicaClient(Operator operator, Whereabouts strategy, Duration timeout) {
  private static final Duration ATTEMPT = Duration.ofSeconds(1);

  /** Says where a strategy runs now. */
  public interface Whereabouts {
    Health.StrategyHealth find() throws IOException;
  }

  public <T extends AdminMessage> T ask(AdminMessage question, Class<T> expected)
      throws IOException {
    long startNs = System.nanoTime();
    while (true) {
      List<String> workers = workers(strategy.find());
      try {
        return operator.insist(workers, question, expected, ATTEMPT, Duration.ZERO);
      } catch (IOException notYet) {
        if (System.nanoTime() - startNs >= timeout.toNanos()
            || Thread.currentThread().isInterrupted()) {
          throw notYet;
        }
      }
    }
  }

  /** The emitter comes first, since a standby may lag. */
  private static List<String> workers(Health.StrategyHealth strategy) {
    return Stream.of(Site.values())
        .sorted(Comparator.comparing(site -> !site.label().equals(strategy.emitter())))
        .flatMap(
            site ->
                IntStream.of(strategy.worker(), strategy.movingTo())
                    .filter(worker -> worker != 0)
                    .mapToObj(
                        worker -> Names.endpoint(Names.worker(site, worker), strategy.lane())))
        .toList();
  }
}
