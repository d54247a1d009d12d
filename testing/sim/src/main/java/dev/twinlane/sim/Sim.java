package dev.twinlane.sim;

import dev.twinlane.fakes.World;
import dev.twinlane.io.BadInputException;
import java.io.PrintStream;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs whole clusters in a fake world, one for each seed, and checks the promises at each step. */
public final class Sim {
  private static final long PROGRESS_SEEDS = 5_000;

  /** Where a cluster trades. */
  public enum Venue {
    EXCHANGE,
    FIX
  }

  private final long last;
  private final Venue venue;
  private final boolean trace;
  private final PrintStream out;
  private final AtomicLong next;
  private final Map<String, Total> totals = new TreeMap<>();
  private Trial.@Nullable Outcome lowestFailure;
  private long passed;
  private long simulatedNs;

  private Sim(long first, long last, Venue venue, boolean trace, PrintStream out) {
    this.venue = venue;
    this.last = last;
    this.trace = trace;
    this.out = out;
    next = new AtomicLong(first);
  }

  /**
   * Runs the seeds from {@code first} to {@code last} inclusive, and prints what happened how often
   * or the lowest seed that failed. Returns whether all held.
   *
   * @param trace whether to print each seed's events, which takes one thread
   */
  public static boolean run(long first, long last, Venue venue, boolean trace, PrintStream out) {
    if (first < 0 || last < first) {
      throw new BadInputException("--seeds: need 0 <= A <= B, not " + first + ".." + last);
    }
    Sim sim = new Sim(first, last, venue, trace, out);
    int threads = trace ? 1 : Runtime.getRuntime().availableProcessors();
    IntStream.range(0, threads).parallel().forEach(thread -> sim.work());
    return sim.report();
  }

  /** Seeds start in order and all that start finish, so the failure reported is the lowest. */
  private void work() {
    while (!failed()) {
      long seed = next.getAndIncrement();
      if (seed < 0 || seed > last) {
        return;
      }
      add(Trial.run(seed, venue, trace ? out : null));
    }
  }

  private synchronized boolean failed() {
    return lowestFailure != null;
  }

  private synchronized void add(Trial.Outcome outcome) {
    if (outcome.failure() == null) {
      simulatedNs += outcome.endNs();
      outcome.counts().forEach((name, n) -> totals.merge(name, new Total(n, 1), Total::plus));
      if (++passed % PROGRESS_SEEDS == 0) {
        out.println(passed + " seeds have held so far");
      }
    } else if (lowestFailure == null || outcome.seed() < lowestFailure.seed()) {
      lowestFailure = outcome;
    }
  }

  private synchronized boolean report() {
    Trial.Outcome failed = lowestFailure;
    if (failed == null) {
      out.printf("%-44s %14s %10s%n", "event", "times", "seeds");
      totals.forEach((name, sum) -> out.printf("%-44s %14d %10d%n", name, sum.times, sum.seeds));
      out.printf("all %d seeds held, over %d simulated s%n", passed, simulatedNs / World.SECOND_NS);
      return true;
    }
    Throwable failure = Objects.requireNonNull(failed.failure());
    if (trace) {
      failure.printStackTrace(out);
    }
    long seed = failed.seed();
    out.printf("seed %d failed at %.6f s: %s%n", seed, failed.endNs() / 1e9, failure.getMessage());
    out.printf(
        "replay it with: ./twinlane sim --seeds %d..%d%s --trace%n",
        seed, seed, venue == Venue.FIX ? " --fix" : "");
    return false;
  }

  private record Total(long times, long seeds) {
    Total plus(Total other) {
      return new Total(times + other.times, seeds + other.seeds);
    }
  }
}
