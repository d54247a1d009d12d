package dev.twinlane.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The runs of one system on one scenario.
 *
 * @param offsetUs the part of each latency that a comparison leaves out
 */
record Series(String name, Subject subject, double offsetUs, List<Outcome> runs) {
  /** Something to measure. */
  interface Subject {
    /** Runs once, and leaves a {@code report.json} in the directory if it got that far. */
    void run(Path directory) throws IOException, InterruptedException;
  }

  Series(String name, Subject subject, double offsetUs) {
    this(name, subject, offsetUs, new ArrayList<>());
  }

  boolean passed() {
    return runs.stream().allMatch(Outcome::passed);
  }

  /** Of an even number of runs it takes the worse of the middle two, so it is a measured value. */
  @Nullable Double median(Figure figure) {
    List<Double> values = sorted(figure);
    return values.isEmpty() ? null : values.get(values.size() / 2);
  }

  @Nullable Double worst(Figure figure) {
    List<Double> values = sorted(figure);
    return values.isEmpty() ? null : values.get(values.size() - 1);
  }

  private List<Double> sorted(Figure figure) {
    return runs.stream()
        .map(run -> run.figures().get(figure))
        .filter(Objects::nonNull)
        .sorted()
        .toList();
  }
}
