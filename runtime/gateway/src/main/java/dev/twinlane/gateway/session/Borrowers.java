package dev.twinlane.gateway.session;

import dev.twinlane.gateway.FixSettings;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.SymbolTable;
import dev.twinlane.wire.VenueSymbols;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

  /** Returns, for each symbol of these venues that gets ticks, the lender's that gives them. */
  Map<Integer, Integer> pairs(int firstSymbol) {
    Map<Integer, Integer> pairs = new HashMap<>();
    for (int index = 0; index < venues.size(); index++) {
      for (int symbol = firstSymbol; symbol < firstSymbol + VenueSymbols.PER_VENUE; symbol++) {
        pairs.put(twinAt(index, symbol), symbol);
      }
    }
    pairs.remove(-1);
    return pairs;
  }

  /** Returns a number that rises with each change of a symbol at any of the venues. */
  long revision() {
    long revision = lender.revision();
    for (int index = 0; index < venues.size(); index++) {
      revision = Math.max(revision, venues.get(index).revision());
    }
    return revision;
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
