package dev.twinlane.gateway.session;

import dev.twinlane.io.MalformedException;
import java.util.TreeMap;

/**
 * Puts one connection's messages into the venue's order. Those beyond a gap are kept, because a
 * replay leaves out what belongs to the session, such as a Reject or an echo.
 */
final class Arrivals<T> {
  private static final int MOST_EARLY = 1 << 16;

  private final Taker<T> taker;
  private final TreeMap<Long, T> early = new TreeMap<>();
  private long expected;
  private long filledTo;

  /** Takes the venue's numbers in order. */
  interface Taker<T> {
    /** Returns whether to go on. */
    boolean take(long number, T message);

    /** The venue says that nothing from {@code from} up to but excluding {@code to} matters. */
    void skip(long from, long to);
  }

  Arrivals(long expected, Taker<T> taker) {
    this.expected = expected;
    this.taker = taker;
  }

  long expected() {
    return expected;
  }

  boolean hasGap() {
    return !early.isEmpty();
  }

  /** Returns the highest number that has come, while there is a gap. */
  long highest() {
    return early.lastKey();
  }

  void add(long number, T message) {
    if (number == expected && early.isEmpty() && filledTo <= expected) {
      taker.take(expected++, message);
    } else if (number >= expected) {
      early.putIfAbsent(number, message);
      MalformedException.check(
          early.size() <= MOST_EARLY, "it sends on, and leaves a gap unfilled");
      drain();
    }
  }

  /** A GapFill that starts beyond the number expected vouches for nothing before it. */
  void fillGap(long number, long next) {
    if (number <= expected) {
      filledTo = Math.max(filledTo, next);
      drain();
    }
  }

  private void drain() {
    while (true) {
      T message = early.remove(expected);
      if (message != null) {
        if (!taker.take(expected++, message)) {
          return;
        }
      } else if (expected < filledTo) {
        long from = expected;
        expected = early.isEmpty() ? filledTo : Math.min(filledTo, early.firstKey());
        taker.skip(from, expected);
      } else {
        return;
      }
    }
  }
}
