package dev.twinlane.evidence.report;

import com.fasterxml.jackson.databind.JsonNode;
import dev.twinlane.evidence.Emitters;
import dev.twinlane.evidence.Fault;
import dev.twinlane.evidence.Judgement;
import dev.twinlane.evidence.Stages;
import dev.twinlane.evidence.WaitFigures;
import dev.twinlane.evidence.Words;
import dev.twinlane.evidence.check.Verdict;
import dev.twinlane.output.Spelling;
import dev.twinlane.output.markup.Element;
import dev.twinlane.output.markup.Page;
import dev.twinlane.output.markup.Plot;
import dev.twinlane.output.markup.Sheet;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/** Lays out {@code report.html}. Its figures are those of {@code report.json}. */
final class ReportPage {
  private static final List<String> PERCENTILES = List.of("p50", "p99", "p999", "max");

  private final JsonNode report;
  private final Page page;
  private final Element headlines;

  /** Starts the page with the result and the verdicts. */
  ReportPage(JsonNode report, Judgement judgement) {
    this.report = report;
    String name = report.path("name").asText();
    String title = name.isEmpty() ? "Twinlane run" : "Twinlane run: " + name;
    page = new Page(title);
    page.body().add("h1").text(title);
    page.body()
        .add("p", judgement.passed() ? "held" : "broken")
        .text(judgement.result("FAIL: " + failure(judgement)));
    headlines = page.body().add("div");
    Element section = section("Promises");
    for (Verdict verdict : judgement.verdicts()) {
      Element row = section.add("div", "verdict");
      row.add("div", verdict.held() ? "held" : "broken")
          .text(verdict.promise() + (verdict.held() ? " held" : " BROKEN"));
      row.add("div").text(verdict.title()).add("p", "note").text(verdict.reason());
    }
  }

  void addHeadlines() {
    Headlines.add(headlines, report);
  }

  void addLatency(Plot overTime, Plot percentiles, List<Fault> faults) {
    Element section = section("Tick to order");
    section.add(overTime);
    note(
        section,
        "Each intent is placed at the time of its tick. The lines cover the orders that the"
            + " exchange took."
            + (faults.isEmpty() ? "" : " Red shading is a fault in force."));
    JsonNode around = report.path("longest_wait_after_fault_us");
    Sheet.add(
        section,
        List.of("Fault"),
        List.of("Start", "Longest wait near it", "End", "Longest wait near it"),
        IntStream.range(0, faults.size()).boxed().toList(),
        (i, row) -> {
          row.text(faults.get(i).label());
          addMoment(row, around.get(i), "start");
          addMoment(row, around.get(i), "end");
        });
    section.add(percentiles);
    JsonNode all = report.path("tick_to_order_us");
    List<Map.Entry<String, JsonNode>> parts = new ArrayList<>();
    parts.add(Map.entry("All", all));
    parts.add(Map.entry("With no fault in force", all.path("outside_faults")));
    parts.add(Map.entry("From 2 s into a fault until its end", all.path("during_faults")));
    parts.removeIf(part -> part.getValue().path("count").asLong() == 0);
    addWaits(section, "Caused in the window", parts);
    addWaits(
        section,
        "Group of strategies, slowest first",
        report.path("tick_to_order_by_group_us").properties().stream()
            .sorted(Comparator.comparingDouble(group -> -group.getValue().path("p99").asDouble()))
            .toList());
    note(section, WaitFigures.FILE + " has a row for each strategy.");
  }

  void addStages(Plot plot) {
    Element section = section("Stages");
    section.add(plot);
    List<Map.Entry<String, JsonNode>> rows = new ArrayList<>(report.path("stages_us").properties());
    rows.add(Map.entry(Stages.WHOLE, report.path("traced_us")));
    Sheet.add(
        section,
        List.of("Stage, in µs"),
        Stages.HEADINGS,
        rows,
        (stage, row) -> {
          row.text(stage.getKey());
          Stages.cells(stage.getValue()).forEach(row::number);
        });
  }

  void addEmitters(Plot plot, List<Emitters.Change> moves) {
    Element section = section("Who emitted when");
    section.add(plot);
    note(
        section,
        "A site keeps a strategy until another emitter's fence reaches the exchange. In a worker's"
            + " row, a stronger colour is more orders and a gap is none.");
    Sheet.add(
        section,
        List.of("Change of emitter", "Reason", "Strategies"),
        List.of("Count", "First", "Last"),
        Emitters.inWaves(moves),
        (wave, row) -> {
          Emitters.Change first = wave.get(0);
          List<String> names = wave.stream().limit(3).map(Emitters.Change::strategy).toList();
          row.text(Objects.requireNonNull(first.from()).label() + " to " + first.to().label())
              .text(first.reason())
              .text(String.join(", ", names) + (wave.size() > names.size() ? ", …" : ""))
              .number(Spelling.count(wave.size()))
              .number(Words.seconds(first.timeNs()))
              .number(Words.seconds(wave.get(wave.size() - 1).timeNs()));
        });
  }

  void addProcesses() {
    JsonNode processes = report.path("processes");
    if (processes.isEmpty()) {
      return;
    }
    Sheet.add(
        section("Processes"),
        List.of("Process"),
        List.of("CPU", "Peak memory", "Strategies' state", "Beyond state"),
        List.copyOf(processes.properties()),
        (process, row) -> {
          JsonNode usage = process.getValue();
          long peak = usage.path("peak_memory_bytes").asLong();
          JsonNode state = usage.path("state_bytes");
          row.text(process.getKey())
              .bar(
                  String.format(Locale.ROOT, "%,.1f s", usage.path("cpu_seconds").asDouble()),
                  shareOfMost(usage, "cpu_seconds"))
              .bar(megabytes(peak), shareOfMost(usage, "peak_memory_bytes"))
              .number(state.isNumber() ? megabytes(state.asLong()) : "")
              .number(state.isNumber() ? megabytes(peak - state.asLong()) : "");
        });
  }

  void write(Path file) throws IOException {
    page.write(file);
  }

  private static String failure(Judgement judgement) {
    List<String> broken =
        judgement.verdicts().stream().filter(v -> !v.held()).map(Verdict::promise).toList();
    return (broken.isEmpty() ? "" : String.join(", ", broken) + " broke. ")
        + (judgement.unsettled().isEmpty()
            ? ""
            : "The cluster did not settle: " + judgement.unsettled());
  }

  private static void addMoment(Sheet.Cells row, JsonNode fault, String phase) {
    JsonNode timeNs = fault.path(phase + "_ns");
    String wait = Words.waited(fault.path(phase));
    String ofSent = Words.waited(fault.path(phase + "_of_sent"));
    row.number(timeNs.isNumber() ? Words.seconds(timeNs.asLong()) : "")
        .number(!timeNs.isNumber() ? "" : wait.equals(ofSent) ? wait : wait + "; else " + ofSent);
  }

  private static void addWaits(
      Element section, String heading, List<Map.Entry<String, JsonNode>> rows) {
    Sheet.add(
        section,
        List.of(heading),
        List.of("Intents", "p50", "p99", "p99.9", "Max"),
        rows,
        (waits, row) -> {
          row.text(waits.getKey()).number(Spelling.count(waits.getValue().path("count").asLong()));
          PERCENTILES.forEach(field -> row.number(Words.waited(waits.getValue().path(field))));
        });
  }

  private double shareOfMost(JsonNode usage, String field) {
    return usage.path(field).asDouble()
        / report.path("processes").findValues(field).stream()
            .mapToDouble(JsonNode::asDouble)
            .reduce(Double.MIN_VALUE, Math::max);
  }

  private static String megabytes(long bytes) {
    return Spelling.count(Math.round(bytes / (double) (1 << 20))) + " MiB";
  }

  private Element section(String heading) {
    Element section = page.body().add("section");
    section.add("h2").text(heading);
    return section;
  }

  private static void note(Element section, String text) {
    section.add("p", "note").text(text);
  }
}
