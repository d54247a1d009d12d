package dev.twinlane.trail;

import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Sequences;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A lane's trading days and operators' halts. Entries may come in any order, and repeat. */
public final class DayIndex {
  /** A halt, and where and when it was logged. */
  public record Halt(long position, long timeNs, Entry.Halt order) {}

  private final NavigableMap<Long, Integer> daysByOpenNs = new TreeMap<>();
  private final NavigableMap<Long, Halt> halts = new TreeMap<>();
  private final NavigableMap<Long, Entry.Lift> lifts = new TreeMap<>();
  private final NavigableMap<Long, Entry.EndHalts> endings = new TreeMap<>();

  static boolean takes(Entry entry) {
    return entry instanceof Entry.Session
        || entry instanceof Entry.Halt
        || entry instanceof Entry.Lift
        || entry instanceof Entry.EndHalts;
  }

  public void add(long position, long timeNs, Entry entry) {
    if (entry instanceof Entry.Session session && session.open()) {
      daysByOpenNs.put(session.timeNs(), Sequences.day(session.feedSequence()));
    } else if (entry instanceof Entry.Halt order) {
      halts.put(position, new Halt(position, timeNs, order));
    } else if (entry instanceof Entry.Lift lift) {
      lifts.put(position, lift);
    } else if (entry instanceof Entry.EndHalts end) {
      endings.put(position, end);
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

  /** Returns the last halt of a strategy that stood at any point between two positions. */
  public @Nullable Halt haltBetween(String strategy, long first, long last) {
    Set<List<String>> given = new HashSet<>();
    for (Halt halt : halts.headMap(last, true).descendingMap().values()) {
      // A halt takes the place of an earlier one in the same words, so both end together.
      if (halt.order.covers(strategy)
          && given.add(List.of(halt.order.strategy(), halt.order.describe()))
          && !hasEnded(halt, strategy, first)) {
        return halt;
      }
    }
    return null;
  }

  private boolean hasEnded(Halt halt, String strategy, long by) {
    return halt.position < by
        && (lifts.headMap(by, true).values().stream()
                .anyMatch(lift -> lift.frees(strategy, halt.position))
            || endings.subMap(halt.position, false, by, true).values().stream()
                .anyMatch(end -> end.covers(strategy) && end.ids().contains(halt.order.id())));
  }
}
