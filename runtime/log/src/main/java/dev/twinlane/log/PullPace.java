package dev.twinlane.log;

/**
 * How much the witness sends for one pull. Its links may be narrow, and a site that hears no
 * heartbeat behind the batches takes it for gone. So each answer is sized, by the time until the
 * next request, to hold the link for half the failure timeout, or a quarter if nothing waits for
 * it.
 */
final class PullPace {
  private static final long FIRST_BYTES = 64 << 10;
  private static final long LEAST_BYTES = 16 << 10;
  private static final int MOST_GROWTH = 4;
  private static final int LAPSED_TIMEOUTS = 10;

  private final Limits limits;
  private long bytes = FIRST_BYTES;
  private long askedNs;

  /** The round trip before these answers began to queue. */
  private long idleNs;

  PullPace(Limits limits) {
    this.limits = limits;
  }

  int bytes() {
    return (int) bytes;
  }

  /**
   * Takes note of a request.
   *
   * @param sentBytes the size of the last answer. Only a full one is followed up at once.
   */
  void onPull(long sentBytes, long roundTripNs, boolean awaited, long nowNs) {
    long sinceNs = nowNs - askedNs;
    if (sentBytes < bytes || sinceNs > 2 * roundTripNs + LAPSED_TIMEOUTS * limits.timeoutNs) {
      idleNs = roundTripNs;
    } else {
      idleNs = Math.min(idleNs, roundTripNs);
      // The eighth allows for a far link's jitter.
      long holdNs = limits.timeoutNs / (awaited ? 2 : 4) + idleNs / 8;
      long fitsBytes = sentBytes * holdNs / Math.max(1, sinceNs - idleNs);
      bytes = Math.max(LEAST_BYTES, Math.min(fitsBytes, MOST_GROWTH * bytes));
      bytes = Math.min(bytes, limits.windowBytes);
    }
    askedNs = nowNs;
  }
}
