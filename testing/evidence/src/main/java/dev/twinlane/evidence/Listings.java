package dev.twinlane.evidence;

import dev.twinlane.io.BadInputException;
import dev.twinlane.wire.VenueSymbols;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** Which venue lists each symbol. Without {@code listings.csv}, one venue lists them all. */
public final class Listings {
  private final Map<String, Integer> venues = new HashMap<>();

  Listings(Path directory) throws IOException {
    if (Files.exists(directory.resolve(MeterTable.LISTINGS.file))) {
      MeterTable.LISTINGS.read(directory, this::add);
    }
  }

  public int venueOf(Arrival.OfOrder order) {
    return venues.isEmpty() ? 0 : venueOf(order.at().row().text("symbol"));
  }

  public int venueOf(String symbol) {
    return venues.getOrDefault(symbol, 0);
  }

  private void add(Row row) {
    long venue = row.number("venue");
    if (venue < 0 || venue >= VenueSymbols.MAX_VENUES) {
      throw new BadInputException(row.place() + ": there is no venue " + venue);
    }
    venues.put(row.text("symbol"), (int) venue);
  }
}
