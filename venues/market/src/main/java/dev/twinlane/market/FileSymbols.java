package dev.twinlane.market;

import dev.twinlane.io.BadInputException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Checks the symbols that files take from their names. Names that differ only in a date or in the
 * kind of data would make several symbols of one, and leave each day's position behind.
 */
final class FileSymbols {
  /** A month, a kind of data, or punctuation. */
  private static final Pattern TRIMMINGS =
      Pattern.compile("20\\d\\d-\\d\\d|(agg)?trades?|quotes?|bookticker|[-. ]");

  private final Map<String, Path> byStem = new HashMap<>();

  /** Takes a file that has been read. */
  void check(Path file, Recording read) {
    String symbol = symbolOf(file);
    if (!read.notes.contains(QuoteReader.noteOfNoSymbol(symbol))) {
      return;
    }
    String undated = FileDate.without(symbol).toLowerCase(Locale.ROOT);
    Path alike = byStem.putIfAbsent(TRIMMINGS.matcher(undated).replaceAll(""), file);
    if (alike != null && !symbolOf(alike).equals(symbol)) {
      throw new BadInputException(
          "%s and %s have no column of symbols, so their names would make the two symbols %s and %s. Begin each name with its symbol and an underscore, as in AAPL_2024-01-31.csv"
              .formatted(alike, file, symbolOf(alike), symbol));
    }
  }

  private static String symbolOf(Path file) {
    return TextFile.symbolOf(String.valueOf(file.getFileName()));
  }
}
