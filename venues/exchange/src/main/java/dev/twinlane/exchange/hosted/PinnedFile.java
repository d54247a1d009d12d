package dev.twinlane.exchange.hosted;

import dev.twinlane.market.RecordedMarket;
import java.util.List;

/**
 * What a market's file held when its cluster was configured. A symbol's number is its rank in the
 * file, and the log and the books know only numbers, so no other file may give them names.
 *
 * @param digest of all that is played, in hexadecimal
 * @param symbols the names, by number
 */
public record PinnedFile(String digest, List<String> symbols) {
  public PinnedFile {
    symbols = List.copyOf(symbols);
  }

  static PinnedFile of(RecordedMarket market) {
    return new PinnedFile(Long.toHexString(market.digest()), market.symbols());
  }
}
