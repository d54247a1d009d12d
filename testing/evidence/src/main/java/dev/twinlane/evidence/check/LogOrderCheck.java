package dev.twinlane.evidence.check;

import dev.twinlane.evidence.Arrival;
import dev.twinlane.evidence.Listings;
import dev.twinlane.evidence.Replayed;
import dev.twinlane.output.Spelling;
import dev.twinlane.wire.OrderIds;
import dev.twinlane.wire.VenueSymbols;
import java.util.Arrays;

/** P3: the orders that each venue took rise in log order, strategy by strategy. */
public final class LogOrderCheck extends Check {
  private final Listings listings;
  private final long[][] lastIds;
  private long taken;

  public LogOrderCheck(Replayed log, Listings listings) {
    super(Promise.P3);
    this.listings = listings;
    lastIds = new long[log.strategies.size()][VenueSymbols.MAX_VENUES];
  }

  @Override
  public void onOrder(Arrival.OfOrder order) {
    if (order.taken()) {
      taken++;
      long[] last = lastIds[order.at().strategy().index()];
      int venue = listings.venueOf(order);
      if (order.id() < last[venue]) {
        breach(
            order.at(),
            "had its order "
                + place(order.id())
                + " taken after its later order "
                + place(last[venue]));
      }
      last[venue] = Math.max(last[venue], order.id());
    }
  }

  private static String place(long id) {
    return OrderIds.position(id) + "." + OrderIds.ordinal(id);
  }

  @Override
  String conclude() {
    return Spelling.count(taken)
        + " orders of "
        + Spelling.count(
            Arrays.stream(lastIds).filter(ids -> Arrays.stream(ids).anyMatch(id -> id > 0)).count())
        + " strategies arrived in the order in which they were decided";
  }
}
