package dev.twinlane.fixvenue;

/** Counts how often the venue itself was late. It is used under the venue's lock. */
final class Lag {
  /** A look at the sockets that ends within this time did not wait for what it found. */
  static final long AT_ONCE_NS = 50_000;

  private static final long LATE_NS = 1_000_000;

  private long messages;
  private long lateMessages;
  private long worstNs;

  /** Takes messages that may have lain at their socket for up to {@code blindNs}. */
  void onRead(int count, long blindNs) {
    messages += count;
    if (count > 0 && blindNs > LATE_NS) {
      lateMessages += count;
      worstNs = Math.max(worstNs, blindNs);
    }
  }

  FixVenues.Pace pace(long ticksLeftOut) {
    return new FixVenues.Pace(messages, lateMessages, worstNs, ticksLeftOut);
  }
}
