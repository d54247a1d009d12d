package dev.twinlane.admin.client;

import dev.twinlane.gateway.FixSettings;
import dev.twinlane.io.BadInputException;
import dev.twinlane.server.ClusterConfig;
import dev.twinlane.server.Venue;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.Ticks;
import dev.twinlane.wire.VenueSymbols;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The market's symbols, by name and by number. */
public final class SymbolNames implements SymbolLookup {
  private final List<Venue.Listing> listings;
  private final Map<String, Integer> numbers = new HashMap<>();
  private final int count;
  private final @Nullable Venue venue;

  /** Whether digits alone could be meant as a ticker, as they are in Tokyo or Hong Kong. */
  private final boolean digitsMayBeAName;

  public SymbolNames(@Nullable ClusterConfig config) {
    this(config, List.of(), false);
  }

  /** Knows a market's symbols, and nothing else of it. */
  public static SymbolNames of(List<String> listed) {
    return new SymbolNames(null, listed, false);
  }

  private SymbolNames(
      @Nullable ClusterConfig config, List<String> otherwise, boolean namesAreElsewhere) {
    venue = config == null ? null : Venue.of(config).orElse(null);
    listings = venue == null ? List.of(new Venue.Listing("", 0, otherwise)) : venue.listings();
    count =
        venue == null && otherwise.isEmpty() ? Ticks.MAX_SYMBOLS : listings.get(0).symbols().size();
    for (Venue.Listing listing : listings) {
      for (int index = 0; index < listing.symbols().size(); index++) {
        String name = listing.symbols().get(index);
        numbers.putIfAbsent(name, listing.first() + index);
        if (!listing.venue().isEmpty()) {
          numbers.putIfAbsent(
              FixSettings.qualified(listing.venue(), name), listing.first() + index);
        }
      }
    }
    digitsMayBeAName =
        namesAreElsewhere || numbers.keySet().stream().anyMatch(name -> name.matches("\\d+"));
  }

  /** Symbols go by their numbers if the market's file is only on the exchange's host. */
  public static SymbolNames orNumbers(@Nullable ClusterConfig config) {
    try {
      return new SymbolNames(config);
    } catch (BadInputException elsewhere) {
      return new SymbolNames(null, List.of(), true);
    }
  }

  /**
   * Returns the numbers, in the order given and without repeats. A text may list several with
   * commas between, unless it is a ticker as it stands.
   */
  public int[] numbers(String option, List<String> symbols) {
    return split(symbols).mapToInt(symbol -> number(option, symbol)).distinct().toArray();
  }

  /** Like {@link #numbers}, but a ticker that names no venue stands for itself at every venue. */
  public IntStream everywhere(String option, List<String> symbols) {
    return split(symbols)
        .flatMapToInt(
            text ->
                namesakes(text.strip()).isEmpty()
                    ? IntStream.of(number(option, text))
                    : namesakes(text.strip()).stream().mapToInt(number -> number));
  }

  /** Returns what {@link #everywhere} reads as these symbols. */
  public List<String> spellingEverywhere(Collection<Integer> symbols) {
    Set<Integer> all = Set.copyOf(symbols);
    return symbols.stream()
        .map(
            number -> {
              if (listings.size() == 1 || listed(number) == null) {
                return spelling(number);
              }
              String ticker = FixSettings.plain(venue(number), name(number));
              return all.containsAll(namesakes(ticker))
                  ? ticker
                  : FixSettings.qualified(venue(number), ticker);
            })
        .distinct()
        .toList();
  }

  private List<Integer> namesakes(String ticker) {
    return listings.stream()
        .flatMap(
            listing ->
                Stream.ofNullable(numbers.get(FixSettings.qualified(listing.venue(), ticker))))
        .toList();
  }

  private Stream<String> split(List<String> symbols) {
    return symbols.stream()
        .flatMap(
            text ->
                numbers.containsKey(text.strip())
                    ? Stream.of(text)
                    : Stream.of(text.split(",", -1)));
  }

  public int number(String option, String given) {
    String symbol = given.strip();
    int number = numbers.getOrDefault(symbol, -1);
    if (number < 0 && digitsMayBeAName && symbol.matches("\\d+")) {
      String cause =
          venue == null
              ? "may be a ticker, but the market's file is not on this host"
              : "is no symbol of the market";
      throw new BadInputException(
          "%s: '%s' %s; a feed number is written #%s".formatted(option, symbol, cause, symbol));
    } else if (number < 0 && symbol.matches("#?\\d{1,9}")) {
      number = Integer.parseInt(symbol.replace("#", ""));
    }
    if (number < 0 || (number >= count && listed(number) == null)) {
      throw new BadInputException(
          option
              + ": '"
              + symbol
              + "' is neither a symbol of the market nor a number below "
              + count);
    }
    return number;
  }

  /**
   * Returns the deployment that follows another, with the names, tick sizes and lot sizes of
   * today's market. One that has never had them gains them only along with some other change.
   */
  public Deployment describe(Deployment next, Deployment before) {
    boolean untouched = before.instruments().isEmpty() && next.isSameAs(before);
    return next.retired() || untouched
        ? next
        : next.with(draft -> draft.describeSymbols(this::instrument));
  }

  private Optional<Instrument> instrument(int number) {
    String name = listed(number);
    return venue == null || name == null ? Optional.empty() : Optional.of(venue.instrument(name));
  }

  /** Returns what {@link #number} reads as this symbol. */
  public String spelling(int number) {
    return listed(number) == null && digitsMayBeAName ? "#" + number : name(number);
  }

  /** Returns the ticker that a text is, if need be in capitals. */
  public Optional<String> ticker(String text) {
    return ticker(text, "");
  }

  /** Likewise, by the names that one venue uses, unless that is empty. */
  public Optional<String> ticker(String text, String atVenue) {
    return Stream.of(text, text.toUpperCase(Locale.ROOT))
        .map(plain -> atVenue.isEmpty() ? plain : FixSettings.qualified(atVenue, plain))
        .flatMap(known -> Stream.ofNullable(numbers.get(known)))
        .map(this::name)
        .findFirst();
  }

  public String name(int number) {
    String name = listed(number);
    return name == null ? Integer.toString(number) : name;
  }

  @Override
  public String apply(int number) {
    return name(number);
  }

  @Override
  public String venue(int number) {
    int place = VenueSymbols.venueOf(number);
    return place < listings.size() ? listings.get(place).venue() : "";
  }

  private @Nullable String listed(int number) {
    Venue.Listing listing =
        listings.get(Math.min(VenueSymbols.venueOf(number), listings.size() - 1));
    int index = number - listing.first();
    return index < listing.symbols().size() ? listing.symbols().get(index) : null;
  }
}
