package dev.twinlane.desk.monitor;

import dev.twinlane.admin.health.Alert;
import dev.twinlane.admin.health.AlertKind;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Turns conditions into alerts: it waits out each one's hold, and remembers when it began. */
public final class AlertBoard {
  /**
   * An alert that is raised.
   *
   * @param sinceMs when this desk first saw its condition
   */
  public record Raised(
      AlertKind name,
      AlertKind.Severity severity,
      String subject,
      String text,
      long sinceMs,
      String runbook,
      String advice) {}

  /** Hears when an alert is raised or cleared. */
  interface Listener {
    void onAlert(Alert alert, boolean raised, long timeMs);
  }

  private record Key(AlertKind name, String subject) {}

  private record Seen(Alert alert, long sinceMs, long sinceNs, boolean raised) {}

  private final Listener listener;
  private Map<Key, Seen> seen = Map.of();
  private boolean first = true;

  AlertBoard(Listener listener) {
    this.listener = listener;
  }

  /**
   * Takes all the conditions that hold now. Those of the first look may be old, and do not wait.
   */
  void update(List<Alert> conditions, long timeMs, long nowNs) {
    Map<Key, Seen> present = new HashMap<>();
    for (Alert alert : conditions) {
      Key key = new Key(alert.name(), alert.subject());
      Seen before = seen.getOrDefault(key, new Seen(alert, timeMs, nowNs, false));
      boolean raised =
          before.raised
              || first
              || continuesFlood(alert.name(), alert.subject())
              || continuesOutage(alert.name())
              || nowNs - before.sinceNs >= alert.name().hold().toNanos();
      present.put(key, new Seen(alert, before.sinceMs, before.sinceNs, raised));
      if (raised && !before.raised) {
        listener.onAlert(alert, true, timeMs);
      }
    }
    seen.forEach(
        (key, before) -> {
          if (before.raised && !present.containsKey(key)) {
            listener.onAlert(before.alert, false, timeMs);
          }
        });
    seen = present;
    first = false;
  }

  /** Returns the raised alerts, the worst first and then the oldest. */
  List<Raised> raised() {
    return seen.values().stream()
        .filter(Seen::raised)
        .map(AlertBoard::describe)
        .sorted(
            Comparator.comparing(Raised::severity)
                .thenComparingLong(Raised::sinceMs)
                .thenComparing(Raised::name)
                .thenComparing(Raised::subject))
        .toList();
  }

  /**
   * An alert that folds into one for many, or out of it, must not fall silent for a second hold.
   */
  private boolean continuesFlood(AlertKind name, String subject) {
    return seen.values().stream()
        .filter(old -> old.raised && old.alert.name() == name)
        .anyMatch(old -> subject.equals(Alert.MANY) || old.alert.subject().equals(Alert.MANY));
  }

  /** A lane with no leader speaks for its strategies, which may still not trade once it has one. */
  private boolean continuesOutage(AlertKind name) {
    return name == AlertKind.STRATEGY_NOT_TRADING
        && seen.values().stream()
            .anyMatch(old -> old.raised && old.alert.name() == AlertKind.LANE_WITHOUT_LEADER);
  }

  private static Raised describe(Seen seen) {
    Alert alert = seen.alert;
    AlertKind name = alert.name();
    return new Raised(
        name,
        alert.severity(),
        alert.subject(),
        alert.text(),
        seen.sinceMs,
        name.runbook(),
        name.advice());
  }
}
