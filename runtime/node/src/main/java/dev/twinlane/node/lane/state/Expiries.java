package dev.twinlane.node.lane.state;

/**
 * Notices that a strategy's intents are all cancelled unsent, even if the cause keeps changing.
 * Times are log time. It only advises the status, so no summary keeps it.
 */
public final class Expiries {
  private static final long LASTING_NS = 1_000_000_000L;

  /** A cancellation that is this old says nothing of the next intent. */
  private static final long RECENT_NS = 2_000_000_000L;

  /** Cancellations that lie further apart are separate mishaps, however rarely it sends. */
  private static final long LONGEST_GAP_NS = 120_000_000_000L;

  /** How often the present run has paused for longer than {@link #RECENT_NS}, and the last time. */
  private int gaps;

  private long gapNs;
  private long firstNs;
  private long lastNs;

  void onTaken() {
    gaps = 0;
    firstNs = 0;
    lastNs = 0;
  }

  void onCancelled(long timeNs) {
    if (lastNs != 0 && timeNs - lastNs > RECENT_NS) {
      gapNs = timeNs - lastNs;
      gaps = gapNs > LONGEST_GAP_NS ? 0 : gaps + 1;
    }
    firstNs = lastNs == 0 || timeNs - lastNs > RECENT_NS ? timeNs : firstNs;
    lastNs = timeNs;
  }

  public boolean goOn(long timeNs) {
    if (gaps >= 2) {
      return timeNs - lastNs <= 2 * gapNs;
    }
    return lastNs - firstNs >= LASTING_NS && timeNs - lastNs <= RECENT_NS;
  }
}
