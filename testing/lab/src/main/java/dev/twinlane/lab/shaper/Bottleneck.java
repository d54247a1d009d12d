package dev.twinlane.lab.shaper;

/** A wire of limited bandwidth that several connections take turns on. One thread owns it. */
final class Bottleneck {
  /** How long one turn lasts, and so how long a heartbeat waits behind each bulk sender. */
  static final long TURN_NS = 1_000_000;

  private static final int PACKET_BYTES = 1500;

  private final double nsPerByte;
  private long busyUntilNs;

  Bottleneck(long bitsPerSecond) {
    nsPerByte = 8e9 / bitsPerSecond;
  }

  int turnBytes() {
    return (int) Math.max(PACKET_BYTES, TURN_NS / nsPerByte);
  }

  /** Queues bytes for the wire and returns when the last of them has left. */
  long occupy(long nowNs, int bytes) {
    busyUntilNs = Math.max(busyUntilNs, nowNs) + (long) Math.ceil(bytes * nsPerByte);
    return busyUntilNs;
  }
}
