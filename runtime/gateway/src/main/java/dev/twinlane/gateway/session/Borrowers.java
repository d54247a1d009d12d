package dev.twinlane.gateway.session;

import dev.twinlane.wire.Instrument;
import java.util.List;

/** The venues that only take orders, and whose symbols get the ticks of one venue's tickers. */
record Borrowers(Tickers lender, List<Tickers> venues) {
  /** Returns the symbol that stands for the lender's at one of the venues, or -1. */
  int twinAt(int index, int symbol) {
    Instrument lent = lender.instrument(symbol);
    if (lent == null) {
      return -1;
    }
    int twin = venues.get(index).number(lent.name());
    Instrument own = venues.get(index).instrument(twin);
    return own != null
            && own.name().equals(lent.name())
            && own.pricing().storesAs(lent.pricing())
            && !own.lineage().delisted()
        ? twin
        : -1;
  }
}
