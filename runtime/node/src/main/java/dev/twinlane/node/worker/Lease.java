package dev.twinlane.node.worker;

import dev.twinlane.io.Environment;
import dev.twinlane.node.link.Confirmation;
import dev.twinlane.node.venue.RoundTrips;
import dev.twinlane.node.venue.Venue;

/** A worker's lease in one lane. The leader chooses its length anew for each renewal. */
final class Lease {
  private final Environment environment;
  private final Venue venue;
  private final RoundTrips renewals = new RoundTrips();
  private long holder;
  private long askedNs;
  private long expiresNs;

  Lease(Environment environment, Venue venue) {
    this.environment = environment;
    this.venue = venue;
  }

  void confirm(Confirmation confirmation) {
    // A confirmation for another session may be from before a restart, when the clock had another
    // origin.
    boolean own = confirmation.holder != 0 && confirmation.holder == venue.session();
    if (own && confirmation.askedNs > askedNs) {
      renewals.onAnswered(confirmation.askedNs, environment.nowNs());
      holder = confirmation.holder;
      askedNs = confirmation.askedNs;
      // The leader waits for the whole length. The tenth kept back allows for clocks that drift.
      expiresNs = askedNs + confirmation.lengthNs * 9 / 10;
    }
  }

  RoundTrips renewals() {
    return renewals;
  }

  /** Returns when the latest renewal that is confirmed was asked for. */
  long askedNs() {
    return askedNs;
  }

  long expiresNs() {
    return expiresNs;
  }

  /** Reads the clock afresh, since the process may have been paused a moment ago. */
  boolean valid() {
    return holder != 0
        && holder == venue.session()
        && venue.clock().soundSince(askedNs)
        && environment.nowNs() < expiresNs;
  }
}
