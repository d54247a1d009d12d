package dev.twinlane.evidence.report;

import com.fasterxml.jackson.databind.JsonNode;
import dev.twinlane.evidence.Latencies;
import dev.twinlane.evidence.Stages;
import dev.twinlane.evidence.Table;
import dev.twinlane.evidence.Words;
import dev.twinlane.output.Spelling;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Puts the main figures of a report into words. */
public final class Summary {
  private static final String STAGE_ROW = "%-32s %8s %8s %8s %8s %11s";

  private Summary() {}

  public static List<String> of(JsonNode report) {
    List<String> lines = new ArrayList<>(List.of(load(report)));
    JsonNode waits = report.path("tick_to_order_us");
    if (waits.path("count").asLong() > 0) {
      lines.add(
          String.format(
              "Tick to order: p50 %s, p99 %s, p99.9 %s, max %s.%s",
              Words.waited(waits.path("p50")),
              Words.waited(waits.path("p99")),
              Words.waited(waits.path("p999")),
              Words.waited(waits.path("max")),
              floors(report)));
    }
    lines.addAll(stages(report));
    lines.addAll(slowOrders(report));
    lines.addAll(FeedSummary.costs(report));
    lines.addAll(requestCosts(report.path("cpu_us_per_request")));
    lines.addAll(faults(report));
    lines.addAll(warnings(report));
    lines.add("Plots and more figures are in " + ReportFiles.PAGE + ".");
    return lines;
  }

  private static String floors(JsonNode report) {
    JsonNode floor = report.path("floor_us");
    String ofFix =
        report.has("fix_floor_us")
            ? ", and " + Words.waited(report.path("fix_floor_us")) + " with the gateway's commit"
            : "";
    return floor.asDouble() > 0 ? " The floor is " + Words.waited(floor) + ofFix + "." : "";
  }

  private static List<String> requestCosts(JsonNode costs) {
    return costs.isMissingNode()
        ? List.of()
        : List.of(
            "CPU time for each request that the venue took, in us: %s at North's gateway, %s at South's, %s at all nodes, %s at the venue."
                .formatted(
                    costs.path("north_gateway"),
                    costs.path("south_gateway"),
                    costs.path("nodes"),
                    costs.path("venues")));
  }

  static String load(JsonNode report) {
    return String.format(
        Locale.ROOT,
        "%,d ticks reached %,d strategies %,d times and led to %,d intents (%,.0f orders/s).",
        report.path("ticks_sent").asLong(),
        report.path("strategies").asLong(),
        report.path("deliveries").asLong(),
        report.path("intents").asLong(),
        report.path("orders_per_second").asDouble());
  }

  /** Returns what went wrong without breaking a promise. */
  static List<String> warnings(JsonNode report) {
    List<String> lines = new ArrayList<>();
    if (report.path("faulted_strategies").asLong() > 0) {
      lines.add(
          report.path("faulted_strategies")
              + " strategies faulted: see "
              + Table.STRATEGIES.file
              + ".");
    }
    if (report.path("ticks_held").asLong() > 0) {
      lines.add(
          String.format(
              Locale.ROOT,
              "Late strategies skipped %,d ticks, so this run counts toward no target of speed or scale: see %s.",
              report.path("ticks_skipped").asLong(),
              Table.RATIONS.file));
    }
    lines.addAll(labBehind(report));
    if (report.hasNonNull("stages_problem")) {
      lines.add("There is no breakdown by stage: " + report.path("stages_problem").asText());
    }
    return lines;
  }

  private static List<String> labBehind(JsonNode report) {
    List<String> signs = LabLag.signs(report);
    return signs.isEmpty()
        ? List.of()
        : List.of("The lab itself fell behind: " + String.join("; ", signs) + ".");
  }

  private static List<String> slowOrders(JsonNode report) {
    List<String> lines = new ArrayList<>();
    for (JsonNode row : report.path("slow_orders")) {
      // A time that most orders exceed singles none out.
      if (row.path("share").asDouble() > 0 && row.path("share").asDouble() < 0.5) {
        lines.add(
            "Over %s: %s%% of the orders (%s)."
                .formatted(
                    Words.waited(row.path("over_us")),
                    percent(row.path("share")),
                    row.path("by_cause")
                        .propertyStream()
                        .filter(cause -> cause.getValue().asDouble() > 0)
                        .map(cause -> cause.getKey() + " " + percent(cause.getValue()))
                        .collect(Collectors.joining(", "))));
      }
    }
    if (report.hasNonNull("busy_cores")) {
      JsonNode longest = report.at("/collections_us/max");
      lines.add(
          String.format(
              Locale.ROOT,
              "The nodes kept %.1f cores busy. %s",
              report.path("busy_cores").asDouble(),
              longest.isNumber()
                  ? "The longest pause for a collection was " + Words.waited(longest) + "."
                  : "None paused for a collection."));
    }
    return lines;
  }

  static String percent(JsonNode share) {
    return String.format(Locale.ROOT, "%.2f", 100 * share.asDouble());
  }

  private static List<String> faults(JsonNode report) {
    List<String> lines = new ArrayList<>();
    JsonNode failover = report.path("failover_wait_us");
    if (failover.isNumber()) {
      String ofSent = Words.waited(report.path("failover_wait_of_sent_us"));
      lines.add(
          failover.asDouble() < Latencies.ENDLESS_US
              ? "Failover wait: " + ofSent + "."
              : "Failover wait: some intents were never sent; the rest waited up to "
                  + ofSent
                  + ".");
    }
    JsonNode during = report.at("/tick_to_order_us/during_faults");
    if (during.path("count").asLong() > 0) {
      lines.add(
          String.format(
              "From 2 s into a fault until its end: p50 %s, p99 %s.",
              Words.waited(during.path("p50")), Words.waited(during.path("p99"))));
    }
    JsonNode moves = report.path("emitter_moves");
    if (moves.path("count").asLong() > 0) {
      lines.add(
          String.format(
              "Changes of emitter after the open: %s, of which %s to the other site. Reasons: %s.",
              Spelling.count(moves.path("count").asLong()),
              Spelling.count(moves.path("changed_site").asLong()),
              moves.path("reasons").properties().stream()
                  .map(reason -> reason.getKey() + " " + Spelling.count(reason.getValue().asLong()))
                  .collect(Collectors.joining(", "))));
    }
    return lines;
  }

  private static List<String> stages(JsonNode report) {
    List<String> lines = new ArrayList<>();
    if (report.hasNonNull("stages_us")) {
      JsonNode whole = report.path("traced_us");
      String count = Spelling.count(whole.path("count").asLong());
      lines.add(stageRow("Stages of " + count + " orders, in us", Stages.HEADINGS));
      report
          .path("stages_us")
          .forEachEntry((name, stage) -> lines.add(stageRow("  " + name, Stages.cells(stage))));
      lines.add(stageRow("  " + Stages.WHOLE, Stages.cells(whole)));
    }
    return lines;
  }

  private static String stageRow(String name, List<String> cells) {
    return STAGE_ROW.formatted(Stream.concat(Stream.of(name), cells.stream()).toArray());
  }
}
