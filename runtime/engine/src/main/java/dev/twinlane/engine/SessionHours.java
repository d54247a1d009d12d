package dev.twinlane.engine;

import dev.twinlane.wire.TradingHours;
import dev.twinlane.wire.VenueSymbols;

/** The latest {@link TradingHours}, in a replica's memory. */
final class SessionHours {
  static final int WORDS = 2 * VenueSymbols.MAX_VENUES;

  private final Region words;

  SessionHours(Region words) {
    this.words = words;
  }

  void set(TradingHours hours) {
    for (int venue = 0; venue < VenueSymbols.MAX_VENUES; venue++) {
      words.update(2L * venue, hours.at(venue).openNs());
      words.update(2L * venue + 1, hours.at(venue).closeNs());
    }
  }

  long openNs(int symbolId) {
    return words.get(2L * VenueSymbols.venueOf(symbolId));
  }

  long closeNs(int symbolId) {
    return words.get(2L * VenueSymbols.venueOf(symbolId) + 1);
  }
}
