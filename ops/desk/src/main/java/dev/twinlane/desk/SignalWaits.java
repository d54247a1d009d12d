package dev.twinlane.desk;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Keeps the signals to one stalled strategy from holding all of a desk's threads for long. */
final class SignalWaits {
  static final int MOST_PATIENT = 16;
  static final Duration SHORT_WAIT = Duration.ofSeconds(5);

  private final Map<String, Integer> waiting = new ConcurrentHashMap<>();

  /** Returns how long a request may wait. Each call needs one of {@link #end}. */
  Duration begin(String strategy, Duration asked) {
    boolean crowded = waiting.merge(strategy, 1, Integer::sum) > MOST_PATIENT;
    return crowded && asked.compareTo(SHORT_WAIT) > 0 ? SHORT_WAIT : asked;
  }

  void end(String strategy) {
    waiting.computeIfPresent(strategy, (name, count) -> count == 1 ? null : count - 1);
  }
}
