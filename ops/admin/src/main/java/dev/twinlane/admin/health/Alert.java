package dev.twinlane.admin.health;

import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * A condition of the catalogue that holds now.
 *
 * @param subject the site, node, lane or strategy concerned. With the name, it identifies the alert
 * @param strategies the names of those that it is about, if it is about strategies
 */
public record Alert(
    AlertKind name,
    AlertKind.Severity severity,
    String subject,
    String text,
    List<String> strategies) {
  /** The subject of an alert that stands for more than {@link #MAX_SUBJECTS}. */
  public static final String MANY = "many";

  public static final int MAX_SUBJECTS = 10;

  private static final int ITEMS_SHOWN = 3;

  public static Alert of(AlertKind name, String subject, String text) {
    return new Alert(name, name.severity(), subject, text, List.of());
  }

  Alert about(List<String> names) {
    return new Alert(name, severity, subject, text, names);
  }

  /** Returns the first alert of each name and subject, worst first, with any flood folded. */
  public static List<Alert> tidy(Collection<Alert> alerts) {
    Map<AlertKind, Map<String, Alert>> byName = new EnumMap<>(AlertKind.class);
    for (Alert alert : alerts) {
      byName.computeIfAbsent(alert.name, name -> new TreeMap<>()).putIfAbsent(alert.subject, alert);
    }
    List<Alert> tidy = new ArrayList<>();
    byName.forEach(
        (name, subjects) -> {
          if (subjects.size() <= MAX_SUBJECTS) {
            tidy.addAll(subjects.values());
          } else {
            Alert first = subjects.values().iterator().next();
            String all = some(List.copyOf(subjects.keySet()), ", ");
            List<String> names =
                subjects.values().stream().flatMap(one -> one.strategies.stream()).toList();
            tidy.add(of(name, MANY, all + "; " + first.subject + ": " + first.text).about(names));
          }
        });
    return tidy;
  }

  /** Joins the first few items, and counts the rest. */
  public static String some(List<String> items, String separator) {
    String shown = items.stream().limit(ITEMS_SHOWN).collect(Collectors.joining(separator));
    int rest = items.size() - ITEMS_SHOWN;
    return rest > 0 ? shown + " and " + rest + " more" : shown;
  }

  /** Returns it as one line for people. */
  public String line() {
    return name.label() + " (" + severity.label() + ") " + subject + ": " + text;
  }
}
