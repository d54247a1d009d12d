package dev.twinlane.engine;

import dev.twinlane.api.Context;
import java.util.Objects;

/** A strategy's timers: a deadline for each, and a word with a bit for each that is set. */
final class Timers {
  static final int WORDS = 1 + Context.TIMERS;

  private static final int ARMED = 0;
  private static final int DEADLINES = 1;

  private final Region words;

  /** No timer is due before this. It spares most clock entries a read from main memory. */
  private long quietUntilNs = Long.MIN_VALUE;

  Timers(Region words) {
    this.words = words;
  }

  Region words() {
    quietUntilNs = Long.MIN_VALUE; // the caller may write them
    return words;
  }

  void set(int timer, long atNs) {
    quietUntilNs = Math.min(quietUntilNs, atNs);
    words.set(ARMED, words.get(ARMED) | bit(timer));
    words.set(DEADLINES + timer, atNs);
  }

  long quietUntilNs() {
    return quietUntilNs;
  }

  /** Sets a timer again for its last deadline. */
  void restore(int timer) {
    set(timer, words.get(DEADLINES + timer));
  }

  void cancel(int timer) {
    words.set(ARMED, words.get(ARMED) & ~bit(timer));
  }

  /**
   * Returns a bit for each timer that is set for {@code nowNs} or earlier. No callback may be
   * running.
   */
  long due(long nowNs) {
    if (nowNs < quietUntilNs) {
      return 0;
    }
    quietUntilNs = nextNs();
    long due = 0;
    for (long rest = words.get(ARMED); rest != 0; rest &= rest - 1) {
      if (words.get(DEADLINES + Long.numberOfTrailingZeros(rest)) <= nowNs) {
        due |= Long.lowestOneBit(rest);
      }
    }
    return due;
  }

  /** Returns the earliest deadline, or {@code Long.MAX_VALUE} if no timer is set. */
  long nextNs() {
    long armed = words.get(ARMED);
    return armed == 0 ? Long.MAX_VALUE : words.get(DEADLINES + earliest(armed));
  }

  /** Returns the timer with the earliest deadline among some; the lowest number breaks a tie. */
  int earliest(long timers) {
    int earliest = Long.numberOfTrailingZeros(timers);
    for (long rest = timers; rest != 0; rest &= rest - 1) {
      int timer = Long.numberOfTrailingZeros(rest);
      if (words.get(DEADLINES + timer) < words.get(DEADLINES + earliest)) {
        earliest = timer;
      }
    }
    return earliest;
  }

  static long bit(int timer) {
    return 1L << Objects.checkIndex(timer, Context.TIMERS);
  }
}
