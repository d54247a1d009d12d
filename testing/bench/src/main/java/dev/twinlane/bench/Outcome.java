package dev.twinlane.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * What one run of either system measured.
 *
 * @param figures only those that the run has
 * @param stealSeconds the CPU time that a hypervisor withheld meanwhile, over all cores
 */
record Outcome(
    boolean passed, Map<Figure, Double> figures, List<Point> percentiles, double stealSeconds) {

  /** One point of the latency curve. */
  record Point(double percent, double micros) {}

  /** Reads a run's {@code report.json}. A run that left none has failed, and has no figures. */
  static Outcome read(Path directory, double stealSeconds) throws IOException {
    Path file = directory.resolve("report.json");
    JsonNode report = new ObjectMapper().readTree(Files.exists(file) ? Files.readString(file) : "");
    Map<Figure, Double> figures = new EnumMap<>(Figure.class);
    for (Figure figure : Figure.values()) {
      if (report.at(figure.pointer).isNumber()) {
        figures.put(figure, report.at(figure.pointer).asDouble());
      }
    }
    List<Point> percentiles = new ArrayList<>();
    for (JsonNode pair : report.path("percentiles_us")) {
      percentiles.add(new Point(pair.path(0).asDouble(), pair.path(1).asDouble()));
    }
    return new Outcome(report.path("passed").asBoolean(), figures, percentiles, stealSeconds);
  }

  String verdict() {
    return passed ? "pass" : "FAIL";
  }

  String line(Path directory) {
    List<String> parts = new ArrayList<>(List.of(verdict()));
    figures.forEach((figure, value) -> parts.add(figure.heading + " " + figure.format(value)));
    parts.add("steal " + Math.round(stealSeconds));
    return String.join(", ", parts) + (passed ? "" : "; see " + directory.resolve("logs"));
  }
}
