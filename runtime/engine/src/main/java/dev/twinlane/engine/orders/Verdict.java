package dev.twinlane.engine.orders;

import dev.twinlane.api.Denial;
import dev.twinlane.api.Reason;

/**
 * How a manual request stands, or what last kept a flatten from closing a position.
 *
 * @param denial the limit that it met, if it is {@link Fate#DENIED}
 * @param reason what the venue made plain
 */
public record Verdict(Fate fate, Denial denial, Reason reason) {
  /** How many low bits {@link #word} takes. */
  static final int BITS = 19;

  private static final int DENIAL_SHIFT = 6;
  private static final int REASON_SHIFT = 14;

  /** Replicas store the ordinal, so new constants go last. */
  public enum Fate {
    /** A flatten is under way, or waits for a symbol's orders to end. */
    CLOSING,
    /** The intent is saved, and has no outcome yet. */
    SAVED,
    RESTING,
    FILLED,
    CANCELLED,
    REJECTED,
    CANCELLED_UNSENT,
    ADJUSTED,
    FLAT,
    DENIED,
    /** It was held up on its way to the log. */
    TOO_LATE,
    MARKET_CLOSED,
    NOT_SUBSCRIBED,
    RETIRED,
    /** It could make a flatten that is under way overshoot. */
    BEING_FLATTENED,
    /** A report has contradicted the books. */
    BOOKS_IN_DOUBT,
    TIME_UP,
    RESUMED,
    /** A later flatten has taken its place. */
    SUPERSEDED,
    PRICE_OLD,
    PRICE_TOO_FAR,
    /** It repeats a request whose result is no longer kept. */
    FORGOTTEN,
    /** Some shares are not known to lie in an account that it can trade in. */
    ACCOUNT_UNKNOWN
  }

  public static Verdict of(Fate fate) {
    return new Verdict(fate, Denial.NONE, Reason.NONE);
  }

  /** Returns that of an intent that the limits have judged. */
  static Verdict of(Denial denial) {
    return new Verdict(denial == Denial.NONE ? Fate.SAVED : Fate.DENIED, denial, Reason.NONE);
  }

  static Verdict in(long word) {
    int bits = (int) word & ((1 << BITS) - 1);
    return new Verdict(
        Fate.values()[bits & ((1 << DENIAL_SHIFT) - 1)],
        Denial.values()[(bits & ((1 << REASON_SHIFT) - 1)) >>> DENIAL_SHIFT],
        Reason.values()[bits >>> REASON_SHIFT]);
  }

  long word() {
    return fate.ordinal()
        | (long) denial.ordinal() << DENIAL_SHIFT
        | (long) reason.ordinal() << REASON_SHIFT;
  }
}
