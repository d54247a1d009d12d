package dev.twinlane.desk.client;

import dev.twinlane.admin.client.HaltOutcome;
import dev.twinlane.desk.HaltRoutes;
import dev.twinlane.host.Failures;
import dev.twinlane.io.BadInputException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends one halt to both desks at once, and straight to the nodes if neither has soon made it
 * complete. So it waits for no desk that is dead, and reaches both sides of a split if this machine
 * does.
 */
public final class HaltCall {
  private static final Duration HEAD_START = Duration.ofMillis(250);

  private record Result(@Nullable HaltOutcome outcome, @Nullable Exception failure) {}

  private final BlockingQueue<Result> results = new LinkedBlockingQueue<>();
  private final String target;
  private final HaltRoutes.Halt halt;
  private final Duration patience;
  private final List<Exception> failures = new ArrayList<>();
  private @Nullable HaltOutcome sum;
  private int awaited;

  public HaltCall(HaltRoutes.Halt halt, Duration patience) {
    this("/api/halt", halt, patience);
  }

  /** {@code target} is the halt's route, with any query. */
  public HaltCall(String target, HaltRoutes.Halt halt, Duration patience) {
    this.target = target;
    this.halt = halt;
    this.patience = patience;
  }

  public HaltOutcome send(ApiClients api) throws IOException {
    api.desks().forEach(this::start);
    collect(HEAD_START);
    if (!complete()) {
      api.local().ifPresent(this::start);
      collect(patience.multipliedBy(2));
    }
    if (sum != null) {
      return sum;
    }
    Optional<Exception> refusal =
        failures.stream().filter(BadInputException.class::isInstance).reduce((first, last) -> last);
    if (refusal.isPresent() && awaited == 0 && failures.stream().allMatch(HaltCall::didNothing)) {
      throw new BadInputException(Failures.reason(refusal.get()));
    } else if (awaited > 0) {
      failures.add(new IOException("a copy of the halt is unanswered, and may yet take effect"));
    }
    throw new IOException(
        "NOT HALTED, as far as is known: "
            + failures.stream().map(Failures::reason).distinct().collect(Collectors.joining("; ")));
  }

  private static boolean didNothing(Exception failure) {
    return failure instanceof BadInputException || failure instanceof ApiClient.NotSent;
  }

  /** A node that any way reached has the halt. */
  static HaltOutcome add(HaltOutcome first, HaltOutcome second) {
    Set<String> reached = new TreeSet<>(first.reached());
    reached.addAll(second.reached());
    Map<String, String> unreachable = new TreeMap<>(first.unreachable());
    unreachable.putAll(second.unreachable());
    unreachable.keySet().removeAll(reached);
    return new HaltOutcome(
        List.copyOf(reached),
        unreachable,
        first.logged() || second.logged(),
        first.cancelAsked() || second.cancelAsked(),
        first.nameUnchecked() && second.nameUnchecked(),
        first.liftedSince() || second.liftedSince(),
        first.gatewayUnconfirmed() && second.gatewayUnconfirmed(),
        (second.gatewayUnconfirmed() ? first : second).stillResting(),
        Stream.concat(first.ids().stream(), second.ids().stream()).distinct().toList());
  }

  private boolean complete() {
    return sum != null && sum.complete();
  }

  private void start(ApiClient client) {
    awaited++;
    ApiClients.spawn(
        () -> {
          try {
            results.add(
                new Result(
                    client.read(client.ask(target, halt, patience), HaltOutcome.class), null));
          } catch (IOException | RuntimeException e) {
            results.add(new Result(null, e));
          }
        });
  }

  private void collect(Duration wait) throws IOException {
    long endNs = System.nanoTime() + wait.toNanos();
    while (awaited > 0 && !complete()) {
      Result result = ApiClients.next(results, endNs);
      if (result == null) {
        return;
      }
      awaited--;
      if (result.outcome != null) {
        sum = sum == null ? result.outcome : add(sum, result.outcome);
      } else {
        failures.add(Objects.requireNonNull(result.failure));
      }
    }
  }
}
