package dev.twinlane.admin.backup;

import dev.twinlane.api.Denial;
import dev.twinlane.wire.AuditEntry;
import dev.twinlane.wire.Entry;
import java.util.HashMap;
import java.util.Map;

/** What an audit trail says of strategies that stopped by themselves, as runaways or by a fault. */
final class LoggedStops {
  /** Replicas that began to count at the same denial count alike. */
  private record Tally(int strategy, long before) {}

  private final Map<Integer, AuditEntry.Stopped> latest = new HashMap<>();
  private final Map<Integer, Long> resumedAt = new HashMap<>();
  private final Map<Tally, Long> runawayDenials = new HashMap<>();

  /** Before cluster version 4, only its denials show a runaway. */
  private final Map<Integer, Long> deniedAt = new HashMap<>();

  void add(long position, Entry entry) {
    if (entry instanceof AuditEntry.Stopped word) {
      latest.merge(
          word.strategy(), word, (one, next) -> next.position() > one.position() ? next : one);
    } else if (entry instanceof Entry.Change change
        && change.action() == Entry.Change.Action.RESUME) {
      resumedAt.put(change.strategy(), position);
    } else if (entry instanceof AuditEntry.Denied denied) {
      Tally tally = new Tally(denied.strategy(), denied.before());
      long count = denied.counts().getOrDefault(Denial.RUNAWAY.name(), 0L);
      if (count > runawayDenials.getOrDefault(tally, 0L)) {
        runawayDenials.put(tally, count);
        deniedAt.put(denied.strategy(), position);
      }
    }
  }

  boolean standsAfter(int strategy, long position) {
    long since = Math.max(position, resumedAt.getOrDefault(strategy, 0L));
    AuditEntry.Stopped word = latest.get(strategy);
    return word == null
        ? deniedAt.getOrDefault(strategy, 0L) > since
        : (word.on() && word.position() > since);
  }
}
