package dev.twinlane.trail;

import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Sequences;
import java.util.Collection;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A lane's trading days and operators' halts. Entries may come in any order, and repeat. */
public final class DayIndex {
  /** A halt or the ending of some, and where and when it was logged. */
  public record Restraint(long position, long timeNs, Entry entry) {}

  private final NavigableMap<Long, Integer> daysByOpenNs = new TreeMap<>();
  private final NavigableMap<Long, Restraint> restraints = new TreeMap<>();

  static boolean takes(Entry entry) {
    return entry instanceof Entry.Session
        || entry instanceof Entry.Halt
        || entry instanceof Entry.Lift
        || entry instanceof Entry.EndHalts;
  }

  public void add(long position, long timeNs, Entry entry) {
    if (entry instanceof Entry.Session session && session.open()) {
      daysByOpenNs.put(session.timeNs(), Sequences.day(session.feedSequence()));
    } else if (takes(entry) && !(entry instanceof Entry.Session)) {
      restraints.put(position, new Restraint(position, timeNs, entry));
    }
  }

  /** Returns the last trading day that had opened by a time, or null. */
  public @Nullable Integer dayAt(long timeNs) {
    Map.Entry<Long, Integer> open = daysByOpenNs.floorEntry(timeNs);
    return open == null ? null : open.getValue();
  }

  /** Returns when the first day after {@code day} opened, or {@code Long.MAX_VALUE}. */
  public long openAfterNs(int day) {
    return daysByOpenNs.entrySet().stream()
        .filter(open -> open.getValue() > day)
        .mapToLong(Map.Entry::getKey)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  /** Returns them in log order. */
  public Collection<Restraint> restraintsThrough(long position) {
    return restraints.headMap(position, true).values();
  }
}
