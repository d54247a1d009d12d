package dev.twinlane.admin.setup;

import dev.twinlane.admin.toml.Section;
import dev.twinlane.gateway.FixSettings;
import dev.twinlane.gateway.session.FixDataHandler;
import dev.twinlane.server.ClusterConfig;
import dev.twinlane.server.FeedOrigin;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.NamedFeed;
import dev.twinlane.wire.SymbolRanges;
import dev.twinlane.wire.Topology;
import dev.twinlane.wire.VenueSymbols;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads {@code [feeds.NAME]}, which divide the symbols of the venues that have no data of their
 * own.
 */
final class NamedFeedTables {
  static final String DATA_HANDLERS = "data_handlers";

  private static final String COMMON_KEYS = "kind,symbols,venues,log_node";

  private final Section top;
  private final List<FixSettings> venues;
  private final Map<String, Integer> numbers = new HashMap<>();

  /** By symbol, the feed that has it. */
  private final Map<Integer, String> owners = new TreeMap<>();

  final List<NamedFeed> feeds = new ArrayList<>();
  final List<FeedOrigin> origins = new ArrayList<>();

  NamedFeedTables(
      Section top, List<FixSettings> venues, Topology shape, @Nullable ClusterConfig before) {
    this.top = top;
    this.venues = venues;
    // The former release could not read the settings of a cluster that has them.
    boolean usual = before == null || top.has("feeds") || !before.topology().feeds().isEmpty();
    boolean dataHandlers = top.flag(DATA_HANDLERS, usual);
    top.require(
        dataHandlers || !top.has("feeds"), DATA_HANDLERS, "[feeds.NAME] need data_handlers = true");
    if (dataHandlers) {
      feeds.addAll(FixDataHandler.feedsOf(shape, venues));
      origins.addAll(Collections.nCopies(feeds.size(), FeedOrigin.VENUE));
    }
    if (top.has("feeds")) {
      readTables(shape, before == null ? List.of() : before.topology().feeds());
    }
    if (before != null) {
      keepEndpoints(before.topology());
    }
  }

  /** Feeds that exist keep their handlers' numbers, wherever the file has them. New ones follow. */
  private void keepEndpoints(Topology before) {
    Map<String, Integer> handlers = new HashMap<>();
    for (int feed = 1; feed <= before.feeds().size(); feed++) {
      handlers.put(before.feed(feed).name(), before.handlerOf(feed));
    }
    int last = before.handlerOf(before.feeds().size());
    Map<Integer, Map.Entry<NamedFeed, FeedOrigin>> byHandler = new TreeMap<>();
    for (int i = 0; i < feeds.size(); i++) {
      Integer kept = handlers.remove(feeds.get(i).name());
      byHandler.put(kept == null ? ++last : kept, Map.entry(feeds.get(i), origins.get(i)));
    }
    feeds.clear();
    origins.clear();
    byHandler.forEach(
        (handler, one) -> {
          feeds.add(one.getKey().withVacantBefore(handler - feeds.size() - 1));
          origins.add(one.getValue());
        });
  }

  /** The feeds of {@code before} stay on their log nodes, unless the file names others. */
  private void readTables(Topology shape, List<NamedFeed> before) {
    Section tables = top.table("feeds");
    List<String> names = tables.keys();
    top.require(!top.has("feed"), "feeds", "a cluster has [feed] or [feeds.NAME], not both");
    top.require(
        !venues.isEmpty(), "feeds", "feeds need a [venues.NAME], whose symbols they follow");
    top.require(
        !names.isEmpty() && !tables.has("kind"),
        "feeds",
        "give the feed a name, as in [feeds.nasdaq]");
    top.require(
        feeds.size() + names.size() <= NamedFeed.MOST,
        "feeds",
        "a cluster has at most " + NamedFeed.MOST + " feeds");
    for (NamedFeed data : feeds) {
      venues.stream()
          .filter(venue -> data.symbols().has(venue.firstSymbol()))
          .flatMapToInt(NamedFeedTables::symbolsOf)
          .forEach(symbol -> owners.put(symbol, data.name()));
    }
    venues.forEach(venue -> symbolsOf(venue).forEach(one -> numbers.put(listed(one).name(), one)));
    divide(tables, names);
    for (String name : names) {
      int number = feeds.size() + 1;
      int usual =
          before.stream()
              .filter(was -> was.name().equals(name))
              .mapToInt(NamedFeed::logNode)
              .findAny()
              .orElse(shape.logNodeFor(number));
      add(tables, name, tables.table(name).count("log_node", 1, shape.logNodesPerSite(), usual));
    }
  }

  /** Lists of symbols go first, then those of venues, and a feed with neither takes the rest. */
  private void divide(Section tables, List<String> names) {
    for (String name : names) {
      tables.require(
          name.matches("[\\w-]{1,32}"), name, "a feed's name is 1 to 32 letters, digits, - or _");
      Section table = tables.table(name);
      table.require(
          !table.has("symbols") || !table.has("venues"),
          "venues",
          "a feed has symbols or venues, not both");
      table.texts("symbols").forEach(symbol -> claim(table, name, symbol));
    }
    Map<String, String> ofVenue = new HashMap<>();
    for (String name : names) {
      Section table = tables.table(name);
      for (String listed : table.texts("venues")) {
        FixSettings venue = venue(table, listed);
        table.require(
            venue.dataLogins().isEmpty() && venue.session().pricesFrom().isEmpty(),
            "venues",
            listed + " has data_logins or prices_from, and so needs no feed");
        String other = ofVenue.put(listed, name);
        table.require(other == null, "venues", listed + " is already a venue of the feed " + other);
        symbolsOf(venue).forEach(symbol -> owners.putIfAbsent(symbol, name));
      }
    }
    List<String> takers =
        names.stream()
            .filter(name -> !tables.table(name).has("symbols") && !tables.table(name).has("venues"))
            .toList();
    tables.require(
        takers.size() <= 1,
        takers.isEmpty() ? "" : takers.get(takers.size() - 1),
        "only one feed can take the symbols that are left; give the others symbols or venues");
    for (FixSettings venue : venues) {
      for (int symbol : symbolsOf(venue).filter(one -> !owners.containsKey(one)).toArray()) {
        top.require(!takers.isEmpty(), "feeds", listed(symbol).name() + " is in no feed");
        owners.put(symbol, takers.get(0));
      }
    }
  }

  private void claim(Section table, String feed, String symbol) {
    table.require(
        numbers.containsKey(symbol), "symbols", Section.quote(symbol) + " is no venue's symbol");
    String other = owners.put(Objects.requireNonNull(numbers.get(symbol)), feed);
    table.require(other == null, "symbols", symbol + " is already in the feed " + other);
  }

  private FixSettings venue(Section table, String name) {
    return venues.stream()
        .filter(venue -> venue.name().equals(name))
        .findAny()
        .orElseThrow(() -> table.refusal("venues", "no venue is named " + Section.quote(name)));
  }

  private void add(Section tables, String name, int logNode) {
    Section table = tables.table(name);
    SymbolRanges symbols =
        SymbolRanges.of(
            owners.entrySet().stream()
                .filter(owned -> owned.getValue().equals(name))
                .mapToInt(Map.Entry::getKey));
    tables.require(!symbols.bounds().isEmpty(), name, "no symbol is left for the feed " + name);
    List<Instrument> tickers = symbols.stream().mapToObj(this::ticker).toList();
    Set<String> seen = new HashSet<>();
    for (Instrument ticker : tickers) {
      tables.require(
          seen.add(ticker.name()),
          name,
          "the feed %s would have %s at two venues; give each of them a feed of its own"
              .formatted(name, ticker.name()));
    }
    boolean itch = table.text("kind").equals(FeedTable.KIND);
    table.allow((COMMON_KEYS + "," + (itch ? FeedTable.KEYS : OwnFeedTable.KEYS)).split(","));
    feeds.add(
        new NamedFeed(name, itch ? NamedFeed.Kind.ITCH : NamedFeed.Kind.OWN, logNode, symbols));
    origins.add(
        itch
            ? new FeedOrigin(FeedTable.itch(tables, name, tickers, table))
            : new FeedOrigin(OwnFeedTable.read(table, tickers)));
  }

  private static IntStream symbolsOf(FixSettings venue) {
    return IntStream.range(venue.firstSymbol(), venue.firstSymbol() + venue.symbols().size());
  }

  private Instrument listed(int symbol) {
    FixSettings venue = venues.get(VenueSymbols.venueOf(symbol));
    return venue.symbols().get(symbol - venue.firstSymbol());
  }

  /** Returns a symbol under its venue's own name. */
  private Instrument ticker(int symbol) {
    Instrument listed = listed(symbol);
    return listed.called(venues.get(VenueSymbols.venueOf(symbol)).plain(listed.name()));
  }
}
