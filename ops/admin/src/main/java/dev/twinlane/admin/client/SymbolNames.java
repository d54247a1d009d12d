package dev.twinlane.admin.client;

import dev.twinlane.gateway.FixSettings;
import dev.twinlane.io.BadInputException;
import dev.twinlane.server.ClusterConfig;
import dev.twinlane.server.Venue;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.Lineage;
import dev.twinlane.wire.Pricing;
import dev.twinlane.wire.SymbolTable;
import dev.twinlane.wire.Ticks;
import dev.twinlane.wire.VenueSymbols;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The market's symbols, by name and by number. */
public final class SymbolNames implements SymbolLookup {
  private final List<Venue.Listing> listings;
  private final Map<String, Integer> numbers = new HashMap<>();
  private final Map<Integer, Pricing> pricings = new ConcurrentHashMap<>();
  private final int count;
  private final @Nullable Venue venue;
  private final SymbolTable table;
  private final boolean namesAreElsewhere;

  /** Whether digits alone could be meant as a ticker, as they are in Tokyo or Hong Kong. */
  private final boolean digitsMayBeAName;

  public SymbolNames(@Nullable ClusterConfig config) {
    this(config == null ? null : Venue.of(config).orElse(null), List.of(), false);
  }

  /** Knows a market's symbols, and nothing else of it. */
  public static SymbolNames of(List<String> listed) {
    return new SymbolNames(null, listed, false);
  }

  private SymbolNames(@Nullable Venue venue, List<String> otherwise, boolean namesAreElsewhere) {
    this(
        venue,
        venue == null ? List.of(new Venue.Listing("", 0, otherwise)) : venue.listings(),
        SymbolTable.EMPTY,
        namesAreElsewhere);
  }

  private SymbolNames(
      @Nullable Venue venue,
      List<Venue.Listing> listings,
      SymbolTable table,
      boolean namesAreElsewhere) {
    this.venue = venue;
    this.listings = listings;
    this.table = table;
    this.namesAreElsewhere = namesAreElsewhere;
    List<String> first = listings.get(0).symbols();
    count = venue == null && first.isEmpty() ? Ticks.MAX_SYMBOLS : first.size();
    table.instruments().forEach((number, one) -> addName(one.name(), number));
    all().forEach(number -> addName(Objects.requireNonNull(listed(number)), number));
    Lineage.forEachFormerName(table.instruments(), this::addName);
    digitsMayBeAName =
        namesAreElsewhere || numbers.keySet().stream().anyMatch(name -> name.matches("\\d+"));
  }

  private void addName(String name, int number) {
    numbers.putIfAbsent(name, number);
    if (!venue(number).isEmpty()) {
      numbers.putIfAbsent(FixSettings.qualified(venue(number), name), number);
    }
  }

  /** Returns these symbols with some that operators have listed or changed. */
  public SymbolNames with(SymbolTable changes) {
    return changes.instruments().isEmpty()
        ? this
        : new SymbolNames(venue, listings, table.plus(changes), namesAreElsewhere);
  }

  public SymbolTable table() {
    return table;
  }

  /** Returns the venue that has these symbols, if that is known. */
  public Optional<Venue> market() {
    return Optional.ofNullable(venue);
  }

  /** Returns the numbers of all symbols that have a name. */
  public IntStream all() {
    return IntStream.concat(
        listings.stream()
            .flatMapToInt(one -> IntStream.range(one.first(), one.first() + one.symbols().size())),
        table.instruments().keySet().stream()
            .mapToInt(number -> number)
            .filter(number -> configured(number) == null));
  }

  /** Returns the names of the FIX venues, or one empty name. */
  public List<String> venues() {
    return listings.stream().map(Venue.Listing::venue).toList();
  }

  /**
   * Returns the number for a new symbol. They count down, so that the configured list can still
   * grow.
   */
  public int freeNumber(String atVenue) {
    Venue.Listing listing = listings.get(venues().indexOf(atVenue));
    int end = listing.first() + listing.symbols().size();
    // The simulated exchange's symbols may fill the ranges of several venues.
    int within =
        atVenue.isEmpty()
            ? Math.min(end + SymbolTable.MOST_SYMBOLS, Ticks.MAX_SYMBOLS - 1)
            : listing.first();
    return IntStream.iterate(
            VenueSymbols.first(VenueSymbols.venueOf(within) + 1) - 1,
            number -> number >= end,
            number -> number - 1)
        .filter(number -> !table.instruments().containsKey(number))
        .findFirst()
        .orElseThrow(() -> new BadInputException("the venue has no room for another symbol"));
  }

  /** Returns the symbol that is called so now. */
  public OptionalInt current(String name) {
    Integer number = numbers.get(name);
    boolean current =
        number != null
            && FixSettings.plain(venue(number), name)
                .equals(FixSettings.plain(venue(number), name(number)));
    return number != null && current ? OptionalInt.of(number) : OptionalInt.empty();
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

  /**
   * Returns the listings of one share. A ticker that names no venue means every venue's, but a
   * former name counts only if no symbol has it now.
   */
  public List<Integer> listingsOf(String option, String given) {
    String name = given.strip();
    List<Integer> all = namesakes(name);
    List<Integer> current =
        all.stream()
            .filter(one -> current(FixSettings.qualified(venue(one), name)).isPresent())
            .toList();
    return all.isEmpty() ? List.of(number(option, name)) : current.isEmpty() ? all : current;
  }

  /** Returns a ticker with its venue, which {@link #listingsOf} reads as this symbol alone. */
  public String listingName(int number) {
    return FixSettings.qualified(venue(number), FixSettings.plain(venue(number), name(number)));
  }

  /** Returns the symbols that have, or have had, a ticker that this one has or has had. */
  public Stream<Integer> kinOf(int number) {
    Stream<String> former =
        instrument(number).stream().flatMap(one -> one.lineage().formerNames().stream());
    return Stream.concat(Stream.of(name(number)), former)
        .flatMap(name -> namesakes(FixSettings.plain(venue(number), name)).stream())
        .filter(other -> !venue(other).equals(venue(number)));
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
    return (next.retired() && !before.retired()) || untouched
        ? next
        : next.with(draft -> draft.describeSymbols(this::instrument));
  }

  public Optional<Instrument> instrument(int number) {
    String name = configured(number);
    return Optional.ofNullable(table.instruments().get(number))
        .or(
            () ->
                venue == null || name == null
                    ? Optional.empty()
                    : Optional.of(venue.instrument(name)));
  }

  @Override
  public Pricing pricing(int number) {
    return pricings.computeIfAbsent(
        number, any -> instrument(number).map(Instrument::pricing).orElse(Pricing.USUAL));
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

  /** Returns a name that no other symbol has. */
  public String name(int number) {
    String name = listed(number);
    if (name == null) {
      return Integer.toString(number);
    }
    boolean taken = numbers.getOrDefault(name, number) != number && !venue(number).isEmpty();
    return taken ? FixSettings.qualified(venue(number), name) : name;
  }

  @Override
  public String firstName(int number) {
    Instrument changed = table.instruments().get(number);
    List<String> former = changed == null ? List.of() : changed.lineage().formerNames();
    return former.isEmpty() ? name(number) : former.get(0);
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
    Instrument changed = table.instruments().get(number);
    return changed == null ? configured(number) : changed.name();
  }

  private @Nullable String configured(int number) {
    Venue.Listing listing =
        listings.get(Math.min(VenueSymbols.venueOf(number), listings.size() - 1));
    int index = number - listing.first();
    return index < listing.symbols().size() ? listing.symbols().get(index) : null;
  }
}
