package dev.twinlane.node.lane.state;

/**
 * Notices that a strategy's intents are all cancelled unsent, even if the cause keeps changing.
 * Times are log time. It only advises the status, so no summary keeps it.
 */
public final class Expiries {
  private static final long LASTING_NS = 1_000_000_000L;

  /** A cancellation that is this old says nothing of the next intent. */
  private static final long RECENT_NS = 2_000_000_000L;

  private long firstNs;
  private long lastNs;

  void onTaken() {
    firstNs = 0;
    lastNs = 0;
  }

  void onCancelled(long timeNs) {
    firstNs = lastNs == 0 || timeNs - lastNs > RECENT_NS ? timeNs : firstNs;
    lastNs = timeNs;
  }

  public boolean goOn(long timeNs) {
    return lastNs - firstNs >= LASTING_NS && timeNs - lastNs <= RECENT_NS;
  }
}
