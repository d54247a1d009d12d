package dev.twinlane.log.store;

/**
 * An operator's request to read some of the archive's files back, because the other copy is about
 * to go. A large archive takes longer than a command waits, so a repeated request neither restarts
 * a pass, nor starts one soon after the last.
 */
public final class ReadBackPass {
  /** How much is read at a time. */
  public static final int STEP_BYTES = 32 << 20;

  /** Leaves the thread and the disk to others between two steps. */
  public static final long PAUSE_NS = 50_000_000;

  /** A pass holds for so many times as long as it took. */
  private static final int HOLDS_FOR = 10;

  /** What the next look at the files does for it. */
  public enum Step {
    NONE,
    BEGIN,
    GO_ON
  }

  private Step next = Step.NONE;
  private long askedNs;
  private long holdsUntilNs;

  public void ask(long nowNs) {
    if (next == Step.NONE && nowNs >= holdsUntilNs) {
      next = Step.BEGIN;
      askedNs = nowNs;
    }
  }

  public Step next() {
    return next;
  }

  public boolean underWay() {
    return next != Step.NONE;
  }

  /** Takes the outcome of a step: how many files are still unread. */
  public void onStep(Step taken, int unread, long nowNs) {
    if (taken != Step.NONE) {
      next = unread > 0 ? Step.GO_ON : Step.NONE;
      holdsUntilNs = nowNs + HOLDS_FOR * (nowNs - askedNs);
    }
  }

  /** Starts afresh, since the directory could not be read. That time does not count. */
  public void onFailure(long nowNs) {
    next = underWay() ? Step.BEGIN : Step.NONE;
    askedNs = nowNs;
    holdsUntilNs = 0;
  }
}
