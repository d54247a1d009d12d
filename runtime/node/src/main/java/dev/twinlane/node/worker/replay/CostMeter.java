package dev.twinlane.node.worker.replay;

/** What one strategy's entries have lately cost. It passes between threads with the replica. */
public final class CostMeter {
  /** The estimate follows about this much of the latest work. */
  private static final double REMEMBERED_NS = 2_000_000;

  /** So long a step between two looks at the clock would hold up the lane's other strategies. */
  private static final long LONG_STEP_NS = 200_000;

  /** A page fault makes one step long, but seldom this many within a window. */
  private static final int TOO_MANY_LONG_STEPS = 4;

  private static final long COSTLY_ENTRY_NS = 50_000;
  private static final long WINDOW_NS = 500_000_000;
  private static final long LEAST_WINDOW_LOG_NS = 10_000_000;

  /** A replica runs on one thread at a time, and waits a little between its turns. */
  private static final double OVERLOAD_CORES = 0.95;

  // A new strategy is taken to be costly, so that its first entries are timed one by one.
  private double recentNs = COSTLY_ENTRY_NS / 2.0;
  private double recentEntries = 1;

  private int longSteps;
  private long windowStartNs;
  private long windowLogNs;
  private long windowBusyNs;
  private double load;
  private int overloadedWindows;

  /** Notes that some entries took a time, between two looks at the clock. */
  void add(int entries, long tookNs) {
    if (recentNs > REMEMBERED_NS) {
      recentNs /= 2;
      recentEntries /= 2;
    }
    recentNs += (double) tookNs;
    recentEntries += entries;
    windowBusyNs += tookNs;
    longSteps += tookNs > LONG_STEP_NS ? 1 : 0;
  }

  /** Notes the log time that the replica has reached, or 0 if that is not known. */
  void reached(long logTimeNs, long nowNs) {
    if (nowNs - windowStartNs < WINDOW_NS || logTimeNs == 0) {
      return;
    }
    if (windowLogNs != 0) {
      load =
          (double) windowBusyNs / (double) Math.max(LEAST_WINDOW_LOG_NS, logTimeNs - windowLogNs);
      overloadedWindows = load > OVERLOAD_CORES ? Math.min(2, overloadedWindows + 1) : 0;
    }
    longSteps /= 2;
    windowStartNs = nowNs;
    windowLogNs = logTimeNs;
    windowBusyNs = 0;
  }

  double entryNs() {
    return recentNs / recentEntries;
  }

  /** Returns whether single callbacks are too long to run on the lane's thread. */
  boolean hasLongCallbacks() {
    return longSteps >= TOO_MANY_LONG_STEPS || recentNs > COSTLY_ENTRY_NS * recentEntries;
  }

  /** Returns how many cores the replica has lately needed to keep up with log time. */
  public double load() {
    return load;
  }

  /** Returns whether it has needed more than a core for two windows, which no one pause causes. */
  public boolean overloaded() {
    return overloadedWindows == 2;
  }
}
