package dev.twinlane.gateway.state;

import com.sun.management.ThreadMXBean;
import dev.twinlane.io.Versions;
import dev.twinlane.wire.CancelScope;
import java.lang.management.ManagementFactory;
import java.util.function.Supplier;

/**
 * Times the gateway's state alone, from decoded inputs to numbered messages and encoded reports.
 */
public final class StateBenchmark {
  private static final int INTENTS_A_STEP = 50;
  private static final int STEPS = 6_000;
  private static final int SUMMARIES = 20;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final BusyDay day;
  private long busyNs;
  private long longestNs;
  private long garbage;

  private StateBenchmark(int resting) {
    day = new BusyDay(System.nanoTime(), Versions.OWN.newest(), resting, false);
    day.fillTheBook();
  }

  /** Takes the number of resting orders, and of passes. */
  public static void main(String[] args) {
    long emptyBytes = liveBytes();
    StateBenchmark benchmark = new StateBenchmark(Integer.parseInt(args[0]));
    for (int pass = 0; pass < Integer.parseInt(args[1]); pass++) {
      benchmark.trade();
    }
    System.out.printf("%d MB live%n", (liveBytes() - emptyBytes) >> 20);
    benchmark.summarize();
    benchmark.halt();
  }

  private static long liveBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  private void trade() {
    busyNs = longestNs = garbage = 0;
    for (int i = 0; i < STEPS; i++) {
      step(INTENTS_A_STEP);
    }
    long requests = (long) STEPS * INTENTS_A_STEP;
    System.out.printf(
        "%d resting: %d ns and %d bytes a request; longest step %.1f ms%n",
        day.state.restingOrders(), busyNs / requests, garbage / requests, longestNs / 1e6);
  }

  private void step(int intents) {
    day.prepare(intents);
    int inputs = day.inputs.size();
    long bytes = THREADS.getCurrentThreadAllocatedBytes();
    long startNs = System.nanoTime();
    day.apply();
    day.state.saveOrders(512 + inputs, false);
    long tookNs = System.nanoTime() - startNs;
    garbage += THREADS.getCurrentThreadAllocatedBytes() - bytes;
    busyNs += tookNs;
    longestNs = Math.max(longestNs, tookNs);
  }

  private void summarize() {
    Supplier<byte[]> summary = day.state.summary();
    long leastNs = Long.MAX_VALUE;
    long mostNs = 0;
    for (int i = 0; i < SUMMARIES; i++) {
      for (int j = 0; j < 100; j++) {
        step(INTENTS_A_STEP);
      }
      while (!day.state.saveOrders(512, true)) {}
      long startNs = System.nanoTime();
      summary = day.state.summary();
      long tookNs = System.nanoTime() - startNs;
      leastNs = Math.min(leastNs, tookNs);
      mostNs = Math.max(mostNs, tookNs);
    }
    long takenNs = System.nanoTime();
    byte[] bytes = summary.get();
    long encodedNs = System.nanoTime();
    day.state = new GatewayState(bytes, day);
    System.out.printf(
        "a summary of %d KB: taken in %.1f to %.1f ms, encoded in %.0f, loaded in %.0f%n",
        bytes.length >> 10,
        leastNs / 1e6,
        mostNs / 1e6,
        (encodedNs - takenNs) / 1e6,
        (System.nanoTime() - encodedNs) / 1e6);
  }

  private void halt() {
    busyNs = longestNs = 0;
    for (int strategy = 0; strategy < BusyDay.STRATEGIES; strategy++) {
      day.inputs.add(new Input.Halt(strategy, CancelScope.ALL));
    }
    step(0);
    long firstNs = longestNs;
    longestNs = 0;
    while (day.state.restingOrders() > 0) {
      step(0);
    }
    System.out.printf(
        "a halt: %d ms; first step %.1f ms, longest other %.1f%n",
        busyNs / 1_000_000, firstNs / 1e6, longestNs / 1e6);
  }
}
