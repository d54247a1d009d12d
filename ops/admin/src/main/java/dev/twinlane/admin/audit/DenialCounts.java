package dev.twinlane.admin.audit;

import dev.twinlane.wire.AuditEntry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Makes one account of a lane's denials from the running tallies of all its replicas, which
 * overlap. It {@link #scout}s all entries first, so that it can keep to one tally for as long as
 * that goes.
 */
final class DenialCounts {
  static final String LABEL = "denials";
  static final List<String> COLUMNS =
      List.of("strategy", "lane", "position", "time", "cause", "count");

  /** The cause of those that lie between two tallies. */
  static final String UNKNOWN = "UNKNOWN";

  /** Replicas that began to count at the same denial count alike. */
  private record Tally(int strategy, long before) {}

  private final Map<Tally, Long> ends = new HashMap<>();
  private final Map<Tally, Map<String, Long>> latest = new HashMap<>();
  private final Map<Integer, Tally> followed = new HashMap<>();
  private final Map<Integer, Long> accounted = new HashMap<>();

  void scout(AuditEntry.Denied entry) {
    ends.merge(
        new Tally(entry.strategy(), entry.before()),
        entry.before() + sum(entry.counts()),
        Math::max);
  }

  /** Returns, by cause, the denials that no earlier entry has accounted for. */
  Map<String, Long> news(AuditEntry.Denied entry) {
    Tally tally = new Tally(entry.strategy(), entry.before());
    Map<String, Long> added = new TreeMap<>(entry.counts());
    latest
        .getOrDefault(tally, Map.of())
        .forEach((cause, count) -> added.merge(cause, -count, Long::sum));
    added.values().removeIf(count -> count <= 0);
    if (added.isEmpty()) {
      return added;
    }
    latest.put(tally, entry.counts());

    long total = entry.before() + sum(entry.counts());
    long fresh = total - accounted.getOrDefault(entry.strategy(), 0L);
    Tally present = followed.getOrDefault(entry.strategy(), tally);
    if (fresh <= 0 || (!present.equals(tally) && ends.getOrDefault(present, 0L) >= total)) {
      return Map.of();
    }
    followed.put(entry.strategy(), tally);
    accounted.put(entry.strategy(), total);
    if (fresh < sum(added)) {
      return Map.of(added.size() == 1 ? added.keySet().iterator().next() : UNKNOWN, fresh);
    } else if (fresh > sum(added)) {
      added.put(UNKNOWN, fresh - sum(added));
    }
    return added;
  }

  private static long sum(Map<String, Long> counts) {
    return counts.values().stream().mapToLong(Long::longValue).sum();
  }
}
