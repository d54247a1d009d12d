package dev.twinlane.desk;

import java.time.Duration;
import java.util.Set;

/**
 * When the next look at the cluster is due. A stop is looked at again soon, so that its alert tells
 * it from a failover within 2 s.
 */
final class LookPace {
  static final long PERIOD_NS = 500_000_000L;
  static final Duration SECOND_LOOK = Duration.ofMillis(250);

  private Set<String> known = Set.of();
  private long dueNs;
  private boolean secondLookOwed;

  /** Takes a look, which may be one that a reader asked for, and returns when the next is due. */
  long after(long askedNs, Set<String> stops) {
    if (!known.containsAll(stops)) {
      secondLookOwed = true;
      dueNs = askedNs + SECOND_LOOK.toNanos();
    } else if (!secondLookOwed || askedNs - dueNs >= 0) {
      // A look before it was due is too early to end an alert's hold, so it settles nothing.
      secondLookOwed = false;
      dueNs = askedNs + PERIOD_NS;
    }
    known = stops;
    return dueNs;
  }
}
