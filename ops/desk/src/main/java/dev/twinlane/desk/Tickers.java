package dev.twinlane.desk;

import dev.twinlane.admin.client.SymbolNames;
import dev.twinlane.io.BadInputException;

/** Keeps a number that was typed in the wrong place from passing for some symbol's feed number. */
final class Tickers {
  private Tickers() {}

  /** Returns the text, or throws {@link BadInputException} at digits that are no ticker. */
  static String checked(Desk desk, String given) {
    String text = given.strip();
    if (text.matches("\\d+") && desk.symbols().ticker(text).isEmpty()) {
      SymbolNames symbols = desk.knownSymbols().fresh();
      if (symbols.ticker(text).isEmpty() && symbols.all().findAny().isPresent()) {
        throw new BadInputException(
            "'%s' is no symbol of the market; a feed number is written #%s".formatted(text, text));
      }
    }
    return given;
  }
}
