package dev.twinlane.admin.client;

import dev.twinlane.admin.health.Health;
import dev.twinlane.admin.health.StrategyState;
import dev.twinlane.wire.LaneChange;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * How long a lookup by name waits for a change of lanes that is past calling off. Its command or a
 * desk finishes that. Halts, pauses and flattens do not wait.
 */
public enum MoveWait {
  /** Until the strategy has its name again, in the new lane. */
  UNTIL_ARRIVED,
  /** Until the move has logged its last change, so that a further change cannot collide with it. */
  UNTIL_ENDED;

  private static final long PAUSE_NS = 100_000_000L;

  /** Returns the records that moves have yet to clear from their old lanes. */
  public static List<Health.StrategyHealth> leaving(List<Health.StrategyHealth> all) {
    return all.stream()
        .filter(one -> one.state() != StrategyState.RETIRED)
        .filter(one -> !one.name().equals(LaneChange.nameIn(one.name())))
        .toList();
  }

  /**
   * Returns the first survey, from {@code first} on, in which no strategy of some names is to be
   * waited for, or the last when the time is up.
   */
  public Survey await(Operator operator, Survey first, Predicate<String> names, Duration timeout)
      throws IOException {
    long endNs = System.nanoTime() + timeout.toNanos();
    Survey survey = first;
    while (waits(Health.of(operator.config().topology(), survey).strategies(), names)
        && System.nanoTime() - endNs < 0
        && !Thread.currentThread().isInterrupted()) {
      LockSupport.parkNanos(PAUSE_NS);
      survey = operator.surveyWhenLed(timeout);
    }
    return survey;
  }

  private boolean waits(List<Health.StrategyHealth> all, Predicate<String> names) {
    Set<String> listed = all.stream().map(Health.StrategyHealth::name).collect(Collectors.toSet());
    return leaving(all).stream()
        .map(one -> LaneChange.nameIn(one.name()))
        .anyMatch(name -> names.test(name) && (this == UNTIL_ENDED || !listed.contains(name)));
  }
}
