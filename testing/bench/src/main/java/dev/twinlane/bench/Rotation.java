package dev.twinlane.bench;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Runs each series once before any runs again, so that a change in the machine hits all alike. */
final class Rotation {
  private static final int STEAL_FIELD = 8;
  private static final double TICKS_PER_SECOND = 100;

  private Rotation() {}

  static void run(List<Series> all, int runs, Path directory, PrintStream out)
      throws IOException, InterruptedException {
    for (int round = 1; round <= runs; round++) {
      for (Series series : all) {
        Path place = directory.resolve(series.name() + "-" + round);
        Outcome outcome = once(series.subject(), place);
        series.runs().add(outcome);
        out.println(series.name() + " " + round + ": " + outcome.line(place));
      }
    }
  }

  static Outcome once(Series.Subject subject, Path directory)
      throws IOException, InterruptedException {
    double stealBefore = stealSeconds();
    subject.run(directory);
    return Outcome.read(directory, stealSeconds() - stealBefore);
  }

  private static double stealSeconds() throws IOException {
    String allCores = Files.readAllLines(Path.of("/proc/stat")).get(0);
    return Double.parseDouble(allCores.split(" +", -1)[STEAL_FIELD]) / TICKS_PER_SECOND;
  }
}
