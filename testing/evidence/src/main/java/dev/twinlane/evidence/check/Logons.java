package dev.twinlane.evidence.check;

import dev.twinlane.evidence.Fault;
import dev.twinlane.evidence.Row;
import dev.twinlane.evidence.Span;
import dev.twinlane.evidence.Table;
import dev.twinlane.io.Site;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** Which site a FIX venue had on each login, and when, from {@code logins.csv}. */
final class Logons {
  private final Map<String, NavigableMap<Long, Optional<Site>>> holders = new HashMap<>();

  Logons(Path directory) throws IOException {
    Row.readSome(directory, Table.LOGINS, this::add);
  }

  static boolean isForData(String login) {
    return login.startsWith("DATA");
  }

  List<String> heldBy(Site site, long timeNs) {
    return holders.keySet().stream()
        .filter(login -> of(login).lowerEntry(timeNs).getValue().equals(Optional.of(site)))
        .toList();
  }

  boolean takesOrders(Site site, long timeNs) {
    return !heldBy(site, timeNs).stream().allMatch(Logons::isForData);
  }

  /** Returns whether nobody logged on or off in a span. */
  boolean isQuiet(Span span) {
    return holders.keySet().stream().allMatch(login -> isQuiet(login, span));
  }

  boolean isQuiet(String login, Span span) {
    return of(login).subMap(span.fromNs(), span.toNs()).isEmpty();
  }

  /** Returns a login's next Logon, or never. Any login for data stands in for another. */
  long backNs(String login, long fromNs) {
    return holders.keySet().stream()
        .filter(other -> other.equals(login) || (isForData(other) && isForData(login)))
        .flatMap(other -> of(other).tailMap(fromNs).entrySet().stream())
        .filter(event -> event.getValue().isPresent())
        .mapToLong(Map.Entry::getKey)
        .reduce(Fault.NEVER, Math::min);
  }

  /** Returns when every login for orders has had its next Logon, or never. */
  long allBackNs(long fromNs) {
    return holders.keySet().stream()
        .filter(login -> !isForData(login))
        .mapToLong(login -> backNs(login, fromNs))
        .reduce(fromNs, Math::max);
  }

  /**
   * A drop copy takes no orders. The venue knows no site for a socket that closed before it read
   * the Logon.
   */
  private void add(Row row) {
    if (row.text("login").startsWith("COPY")) {
      return;
    }
    boolean logon = row.choice("event", List.of("logon", "logout")).equals("logon");
    boolean held = logon && !row.text("site").isEmpty();
    of(row.text("login"))
        .put(row.number("time_ns"), held ? Optional.of(row.site("site")) : Optional.empty());
  }

  private NavigableMap<Long, Optional<Site>> of(String login) {
    return holders.computeIfAbsent(
        login, any -> new TreeMap<>(Map.of(Long.MIN_VALUE, Optional.empty())));
  }
}
