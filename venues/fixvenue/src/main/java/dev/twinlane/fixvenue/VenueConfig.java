package dev.twinlane.fixvenue;

import dev.twinlane.exchange.ExchangeConfig;
import dev.twinlane.market.Market;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.Pricing;
import dev.twinlane.wire.VenueSymbols;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * All that fixes the venue's behaviour.
 *
 * @param exchange its market, the length of its one day, its delay and its luck
 * @param symbols the tickers of the market's symbols, by number
 * @param share which of those symbols it lists
 * @param ports on the loopback address. Every login may use each.
 * @param dropCopyLogins each gets a copy of every report that changes an order
 * @param sites what its record calls a client, by the client's IP address
 * @param directory where it keeps its sessions' stores and its journal
 */
public record VenueConfig(
    ExchangeConfig exchange,
    List<String> symbols,
    Share share,
    List<Integer> ports,
    String compId,
    List<String> logins,
    List<String> dataLogins,
    List<String> dropCopyLogins,
    VenueRules rules,
    Map<String, String> sites,
    Path directory) {
  /** Several venues take a market's symbols in turn, so that each has some busy ones. */
  public record Share(int venue, int venues) {
    public static final Share ALL = new Share(0, 1);

    /** Returns the number that a cluster at so many venues has for one of the market's symbols. */
    public static int numberOf(int symbol, int venues) {
      return VenueSymbols.first(symbol % venues) + symbol / venues;
    }

    /** The reverse of {@link #numberOf}. */
    public static int symbolOf(int number, int venues) {
      return number % VenueSymbols.PER_VENUE * venues + VenueSymbols.venueOf(number);
    }

    public boolean has(int symbol) {
      return symbol % venues == venue;
    }
  }

  List<String> allLogins() {
    return Stream.of(logins, dataLogins, dropCopyLogins).flatMap(List::stream).toList();
  }

  /** Returns the numbers of the symbols that it lists, by ticker. */
  Map<String, Integer> listed() {
    Map<String, Integer> numbers = new HashMap<>();
    for (int symbol = share.venue; symbol < symbols.size(); symbol += share.venues) {
      numbers.put(symbols.get(symbol), symbol);
    }
    return numbers;
  }

  /** Returns each symbol's pricing by its ticker. */
  Function<String, Pricing> pricings(Market market) {
    Map<String, Pricing> all = new HashMap<>();
    for (Instrument listed : exchange.market().listings()) {
      if (!listed.plain()) {
        all.put(symbols.get(market.symbols().indexOf(listed.name())), listed.pricing());
      }
    }
    return ticker -> all.getOrDefault(ticker, Pricing.USUAL);
  }
}
