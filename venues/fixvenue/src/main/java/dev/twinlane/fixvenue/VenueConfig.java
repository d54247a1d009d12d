package dev.twinlane.fixvenue;

import dev.twinlane.exchange.ExchangeConfig;
import dev.twinlane.market.Market;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.Pricing;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * All that fixes the venue's behaviour.
 *
 * @param exchange its market, the length of its one day, its delay and its luck
 * @param symbols the tickers of the market's symbols, by number
 * @param port on the loopback address
 * @param sites what its record calls a client, by the client's IP address
 * @param directory where it keeps its sessions' stores and its journal
 */
public record VenueConfig(
    ExchangeConfig exchange,
    List<String> symbols,
    int port,
    String compId,
    List<String> logins,
    List<String> dataLogins,
    Map<String, String> sites,
    Path directory) {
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
