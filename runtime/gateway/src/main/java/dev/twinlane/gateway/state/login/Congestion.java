package dev.twinlane.gateway.state.login;

/**
 * Remembers when an echo may have waited behind a login's own traffic. No rule of the log asks, so
 * no summary has this, and the two sites may differ.
 */
final class Congestion {
  /** A flood is a {@link Login#WINDOW} of the venue's messages within this time. */
  private static final long FLOOD_NS = 500_000_000L;

  /** By then, two echoes have gone that a backlog did not delay. */
  private static final long AFTERMATH_NS = 2_000_000_000L;

  private long countedFrom;
  private long countedFromNs;
  private long floodedUntilNs;
  private long delayedUntilNs;

  void onTime(long timeNs, boolean backlogged, long nextIncoming) {
    if (Math.abs(nextIncoming - countedFrom) >= Login.WINDOW) {
      floodedUntilNs = timeNs - countedFromNs < FLOOD_NS ? timeNs + FLOOD_NS : floodedUntilNs;
      countedFrom = nextIncoming;
      countedFromNs = timeNs;
    }
    delayedUntilNs = backlogged || explainsSilence(timeNs) ? timeNs + AFTERMATH_NS : delayedUntilNs;
  }

  /** Returns whether an answer may be on its way behind many reports. */
  boolean explainsSilence(long timeNs) {
    return timeNs < floodedUntilNs;
  }

  boolean explainsSlowness(long timeNs) {
    return timeNs < delayedUntilNs;
  }
}
