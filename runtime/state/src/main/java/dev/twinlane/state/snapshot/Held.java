package dev.twinlane.state.snapshot;

/**
 * A strategy's sound snapshots, as the background thread tells the agent.
 *
 * @param trusted the newest that is marked as trusted
 * @param needsCheck whether a slot should be read back before the next snapshot
 */
record Held(long older, long newer, long trusted, boolean needsCheck) {
  static final Held UNKNOWN = new Held(0, 0, 0, true);

  Held withoutOlder() {
    return new Held(0, newer, trusted == newer ? trusted : 0, true);
  }

  Held withTrusted(long position) {
    return new Held(older, newer, position, needsCheck);
  }

  /** Returns whether a snapshot at or below {@code position} would become the newest trusted. */
  boolean gainsTrustAt(long position) {
    return (newer <= position ? newer : older <= position ? older : 0) > trusted;
  }
}
