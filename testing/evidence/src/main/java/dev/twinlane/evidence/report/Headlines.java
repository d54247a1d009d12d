package dev.twinlane.evidence.report;

import com.fasterxml.jackson.databind.JsonNode;
import dev.twinlane.evidence.Latencies;
import dev.twinlane.evidence.Words;
import dev.twinlane.output.Spelling;
import dev.twinlane.output.markup.Element;
import java.util.Locale;

/** The figures at the top of {@code report.html}. */
final class Headlines {
  private final JsonNode report;
  private final Element tiles;

  private Headlines(JsonNode report, Element tiles) {
    this.report = report;
    this.tiles = tiles;
  }

  static void add(Element parent, JsonNode report) {
    parent.add("p").text(Summary.load(report));
    Summary.warnings(report).forEach(warning -> parent.add("p", "broken").text(warning));
    new Headlines(report, parent.add("div", "tiles")).addTiles();
  }

  private void addTiles() {
    JsonNode waits = report.path("tick_to_order_us");
    addWait("Tick to order, p50", waits.path("p50"));
    addWait("p99", waits.path("p99"));
    addWait("p99.9", waits.path("p999"));
    addWait("First second, p99", waits.path("first_second_p99"));
    addWait("Worst strategy, p99", waits.path("worst_strategy_p99"));
    if (report.path("floor_us").asDouble() > 0) {
      add("Floor", Words.waited(report.path("floor_us")), "links and one sync");
    }
    JsonNode failover = report.path("failover_wait_us");
    if (failover.isNumber()) {
      boolean allSent = failover.asDouble() < Latencies.ENDLESS_US;
      String ofSent = Words.waited(report.path("failover_wait_of_sent_us"));
      add(
          "Failover wait",
          Words.waited(failover),
          allSent ? "in the whole run" : "the rest: " + ofSent);
    }
    add("Cancelled unsent", count("/cancelled_unsent"), "of " + count("/intents") + " intents");
    add(
        "Changes of emitter",
        count("/emitter_moves/count"),
        count("/emitter_moves/changed_site") + " changed site");
    JsonNode bytes = report.path("log_bytes_per_tick");
    if (bytes.isNumber()) {
      add("Log", String.format(Locale.ROOT, "%,.1f bytes", bytes.asDouble()), "for each tick");
    }
  }

  private void addWait(String name, JsonNode micros) {
    double floors = micros.asDouble() / report.path("floor_us").asDouble();
    boolean compares =
        floors > 0 && Double.isFinite(floors) && micros.asDouble() < Latencies.ENDLESS_US;
    add(
        name,
        Words.waited(micros),
        compares ? String.format(Locale.ROOT, "%,.2f times the floor", floors) : "");
  }

  private void add(String name, String figure, String detail) {
    Element tile = tiles.add("div", "tile");
    tile.add("div", "note").text(name);
    tile.add("div", "figure").text(figure);
    tile.add("div", "note").text(detail);
  }

  private String count(String pointer) {
    return Spelling.count(report.at(pointer).asLong());
  }
}
