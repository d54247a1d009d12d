package dev.twinlane.node.lane.limits;

import dev.twinlane.node.lane.limits.LimitMessage.Tally;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Each lane's latest tallies. A follower keeps them too, so that it can judge as soon as it leads.
 */
final class Tallies {
  private static final long KEPT = 2 * LossSums.OLDEST_NS / LiveProfits.CUT_EVERY_NS;

  private final Map<Integer, List<Tally>> byLane = new TreeMap<>();
  private boolean hasNews;

  /** One with no figures only names the strategies of a lane whose leader was never heard. */
  void add(Tally tally) {
    List<Tally> before = byLane.getOrDefault(tally.lane(), List.of());
    if (before.isEmpty()
        || tally.timeNs() > before.get(0).timeNs()
        || (!before.get(0).hasFigures() && tally.names().size() > before.get(0).names().size())) {
      byLane.put(
          tally.lane(), Stream.concat(Stream.of(tally), before.stream()).limit(KEPT).toList());
      hasNews = true;
    }
  }

  void clear() {
    byLane.clear();
  }

  /** Has them judged again, as under a new policy. */
  void touch() {
    hasNews = true;
  }

  boolean hasNews() {
    return hasNews;
  }

  /** Returns them by lane, the newest first, for any thread. */
  Map<Integer, List<Tally>> take() {
    hasNews = false;
    return new TreeMap<>(byLane);
  }
}
