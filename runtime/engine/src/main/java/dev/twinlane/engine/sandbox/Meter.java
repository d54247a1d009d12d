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
  private static final long LEAST_WORK = 20_000_000;
  private static final long WORK_PER_STEP = 4;
  private static final long TOO_DEEP = Long.MIN_VALUE / 2;
  private static final ThreadLocal<Meter> CURRENT = ThreadLocal.withInitial(Meter::new);

  /** Found by thread number, several times faster than a {@link ThreadLocal}. A race is a miss. */
  private static final @Nullable Meter[] RECENT = new Meter[256];

  private final Thread owner = Thread.currentThread();

  /** Once negative, it stays so until {@link #reset}. */
  private long stepsLeft = EVENT_STEPS;

  private int depth;

  /** For what the JDK and the API do for the code, which version 1 of the rules leaves free. */
  private long workLeft;

  private boolean countsWork;
  private @Nullable VirtualMachineError swallowed;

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

  /** Returns whether the calling thread made this meter, and so has it as its {@link #current}. */
  public boolean isOfThisThread() {
    return Thread.currentThread().equals(owner);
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

  /** Charges like {@link #allocate}, for a method reference. */
  public static void allocateByReference(int elements) {
    if (current().countsWork) {
      allocate(elements);
    }
  }

  /** Ends the callback before it makes a text that it could not pay for. */
  static void afford(long characters) {
    Meter meter = current();
    if (meter.countsWork && characters > meter.stepsLeft / STEPS_PER_ELEMENT) {
      throw meter.exhaust();
    }
  }

  /** Ends the callback, whatever its code catches. Returns what to throw. */
  BudgetExceeded exhaust() {
    stepsLeft = Math.min(stepsLeft, -1);
    return overrun();
  }

  /** Makes this the meter of the calling thread too, which works while the owner waits for it. */
  void adopt() {
    CURRENT.set(this);
  }

  boolean countsWork() {
    return countsWork;
  }

  /** Charges a call, and returns the depth to go back to. */
  public int enter() {
    nest();
    step();
    return depth++;
  }

  private void nest() {
    if (depth >= MAX_DEPTH && stepsLeft >= 0) {
      stepsLeft = TOO_DEEP;
    }
  }

  /** Like {@link #enter}, for a method that only the JDK or the API can call again and again. */
  public int enterFromLibrary() {
    if (!countsWork) {
      return depth;
    }
    nest();
    spend(1);
    return depth++;
  }

  /** Charges for a pass over some elements. One pass over any amount of state is affordable. */
  public static void pass(long elements) {
    current().spend(Math.min(Math.max(0, elements), LEAST_WORK / 2));
  }

  /**
   * Like {@link #pass}, for elements that are made, of which there may be too many for one call.
   */
  static void passAll(long elements) {
    current().spend(elements);
  }

  private void spend(long work) {
    workLeft -= work;
    if (countsWork && workLeft < 0 && stepsLeft >= 0) {
      stepsLeft = -1;
    }
    check();
  }

  /** Notes what a handler has caught, so that it cannot hide that the machine has failed. */
  public void caught(Throwable thrown) {
    if (thrown instanceof VirtualMachineError error && countsWork) {
      swallowed = error;
      stepsLeft = -1;
    }
  }

  public void unwindTo(int outerDepth) {
    depth = outerDepth;
  }

  /** Begins a callback. {@code countsWork} says whether version 2 of the rules is in force. */
  public void reset(long steps, boolean countsWork) {
    this.countsWork = countsWork;
    workLeft = LEAST_WORK + WORK_PER_STEP * steps;
    swallowed = null;
    stepsLeft = steps;
    depth = 0;
  }

  public boolean isSpent() {
    return stepsLeft < 0;
  }

  public void check() {
    if (isSpent()) {
      throw overrun();
    }
  }

  private BudgetExceeded overrun() {
    if (swallowed != null) {
      throw swallowed;
    }
    return new BudgetExceeded(
        stepsLeft <= TOO_DEEP ? "more than " + MAX_DEPTH + " nested calls" : "too many steps");
  }
}
