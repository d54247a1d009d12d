package dev.twinlane.gateway.session;

import dev.twinlane.gateway.FixSettings;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.SymbolTable;
import java.util.List;
import java.util.function.Supplier;

/** The venues that only take orders, and whose symbols get the ticks of one venue's tickers. */
record Borrowers(Tickers lender, List<Tickers> venues) {
  /** Finds those among all venues that take a lender's prices. */
  static Borrowers of(
      Tickers tickers, FixSettings lender, List<FixSettings> all, Supplier<SymbolTable> logged) {
    return new Borrowers(
        tickers,
        all.stream()
            .filter(other -> other.borrowsPricesOf(lender))
            .map(other -> new Tickers(other, logged))
            .toList());
  }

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
