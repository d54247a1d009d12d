package dev.twinlane.wire;

/**
 * How symbols are numbered behind a gateway. Each venue has a range of its own, so that adding a
 * symbol or a venue moves no other symbol.
 */
public final class VenueSymbols {
  public static final int MAX_VENUES = 16;
  public static final int PER_VENUE = Ticks.MAX_SYMBOLS / MAX_VENUES;

  private VenueSymbols() {}

  /** Returns the number of a venue's first symbol. Venues are counted from 0. */
  public static int first(int venue) {
    return venue * PER_VENUE;
  }

  /** Returns the venues of some symbols, as bits. */
  public static int venuesOf(int[] symbols) {
    int venues = 0;
    for (int symbol : symbols) {
      venues |= 1 << venueOf(symbol);
    }
    return venues;
  }

  /** Returns whether a venue is among some, which are given as bits, or as 0 for all. */
  public static boolean isAmong(int venue, int venues) {
    return venues == 0 || (venues >>> venue & 1) != 0;
  }

  public static int venueOf(int symbol) {
    return Math.max(0, symbol) / PER_VENUE;
  }
}
