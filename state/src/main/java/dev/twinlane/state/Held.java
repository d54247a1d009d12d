package dev.twinlane.state;

/**
 * A strategy's sound snapshots, as the background thread tells the agent.
 *
 * @param needsCheck whether a slot should be read back before the next snapshot
 */
record Held(long older, long newer, boolean needsCheck) {
  static final Held UNKNOWN = new Held(0, 0, true);
}
