package dev.twinlane.api;

/** State: random numbers that come out the same in both replicas, in a backtest and in a replay. */
public final class SeededRandom {
  private static final long GOLDEN = 0x9E3779B97F4A7C15L;

  // The n-th number is a hash of the seed and n, so the count of draws is all the state.
  private final LongArray draws;
  private final long seed;

  SeededRandom(LongArray draws, long seed, String name) {
    this.draws = draws;
    this.seed = mix(mix(seed) + name.hashCode());
  }

  public long nextLong() {
    return mix(seed + draws.add(0, 1) * GOLDEN);
  }

  /** Returns a number from 0 up to but excluding {@code bound}, which must be positive. */
  public int nextInt(int bound) {
    if (bound <= 0) {
      throw new IllegalArgumentException("a random number's bound must be positive");
    }
    return (int) Math.multiplyHigh(nextLong() >>> 1, 2L * bound);
  }

  /** Returns a number from 0 up to but excluding 1. */
  public double nextDouble() {
    return (double) (nextLong() >>> 11) * 0x1p-53;
  }

  public boolean nextBoolean() {
    return nextLong() < 0;
  }

  /** Returns a normally distributed number with mean 0 and standard deviation 1. */
  public double nextGaussian() {
    double radius = Math.sqrt(-2 * StrictMath.log(1 - nextDouble()));
    return radius * StrictMath.cos(2 * Math.PI * nextDouble());
  }

  private static long mix(long value) {
    long bits = (value ^ value >>> 32) * GOLDEN;
    bits = (bits ^ bits >>> 29) * GOLDEN;
    return bits ^ bits >>> 32;
  }
}
