package dev.twinlane.desk.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.admin.health.AlertKind;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Keeps the catalogue, the Prometheus rules and the runbook in step. */
class CatalogueTest {
  private static final Path RULES = Path.of("../../release/prometheus/alerts.yml");
  private static final Path RUNBOOK = Path.of("../../docs/runbook.md");

  /** The catalogue, and the two alerts that no desk can raise. */
  private static final List<String> NAMES =
      Stream.concat(
              Stream.of("NoDeskAnswers", "DeskDown"),
              Stream.of(AlertKind.values()).map(AlertKind::label))
          .toList();

  @Test
  void eachAlertHasOneRuleThatPassesItOn() throws IOException {
    String rules = Files.readString(RULES);
    assertThat(found("- alert: (\\w+)", rules)).containsExactlyInAnyOrderElementsOf(NAMES);
    for (AlertKind kind : AlertKind.values()) {
      assertThat(rules)
          .containsIgnoringWhitespaces(
              """
              - alert: %1$s
                expr: min without (instance, name) (twinlane_alert_start_time_seconds{name="%1$s"})
                labels: {severity: %2$s}
                annotations:
                  summary: "{{ $labels.subject }}: %3$s"
                  runbook: docs/%4$s
              """
                  .formatted(kind.label(), kind.severity().label(), kind.advice(), kind.runbook()));
    }
  }

  @Test
  void eachAlertHasOneEntryWithItsSeverityHoldAndSteps() throws IOException {
    String runbook = Files.readString(RUNBOOK);
    assertThat(found("(?m)^### (\\w+)$", runbook)).containsExactlyInAnyOrderElementsOf(NAMES);
    for (AlertKind kind : AlertKind.values()) {
      String entry = found("(?s)### " + kind.label() + "\n\n(.*?)(\n##|$)", runbook).get(0);
      String when =
          kind.hold().isZero()
              ? "at once"
              : "after "
                  + BigDecimal.valueOf(kind.hold().toMillis(), 3)
                      .stripTrailingZeros()
                      .toPlainString()
                  + " s";
      assertThat(entry)
          .startsWithIgnoringCase("*" + kind.severity().label() + ", " + when + ".*")
          .contains("\n1. ");
    }
  }

  @Test
  void catalogueListsTheWorstFirst() {
    assertThat(Stream.of(AlertKind.values()).map(AlertKind::severity)).isSorted();
  }

  private static List<String> found(String pattern, String text) {
    return Pattern.compile(pattern).matcher(text).results().map(match -> match.group(1)).toList();
  }
}
