package dev.twinlane.state.snapshot;

/**
 * A strategy's sound snapshots, as the background thread tells the agent.
 *
 * @param trusted the newest that is marked as trusted
 * @param proven the newest that both replicas vouch for
 * @param needsCheck whether a slot should be read back before the next snapshot
 */
record HeldSnapshots(long older, long newer, long trusted, long proven, boolean needsCheck) {
  static final HeldSnapshots UNKNOWN = new HeldSnapshots(0, 0, 0, 0, true);

  /** Returns what is left while the next snapshot is written. See {@link SlotPair#toRenew}. */
  HeldSnapshots withoutRenewed() {
    long kept = trusted != 0 ? trusted : newer;
    return new HeldSnapshots(0, kept, trusted, proven == kept ? proven : 0, true);
  }

  HeldSnapshots withMarksOf(HeldSnapshots marked) {
    return new HeldSnapshots(
        older, newer, marked.trusted, marked.proven, needsCheck || marked.needsCheck);
  }

  /**
   * Returns whether a snapshot at or below {@code position} would become the newest with a proof.
   */
  boolean gainsTrustAt(long position, Proof proof) {
    return (newer <= position ? newer : older <= position ? older : 0)
        > (proof == Proof.TWINS ? proven : trusted);
  }
}
