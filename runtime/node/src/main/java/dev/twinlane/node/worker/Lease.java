package dev.twinlane.node.worker;

import dev.twinlane.io.Environment;
import dev.twinlane.node.venue.Venue;
import dev.twinlane.wire.Settings;

/** A worker's lease in one lane. */
final class Lease {
  private final Environment environment;
  private final Venue venue;
  private final long durationNs;
  private long holder;
  private long expiresNs;

  Lease(Environment environment, Venue venue, Settings settings) {
    this.environment = environment;
    this.venue = venue;
    // The leader waits for the whole lease. The tenth kept back allows for clocks that drift apart.
    this.durationNs = settings.leaseNs() * 9 / 10;
  }

  /** The renewal that {@code asker} asked for at {@code askedNs} is committed. */
  void confirm(long asker, long askedNs) {
    if (asker == venue.session()) {
      long untilNs = askedNs + durationNs;
      expiresNs = asker == holder ? Math.max(expiresNs, untilNs) : untilNs;
      holder = asker;
    }
  }

  /** Returns when the latest renewal that is known to be committed was asked for. */
  long askedNs() {
    return expiresNs - durationNs;
  }

  long expiresNs() {
    return expiresNs;
  }

  /** Reads the clock afresh, since the process may have been paused a moment ago. */
  boolean valid() {
    return holder != 0
        && holder == venue.session()
        && venue.clock().soundSince(askedNs())
        && environment.nowNs() < expiresNs;
  }
}
