package dev.twinlane.bench.aeron;

import dev.twinlane.lab.scenario.Scenario;
import java.util.Locale;

/** Where a member stands. The ordinal is its member ID. */
enum Place {
  NORTH,
  SOUTH,
  WITNESS;

  String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  long roundTripNs(Place other, Scenario.Links links) {
    if (this != WITNESS && other != WITNESS) {
      return links.northSouthNs();
    }
    return this == NORTH || other == NORTH ? links.northWitnessNs() : links.southWitnessNs();
  }
}
