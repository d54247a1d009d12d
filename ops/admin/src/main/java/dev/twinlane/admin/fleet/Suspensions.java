package dev.twinlane.admin.fleet;

import dev.twinlane.admin.client.Operator;
import dev.twinlane.admin.client.Survey;
import dev.twinlane.node.admin.StatusMessage.Hashes;
import dev.twinlane.node.admin.StatusMessage.StrategyStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;

/**
 * The strategies that one request finds suspended. Their replicas take a change like any other, but
 * send nothing, and their books may be wrong.
 */
final class Suspensions {
  private static final long PAUSE_NS = 100_000_000L;
  private static final Duration SURVEY = Duration.ofSeconds(2);

  private final Operator operator;
  private final long endNs;
  private final Map<Integer, StrategyStatus> suspended = new HashMap<>();

  Suspensions(Operator operator, Survey survey, Duration timeout) {
    this.operator = operator;
    endNs = System.nanoTime() + timeout.toNanos();
    note(survey);
  }

  /** Takes the word of each lane that has a view. */
  synchronized void note(Survey survey) {
    for (int lane = 0; lane < operator.config().topology().lanes(); lane++) {
      survey.lane(lane).stream()
          .flatMap(view -> view.strategies().stream())
          .forEach(one -> suspended.compute(one.strategy(), (n, old) -> isFree(one) ? null : one));
    }
  }

  private static boolean isFree(StrategyStatus status) {
    return status.suspended().isEmpty();
  }

  /**
   * Returns why a strategy is suspended, or empty. Unless its replicas differ, it is given until
   * the request's timeout to come out of that.
   */
  synchronized String reason(int strategy) {
    while (suspended.containsKey(strategy)) {
      StrategyStatus status = suspended.get(strategy);
      if (status.twins().hashes() == Hashes.DIFFER
          || System.nanoTime() - endNs > 0
          || Thread.currentThread().isInterrupted()) {
        return status.suspended();
      }
      LockSupport.parkNanos(PAUSE_NS);
      note(operator.survey(SURVEY));
    }
    return "";
  }
}
