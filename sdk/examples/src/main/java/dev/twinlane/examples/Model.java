package dev.twinlane.examples;

import dev.twinlane.api.LongArray;
import dev.twinlane.api.Parameters;
import dev.twinlane.api.Prefetch;
import dev.twinlane.api.Setup;
import dev.twinlane.api.Tick;

/**
 * Stands in for a large trained model: {@code model_bytes} of incompressible weights, of which
 * every tick reads and rewrites one at random, after {@code work_rounds} of arithmetic.
 */
final class Model {
  private static final long GOLDEN = 0x9E3779B97F4A7C15L;

  private final LongArray weights;
  private final long seed;
  private final long workRounds;

  Model(Setup setup) {
    Parameters parameters = setup.parameters();
    weights = setup.array("model", Math.max(1, parameters.whole("model_bytes", 0) / Long.BYTES));
    seed = mix(parameters.whole("seed", 0) + GOLDEN);
    workRounds = parameters.whole("work_rounds", 0);
  }

  void fill() {
    for (long i = 0; i < weights.length(); i++) {
      weights.set(i, mix(seed + i * GOLDEN));
    }
  }

  /** Learns from a tick, and returns the model's opinion: 64 evenly spread bits. */
  long update(Tick tick) {
    long feature = feature(tick);
    long index = index(feature);
    long weight = mix(weights.get(index) + (workRounds > 0 ? work(feature) : feature));
    weights.set(index, weight);
    return weight;
  }

  void prefetch(Tick tick, Prefetch prefetch) {
    prefetch.word(weights, index(feature(tick)));
  }

  private long feature(Tick tick) {
    return mix(seed + tick.timeNs() * GOLDEN + tick.price() + tick.symbol());
  }

  private long index(long feature) {
    return Math.multiplyHigh(feature >>> 1, 2 * weights.length());
  }

  /** Returns a number from 0 up to 1 that the seed fixes. */
  double phase() {
    return (seed >>> 11) * 0x1p-53;
  }

  private long work(long feature) {
    long value = feature;
    for (long round = 0; round < workRounds; round++) {
      value = value * GOLDEN + round;
    }
    return value;
  }

  /** Scrambles bits so that each output bit depends on every input bit. */
  static long mix(long value) {
    long bits = (value ^ value >>> 32) * GOLDEN;
    bits = (bits ^ bits >>> 29) * GOLDEN;
    return bits ^ bits >>> 32;
  }
}
