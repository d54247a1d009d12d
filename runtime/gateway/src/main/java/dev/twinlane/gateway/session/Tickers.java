package dev.twinlane.gateway.session;

import dev.twinlane.gateway.FixSettings;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.Pricing;
import dev.twinlane.wire.SymbolTable;
import dev.twinlane.wire.VenueSymbols;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** One venue's instruments under its own names: as configured, and as the log has changed them. */
final class Tickers {
  private static final Pattern PUNCTUATION = Pattern.compile("[^\\p{Alnum}]");

  private final FixSettings venue;
  private final Supplier<SymbolTable> logged;
  private final Int2ObjectHashMap<Instrument> bySymbol = new Int2ObjectHashMap<>();
  private final Map<String, Integer> numbers = new HashMap<>();
  private final Map<String, Set<Integer>> bearers = new HashMap<>();
  private final Map<String, Set<Integer>> byLetters = new HashMap<>();
  private SymbolTable table = SymbolTable.EMPTY;
  private SymbolTable changes = SymbolTable.EMPTY;
  private long revision;
  private boolean anyScaled;

  Tickers(FixSettings venue, Supplier<SymbolTable> logged) {
    this.venue = venue;
    this.logged = logged;
    venue.tickers().forEach(one -> put(venue.firstSymbol() + bySymbol.size(), one));
  }

  @Nullable Instrument instrument(int symbol) {
    catchUp();
    return bySymbol.get(symbol);
  }

  /** Returns the symbol that has or had a ticker, or -1. */
  int number(String ticker) {
    catchUp();
    return numbers.getOrDefault(ticker, -1);
  }

  /** Returns each symbol that has or had a ticker. */
  Set<Integer> bearers(String ticker) {
    catchUp();
    return bearers.getOrDefault(ticker, Set.of());
  }

  /** Returns each symbol whose ticker is or was a text, but for case and punctuation. */
  Set<Integer> spelledLike(String text) {
    catchUp();
    return text.isEmpty() ? Set.of() : byLetters.getOrDefault(letters(text), Set.of());
  }

  private static String letters(String ticker) {
    return PUNCTUATION.matcher(ticker).replaceAll("").toUpperCase(Locale.ROOT);
  }

  /** Returns whether a price cannot be read without knowing its instrument. */
  boolean isAnyScaled() {
    catchUp();
    return anyScaled;
  }

  long revision() {
    catchUp();
    return revision;
  }

  /** Returns what the log has changed, as of the last {@link #revision}. */
  SymbolTable changes() {
    return changes;
  }

  @SuppressWarnings(
      "ReferenceEquality") // Each order asks, and a table is replaced when it changes.
  private void catchUp() {
    if (logged.get() == table) {
      return;
    }
    table = logged.get();
    Map<Integer, Instrument> own = new TreeMap<>(table.after(revision).instruments());
    own.keySet().removeIf(symbol -> VenueSymbols.venueOf(symbol) != venue.number());
    own.replaceAll((symbol, one) -> one.called(venue.plain(one.name())));
    own.forEach(this::put);
    changes = changes.plus(new SymbolTable(own));
    revision = changes.revision();
  }

  private void put(int symbol, Instrument instrument) {
    bySymbol.put(symbol, instrument);
    instrument
        .lineage()
        .formerNames()
        .forEach(name -> numbers.putIfAbsent(venue.plain(name), symbol));
    numbers.put(instrument.name(), symbol);
    Stream.concat(
            instrument.lineage().formerNames().stream().map(venue::plain),
            Stream.of(instrument.name()))
        .forEach(
            name -> {
              bearers.computeIfAbsent(name, any -> new TreeSet<>()).add(symbol);
              byLetters.computeIfAbsent(letters(name), any -> new TreeSet<>()).add(symbol);
            });
    anyScaled |= !instrument.pricing().storesAs(Pricing.USUAL);
  }
}
