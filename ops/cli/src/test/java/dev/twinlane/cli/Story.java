package dev.twinlane.cli;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;

/** The steps that a seeded test has taken, which a failure lists. */
final class Story {
  static final Duration PATIENCE = Duration.ofSeconds(60);

  interface Step {
    void take() throws Exception;
  }

  private final List<String> lines = new ArrayList<>();

  void add(String line) {
    lines.add(line);
  }

  int size() {
    return lines.size();
  }

  /** Takes some steps in a random order. A check must come to hold after each. */
  void shuffled(Random random, Callable<?> check, Step... steps) throws Exception {
    List<Step> order = new ArrayList<>(List.of(steps));
    Collections.shuffle(order, random);
    for (Step step : order) {
      step.take();
      eventually(check);
    }
  }

  <T> T eventually(Callable<T> check) throws Exception {
    for (long startNs = System.nanoTime(); ; Thread.sleep(200)) {
      try {
        return check.call();
      } catch (AssertionError notYet) {
        if (System.nanoTime() - startNs > PATIENCE.toNanos()) {
          throw new AssertionError(String.join("\n", lines) + "\n" + notYet.getMessage(), notYet);
        }
      }
    }
  }
}
