package dev.twinlane.node.worker;

import dev.twinlane.engine.Replica;
import dev.twinlane.engine.Stopwatch;
import dev.twinlane.io.Environment;
import dev.twinlane.node.WorkerHooks;

/**
 * Times a few of one replica's callbacks, to learn its load and whether it is slow. It passes
 * between threads with the replica.
 *
 * <p>What a callback takes beyond an allowance is debt, and quick callbacks pay it off. While there
 * is debt, every callback is timed. One callback can add only a part of the debt that makes a
 * replica slow, so a pause, a page fault or a preemption never does.
 */
final class CallbackTimer implements Stopwatch {
  private static final int CALLBACKS_A_SAMPLE = 2;
  private static final long ALLOWANCE_NS = 50_000;
  private static final long LONGEST_COUNTED_NS = 1_000_000;
  private static final long SLOW_DEBT_NS = 4 * LONGEST_COUNTED_NS;

  /** A slow replica starts with this much, and is quick again once it has paid it all. */
  private static final long MOST_DEBT_NS = 5 * LONGEST_COUNTED_NS;

  /** Code runs in the interpreter at first, dozens of times slower. */
  private static final long COLD_ALLOWANCE_NS = 400_000;

  private static final long COLD_CALLBACKS = 500;
  private static final long LOAD_WINDOW_NS = 2_000_000_000L;

  private final Environment environment;
  private final WorkerHooks hooks;
  private final Replica replica;
  private final Runnable turnedSlow;
  private int samplesLeft;
  private long startNs;
  private long debtNs;
  private boolean slow;
  private double typicalNs;
  private long windowNs;
  private long windowCallbacks;
  private double load;

  /** {@code turnedSlow} runs inside a callback's delivery, on whichever thread that is. */
  CallbackTimer(Environment environment, WorkerHooks hooks, Replica replica, Runnable turnedSlow) {
    this.environment = environment;
    this.hooks = hooks;
    this.replica = replica;
    this.turnedSlow = turnedSlow;
    sample(0);
  }

  boolean slow() {
    return slow;
  }

  /** Returns how many cores the replica has lately needed to keep up with log time. */
  double load() {
    return load;
  }

  /** Has the next callbacks timed. {@code timeNs} is the log time reached, or 0 if unknown. */
  void sample(long timeNs) {
    samplesLeft = CALLBACKS_A_SAMPLE;
    replica.time(this);
    if (timeNs != 0 && (windowNs == 0 || timeNs - windowNs >= LOAD_WINDOW_NS)) {
      long callbacks = replica.callbacks() - windowCallbacks;
      load = windowNs == 0 ? 0 : callbacks * typicalNs / (timeNs - windowNs);
      windowNs = timeNs;
      windowCallbacks += callbacks;
    }
  }

  @Override
  public void start() {
    startNs = environment.nowNs();
  }

  @Override
  public boolean stop() {
    long tookNs = hooks.callbackNs(replica, environment.nowNs() - startNs);
    // An outlier counts for little, but a lasting change is followed within a hundred samples.
    typicalNs += (Math.min((double) tookNs, 4 * typicalNs + 1000) - typicalNs) / 16;
    debtNs += Math.min(tookNs, LONGEST_COUNTED_NS) - allowanceNs();
    debtNs = Math.max(0, Math.min(debtNs, MOST_DEBT_NS));
    if (!slow && debtNs > SLOW_DEBT_NS) {
      slow = true;
      debtNs = MOST_DEBT_NS;
      turnedSlow.run();
    }
    slow &= debtNs > 0;
    samplesLeft = Math.max(0, samplesLeft - 1);
    return debtNs > 0 || samplesLeft > 0;
  }

  /** It is halved for a slow replica, so that one near the line does not come and go. */
  private long allowanceNs() {
    if (slow) {
      return ALLOWANCE_NS / 2;
    }
    return replica.callbacks() < COLD_CALLBACKS ? COLD_ALLOWANCE_NS : ALLOWANCE_NS;
  }
}
