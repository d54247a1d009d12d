package dev.twinlane.gateway.state.report;

/**
 * What tells how far a report may be believed. All is zero before cluster version {@link #SINCE}.
 *
 * @param sign how clearly a refusal says that its order is gone
 * @param untotalled whether the report lacks CumQty
 * @param rescaled whether the venue has counted the order's quantities anew, as for a split
 * @param fractional whether CumQty has a fraction, which the report's quantities leave out
 * @param secondhand whether a bust is read from a trade report, whose IDs may be of another series
 */
public record Clues(
    Sign sign,
    Term term,
    boolean untotalled,
    boolean rescaled,
    boolean fractional,
    boolean secondhand) {
  public static final int SINCE = 5;
  public static final Clues NONE = new Clues(Sign.NONE, Term.UNKNOWN, false, false, false, false);

  /** How clearly a message says that an order is gone. The log stores these by position. */
  public enum Sign {
    NONE,
    /** The status Rejected, or "too late", by which a venue may mean only the request. */
    HINT,
    /** Words for an order that is gone, which some venues also use of one that lives. */
    CLAIM,
    PROOF;

    /** Returns whether the two end an order at cluster version 5. See {@link Proofs#isGone}. */
    boolean provesWith(Sign other) {
      return ordinal() + other.ordinal() >= PROOF.ordinal();
    }
  }

  /** How long the venue keeps an order. A later constant overrides an earlier one. */
  public enum Term {
    UNKNOWN,
    DAY,
    LONGER
  }
}
