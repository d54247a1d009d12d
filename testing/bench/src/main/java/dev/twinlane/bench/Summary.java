package dev.twinlane.bench;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Writes {@code summary.json}. */
final class Summary {
  static final String FILE = "summary.json";

  private Summary() {}

  static void write(List<Series> all, List<Ratio> ratios, Path directory) throws IOException {
    ObjectNode summary = JsonNodeFactory.instance.objectNode();
    summary.put("passed", all.stream().allMatch(Series::passed));
    summary.put("cores", Runtime.getRuntime().availableProcessors());
    ObjectNode quotients = summary.putObject("ratios");
    for (Ratio ratio : ratios) {
      quotients.put(ratio.figure().key().replace("_us", ""), ratio.value());
    }
    ArrayNode list = summary.putArray("series");
    all.forEach(series -> describe(series, list.addObject()));
    Files.writeString(directory.resolve(FILE), summary.toPrettyString() + "\n");
  }

  private static void describe(Series series, ObjectNode into) {
    into.put("name", series.name()).put("offset_us", series.offsetUs());
    putFigures(into.putObject("median"), series::median);
    putFigures(into.putObject("worst"), series::worst);
    ArrayNode runs = into.putArray("runs");
    for (Outcome outcome : series.runs()) {
      ObjectNode run = runs.addObject().put("passed", outcome.passed());
      putFigures(run, outcome.figures()::get);
      run.put("steal_seconds", outcome.stealSeconds());
      ArrayNode curve = run.putArray("percentiles_us");
      outcome.percentiles().forEach(at -> curve.addArray().add(at.percent()).add(at.micros()));
    }
  }

  private static void putFigures(ObjectNode into, Function<Figure, @Nullable Double> values) {
    for (Figure figure : Figure.values()) {
      into.put(figure.key(), values.apply(figure));
    }
  }
}
