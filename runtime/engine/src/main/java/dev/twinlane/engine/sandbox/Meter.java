package dev.twinlane.engine.sandbox;

import org.jspecify.annotations.Nullable;

/**
 * Counts the steps and depth of the strategy code that runs on one thread. It is public only so
 * that rewritten bytecode can call it.
 */
public final class Meter {
  public static final long EVENT_STEPS = 50_000_000;
  static final int MAX_DEPTH = 200;

  private static final long STEPS_PER_ELEMENT = 4;
  private static final long HEADER_ELEMENTS = 4;
  private static final long TOO_DEEP = Long.MIN_VALUE / 2;
  private static final ThreadLocal<Meter> CURRENT = ThreadLocal.withInitial(Meter::new);

  /** Found by thread number, several times faster than a {@link ThreadLocal}. A race is a miss. */
  private static final @Nullable Meter[] RECENT = new Meter[256];

  private final Thread owner = Thread.currentThread();

  /** Once negative, it stays so until {@link #reset}. */
  private long stepsLeft = EVENT_STEPS;

  private int depth;

  private Meter() {}

  public static Meter current() {
    Thread thread = Thread.currentThread();
    int place = (int) thread.getId() & (RECENT.length - 1);
    Meter meter = RECENT[place];
    if (meter == null || !thread.equals(meter.owner)) {
      meter = CURRENT.get();
      RECENT[place] = meter;
    }
    return meter;
  }

  /** Charges one turn of a loop. */
  public void step() {
    stepsLeft--;
    check();
  }

  /** Charges for a new array or object, so that one event's garbage stays near 100 MB at most. */
  public static void allocate(int elements) {
    Meter meter = current();
    meter.stepsLeft -= STEPS_PER_ELEMENT * (Math.max(elements, 0) + HEADER_ELEMENTS);
    meter.check();
  }

  /** Charges a call, and returns the depth to go back to. */
  public int enter() {
    if (depth >= MAX_DEPTH && stepsLeft >= 0) {
      stepsLeft = TOO_DEEP;
    }
    step();
    return depth++;
  }

  public void unwindTo(int outerDepth) {
    depth = outerDepth;
  }

  public void reset(long steps) {
    stepsLeft = steps;
    depth = 0;
  }

  public void check() {
    if (stepsLeft < 0) {
      throw new BudgetExceeded(
          stepsLeft <= TOO_DEEP ? "more than " + MAX_DEPTH + " nested calls" : "too many steps");
    }
  }
}
