package dev.twinlane.evidence;

import dev.twinlane.output.Spelling;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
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
    STARVED
  }

  /** The process that carries every link. */
  public static final String SHAPER = "shaper";

  private static final List<String> FINDINGS =
      Stream.of(Finding.values()).map(Spelling::of).toList();

  private final NavigableMap<Long, Map<Finding, Set<String>>> looks = new TreeMap<>();

  public HealthLog(Path directory) throws IOException {
    Row.readSome(
        directory,
        Table.HEALTH,
        row ->
            looks
                .computeIfAbsent(row.number("time_ns"), timeNs -> new EnumMap<>(Finding.class))
                .computeIfAbsent(
                    Finding.values()[FINDINGS.indexOf(row.choice("finding", FINDINGS))],
                    finding -> new HashSet<>())
                .add(row.text("subject")));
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

  /** Returns whether one look within a span found both a strategy not trading and an alert. */
  public boolean toldOfOutage(Span span) {
    return within(span)
        .anyMatch(look -> look.containsKey(Finding.NOT_TRADING) && look.containsKey(Finding.ALERT));
  }

  /** Returns whether a look within a span found this. */
  public boolean found(Finding finding, String subject, Span span) {
    return within(span).anyMatch(look -> look.getOrDefault(finding, Set.of()).contains(subject));
  }

  /** Returns the processes that starved within a span. A look tells of the time since the last. */
  public Set<String> starved(Span span) {
    return looks.subMap(span.fromNs(), true, nextLookNs(span.toNs()), true).values().stream()
        .flatMap(look -> look.getOrDefault(Finding.STARVED, Set.of()).stream())
        .collect(Collectors.toSet());
  }

  private Stream<Map<Finding, Set<String>>> within(Span span) {
    return looks.subMap(span.fromNs(), span.toNs()).values().stream();
  }

  private static boolean isBehind(Map<Finding, Set<String>> look, Collection<String> nodes) {
    return nodes.stream().anyMatch(look.getOrDefault(Finding.BEHIND, Set.of())::contains);
  }
}
