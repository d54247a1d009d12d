package dev.twinlane.state;

import java.util.Arrays;
import java.util.SplittableRandom;

/** Prints the cost of filling a memory and of an event. Arguments: sizes in MiB. */
public final class MemoryBenchmark {
  private static final int ROUNDS = 10_000_000;

  private MemoryBenchmark() {}

  public static void main(String[] args) {
    for (String mebibytes : args) {
      long startNs = System.nanoTime();
      Memory memory = new Memory((long) (Double.parseDouble(mebibytes) * (1 << 20)));
      long allocatedNs = System.nanoTime();
      fill(memory);
      long filledNs = System.nanoTime();
      double[] ns = new double[5];
      Arrays.setAll(ns, seed -> nsPerRound(memory, seed));
      Arrays.sort(ns);
      System.out.printf(
          "%s MiB: allocate %d ms, fill %d ms, begin/get/put/commit %.1f ns (%.1f to %.1f)%n",
          mebibytes,
          (allocatedNs - startNs) / 1_000_000,
          (filledNs - allocatedNs) / 1_000_000,
          ns[2],
          ns[0],
          ns[4]);
      memory.free();
    }
  }

  public static void fill(Memory memory) {
    SplittableRandom random = new SplittableRandom(1);
    for (long at = 0; at < memory.bytes(); at += Long.BYTES) {
      memory.putLong(at, random.nextLong());
    }
  }

  /** Runs one event, which reads and writes a word chosen by {@code dice}. */
  public static void round(Memory memory, long dice) {
    long offset = Math.multiplyHigh(dice >>> 1, memory.bytes() / Long.BYTES * 2) * Long.BYTES;
    memory.begin();
    memory.putLong(offset, memory.getLong(offset) + dice);
    memory.commit();
  }

  private static double nsPerRound(Memory memory, int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    long startNs = System.nanoTime();
    for (int i = 0; i < ROUNDS; i++) {
      round(memory, random.nextLong());
    }
    return (double) (System.nanoTime() - startNs) / ROUNDS;
  }
}
