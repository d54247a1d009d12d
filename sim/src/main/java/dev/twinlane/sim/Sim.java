package dev.twinlane.sim;

import java.io.PrintStream;

/** Runs whole clusters in a fake world, one for each seed, and checks the promises at each step. */
public final class Sim {
  private Sim() {}

  /**
   * Runs the seeds from {@code first} to {@code last} inclusive, and prints what happened how often
   * or the lowest seed that failed. Returns whether all held.
   *
   * @param trace whether to print each seed's events, which takes one thread
   */
  public static boolean run(long first, long last, boolean trace, PrintStream out) {
    throw new UnsupportedOperationException();
  }
}
