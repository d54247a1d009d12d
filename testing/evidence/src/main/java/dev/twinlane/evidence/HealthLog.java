package dev.twinlane.evidence;

import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Names;
import dev.twinlane.output.Spelling;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** What the cluster said of itself at each of the lab's looks, from {@code health.csv}. */
public final class HealthLog {
  /** What one row says. Each look has one of the first three, whose subject is empty. */
  public enum Finding {
    READY,
    /** Every strategy trades, but not every one has a ready standby. */
    TRADING,
    NOT_TRADING,
    /** The subject is the alert's name. */
    ALERT,
    /** The subject is a node that is silent, recovering, loading or far behind the exchange. */
    BEHIND,
    /** The subject is a strategy that needs more than a core at each of its workers. */
    SLOW_CODE,
    /** The subject is a process that the lab's machine kept waiting for a core. */
    STARVED,
    /**
     * The subject is a strategy that the status shows as trading, or that no alert of a stop
     * covers. It comes only in a look that has such an alert.
     */
    UNTOLD
  }

  /** The process that carries every link. */
  public static final String SHAPER = "shaper";

  private static final String WAITED = "waited_ns";

  /** The usual time between two looks, and the most that one takes. */
  private static final long LOOK_NS = 200_000_000;

  /** How near to a span a process must have been short of cores, for any waits to count. */
  private static final long NEAR_NS = 2_000_000_000;

  /** The alerts that say that some strategy's orders do not go out. */
  public static final Set<String> STOP_ALERTS =
      Set.of(
          "StrategyNotTrading",
          "StrategyNotStarted",
          "StrategySuspended",
          "StrategyFaulted",
          "StrategyHalted",
          "LaneWithoutLeader",
          "LaneHalted");

  private static final List<String> FINDINGS =
      Stream.of(Finding.values()).map(Spelling::of).toList();

  private final NavigableMap<Long, Map<Finding, Set<String>>> looks = new TreeMap<>();

  private final Map<String, NavigableMap<Long, Long>> waitedNs = new HashMap<>();

  public HealthLog(Path directory) throws IOException {
    // Older evidence does not say how long a process waited.
    UnaryOperator<List<String>> columns =
        header ->
            Table.HEALTH.columns().stream()
                .filter(column -> !column.equals(WAITED) || header.contains(WAITED))
                .toList();
    if (Row.read(directory, Table.HEALTH.file, columns, this::add) == 0) {
      throw new BadInputException(Table.HEALTH.file + " has no rows");
    }
  }

  private void add(Row row) {
    long timeNs = row.number("time_ns");
    Finding finding = Finding.values()[FINDINGS.indexOf(row.choice("finding", FINDINGS))];
    looks
        .computeIfAbsent(timeNs, time -> new EnumMap<>(Finding.class))
        .computeIfAbsent(finding, found -> new HashSet<>())
        .add(row.text("subject"));
    if (finding == Finding.STARVED) {
      waitedNs
          .computeIfAbsent(row.text("subject"), process -> new TreeMap<>())
          .put(timeNs, row.has(WAITED) ? row.number(WAITED) : LOOK_NS);
    }
  }

  /** Returns whether the last look before a time found one of some nodes behind. */
  public boolean wasBehind(Collection<String> nodes, long timeNs) {
    Map.Entry<Long, Map<Finding, Set<String>>> look = looks.lowerEntry(timeNs);
    return look != null && isBehind(look.getValue(), nodes);
  }

  /** Returns the first look from a time on that found none of some nodes behind, or never. */
  public long caughtUpNs(Collection<String> nodes, long fromNs) {
    return looks.tailMap(fromNs).entrySet().stream()
        .filter(look -> !isBehind(look.getValue(), nodes))
        .mapToLong(Map.Entry::getKey)
        .findFirst()
        .orElse(Fault.NEVER);
  }

  /** Returns the first look from a time on, or never. */
  public long nextLookNs(long fromNs) {
    Long timeNs = looks.ceilingKey(fromNs);
    return timeNs == null ? Fault.NEVER : timeNs;
  }

  /** Returns whether one look within a span found a strategy not trading, and an alert for that. */
  public boolean toldOfOutage(Replayed.Deployed strategy, Span span) {
    return within(span)
        .anyMatch(
            look ->
                look.containsKey(Finding.NOT_TRADING)
                    && !look.getOrDefault(Finding.UNTOLD, Set.of()).contains(strategy.name())
                    && !Collections.disjoint(
                        look.getOrDefault(Finding.ALERT, Set.of()), STOP_ALERTS));
  }

  /** Returns whether a look within a span found this. */
  public boolean found(Finding finding, String subject, Span span) {
    return within(span).anyMatch(look -> look.getOrDefault(finding, Set.of()).contains(subject));
  }

  /**
   * Returns whether, around a span, a process waited for half the time between two looks or for a
   * whole usual one. Any machine has smaller waits.
   */
  public boolean starves(String process, Span span) {
    long lastLookNs = nextLookNs(span.toNs() + NEAR_NS);
    return waitedNs
        .getOrDefault(process, Collections.emptyNavigableMap())
        .tailMap(span.fromNs() - NEAR_NS, true)
        .entrySet()
        .stream()
        .takeWhile(look -> look.getKey() <= lastLookNs)
        .anyMatch(
            look -> {
              Long earlierNs = looks.lowerKey(look.getKey());
              long sinceNs = earlierNs == null ? LOOK_NS : look.getKey() - earlierNs;
              return look.getValue() >= Math.min(sinceNs / 2, LOOK_NS);
            });
  }

  /**
   * Returns the most by which waits for a core can have delayed a process in a span. That is what
   * it waited then, and the backlog from before, which it works off while it does not wait.
   */
  public long starvedNs(String process, Span span) {
    long fromNs = span.fromNs() - LOOK_NS;
    long lastLookNs = nextLookNs(span.toNs());
    long backlogNs = 0;
    long asOfNs = fromNs;
    long withinNs = 0;
    for (var look : waitedNs.getOrDefault(process, Collections.emptyNavigableMap()).entrySet()) {
      long timeNs = look.getKey();
      long waitNs = look.getValue();
      if (timeNs < fromNs) {
        backlogNs = Math.max(0, backlogNs - Math.max(0, timeNs - waitNs - asOfNs));
        backlogNs += waitNs;
        asOfNs = timeNs;
      } else if (timeNs <= lastLookNs || timeNs - waitNs < span.toNs()) {
        withinNs += waitNs; // the kernel counts a wait once it is over
      }
    }
    return Math.max(0, backlogNs - (fromNs - asOfNs)) + withinNs;
  }

  /** Likewise, for the node or link that a look at the cluster can have waited for longest. */
  public long statusStarvedNs(Span span) {
    return waitedNs.keySet().stream()
        .filter(process -> !process.equals(Names.EXCHANGE) && !Names.isDesk(process))
        .filter(process -> starves(process, span))
        .mapToLong(process -> starvedNs(process, span))
        .reduce(0, Math::max);
  }

  private Stream<Map<Finding, Set<String>>> within(Span span) {
    return looks.subMap(span.fromNs(), span.toNs()).values().stream();
  }

  private static boolean isBehind(Map<Finding, Set<String>> look, Collection<String> nodes) {
    return nodes.stream().anyMatch(look.getOrDefault(Finding.BEHIND, Set.of())::contains);
  }
}
