package dev.twinlane.node.venue;

import org.agrona.collections.LongArrayQueue;

/** Times requests that are answered in order, or not at all. */
public final class RoundTrips {
  private static final int MOST_UNANSWERED = 1024;

  private final LongArrayQueue unanswered = new LongArrayQueue();
  private long lastNs;

  public void onSent(long nowNs) {
    if (unanswered.size() < MOST_UNANSWERED) {
      unanswered.addLong(nowNs);
    }
  }

  /** The request of {@code sentNs} is answered, so no earlier one will be. */
  public void onAnswered(long sentNs, long nowNs) {
    lastNs = nowNs - sentNs;
    while (!unanswered.isEmpty() && unanswered.peekLong() <= sentNs) {
      unanswered.pollLong();
    }
  }

  /** Returns how long the last answer took. */
  public long lastNs() {
    return lastNs;
  }

  /** Returns by how much the next answer is already later than that, or 0. */
  public long overdueNs(long nowNs) {
    return unanswered.isEmpty() ? 0 : Math.max(0, nowNs - unanswered.peekLong() - lastNs);
  }

  /** Returns the least that a round trip can be taking now. */
  public long presentNs(long nowNs) {
    return lastNs + overdueNs(nowNs);
  }
}
