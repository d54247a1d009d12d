package dev.twinlane.sim;

import java.util.List;
import java.util.random.RandomGenerator;

/** Draws from a seeded generator. */
record Dice(RandomGenerator random) {
  boolean oneIn(int n) {
    return random.nextInt(n) == 0;
  }

  /** Draws from {@code low} to {@code high} inclusive. */
  int between(int low, int high) {
    return random.nextInt(low, high + 1);
  }

  /** Draws each order of magnitude equally often, as races hide at every scale. */
  long anyScale(long low, long high) {
    return (long) (low * StrictMath.pow((double) high / low, random.nextDouble()));
  }

  <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
