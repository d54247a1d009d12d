package dev.twinlane.io;

/**
 * The cluster versions that a release speaks. A cluster's version stands in each of its logs, and
 * fixes the rules of replay and what may be written.
 *
 * @param release its name
 * @param oldest the lowest under which it can run. It reads older logs, and raises them to this
 * @param newest the highest that it knows
 */
public record Versions(String release, int oldest, int newest) {
  /** What this build speaks. */
  public static final Versions OWN = new Versions("0.7.0", 5, 6);

  /**
   * Returns the version under which a leader goes on. An existing log keeps its own where it can,
   * since a node of the former release may have to follow it.
   */
  public int toLead(int logged, boolean logIsNew) {
    return logIsNew ? newest : Math.max(logged, oldest);
  }

  /** Returns whether there is a version under which both can run. */
  public boolean overlap(Versions other) {
    return oldest <= other.newest && other.oldest <= newest;
  }

  /**
   * Throws {@link BadInputException} unless it knows a version.
   *
   * @param knownFrom the release that logged it, or empty if that is not recorded
   */
  public void requireKnown(long version, String knownFrom) {
    if (version > newest) {
      String needed =
          knownFrom.isEmpty() ? "a later release" : "release " + knownFrom + " or later";
      throw new BadInputException(
          "the data is at cluster version %s, which %s does not know: install %s"
              .formatted(version, describe(), needed));
    }
  }

  public String describe() {
    String range = oldest == newest ? "version " + newest : "versions " + oldest + " to " + newest;
    return "release " + release + " (" + range + ")";
  }
}
