package dev.twinlane.desk;

import dev.twinlane.admin.client.SymbolNames;
import dev.twinlane.admin.fleet.Outcome;
import dev.twinlane.admin.fleet.Relisting;
import dev.twinlane.admin.fleet.Roster;
import dev.twinlane.desk.http.Reply;
import dev.twinlane.desk.http.Request;
import dev.twinlane.desk.http.Response;
import dev.twinlane.desk.http.Route;
import dev.twinlane.host.Failures;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Codec;
import dev.twinlane.io.MalformedException;
import dev.twinlane.server.Venue;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.InstrumentTerms;
import dev.twinlane.wire.Lineage;
import dev.twinlane.wire.SymbolTable;
import dev.twinlane.wire.Ticks;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** The instruments, and the actions that list and change them. */
public record SymbolRoutes(Desk desk) {
  /** An action on one symbol. */
  interface Wish {
    String symbol();

    /** Returns the table's {@code revision} when the user looked. No later change is replaced. */
    @Nullable Long seenRevision();

    int timeoutSeconds();
  }

  /** A term that is left out stays as it is, or is that of a share. */
  public record Terms(
      String symbol,
      @Nullable BigDecimal tickSize,
      @Nullable Long lotSize,
      @Nullable Double multiplier,
      @Nullable Integer decimals,
      @Nullable Boolean negativePrices,
      int timeoutSeconds,
      @Nullable Long seenRevision)
      implements Wish {
    InstrumentTerms given() {
      return new InstrumentTerms(tickSize, lotSize, multiplier, decimals, negativePrices);
    }
  }

  public record Rename(String symbol, String to, int timeoutSeconds, @Nullable Long seenRevision)
      implements Wish {}

  /** Each {@code oldShares} become {@code newShares}. */
  public record Split(
      String symbol,
      long newShares,
      long oldShares,
      int timeoutSeconds,
      @Nullable Long seenRevision)
      implements Wish {}

  public record Delist(String symbol, int timeoutSeconds, @Nullable Long seenRevision)
      implements Wish {}

  /** A symbol of a backup, by its number there. */
  public record Restore(int number, String instrument, int timeoutSeconds) {
    private static final Codec<Instrument> CODEC = Codec.of(Instrument.class);

    public static Restore of(int number, Instrument saved, int timeoutSeconds) {
      return new Restore(number, HexFormat.of().formatHex(CODEC.toBytes(saved)), timeoutSeconds);
    }

    Instrument saved() {
      try {
        return CODEC.fromBytes(HexFormat.of().parseHex(instrument));
      } catch (IllegalArgumentException | IndexOutOfBoundsException | MalformedException e) {
        throw new BadInputException("only twinlane restore can spell that instrument");
      }
    }
  }

  /** The symbols that commands have listed or changed, for a restore. */
  public record Changed(String table) {
    private static final Codec<SymbolTable> CODEC = Codec.of(SymbolTable.class);

    public SymbolTable read() {
      return CODEC.fromBytes(HexFormat.of().parseHex(table));
    }
  }

  private interface Work {
    Outcome run(Relisting relisting) throws IOException;
  }

  List<Route> routes() {
    return List.of(
        Route.report("/api/symbols", this::list, "symbol", "find", "limit", "fresh"),
        Route.get("/api/symbol/changed", request -> changed()),
        Route.action(
            "/api/symbol/add",
            Terms.class,
            (body, user) -> act(user, body, it -> it.add(body.symbol, body.given()))),
        Route.action(
            "/api/symbol/set",
            Terms.class,
            (body, user) -> act(user, body, it -> it.set(body.symbol, body.given()))),
        Route.action(
            "/api/symbol/rename",
            Rename.class,
            (body, user) -> act(user, body, it -> it.rename(body.symbol, body.to))),
        Route.action(
            "/api/symbol/split",
            Split.class,
            (body, user) ->
                act(user, body, it -> it.split(body.symbol, body.newShares, body.oldShares))),
        Route.action(
            "/api/symbol/delist",
            Delist.class,
            (body, user) -> act(user, body, it -> it.delist(body.symbol))),
        Route.action(
            "/api/symbol/restore",
            Restore.class,
            (body, user) ->
                reply(relisting(user, body.timeoutSeconds).restore(body.number, body.saved()))));
  }

  private Response changed() throws IOException {
    desk.knownSymbols().ask(Duration.ofSeconds(5));
    return Response.json(
        new Changed(HexFormat.of().formatHex(Changed.CODEC.toBytes(desk.symbols().table()))));
  }

  Relisting relisting(String user, int timeoutSeconds) throws IOException {
    return relisting(user, timeoutSeconds, Long.MAX_VALUE);
  }

  private Relisting relisting(String user, int timeoutSeconds, long seenRevision)
      throws IOException {
    int closedDay = desk.knownSymbols().ask(Timeouts.of(timeoutSeconds, 30));
    Roster roster = new FleetRoutes(desk).roster(timeoutSeconds);
    Venue venue =
        desk.symbols()
            .market()
            .orElseThrow(
                () -> new BadInputException("this desk does not know the cluster's market"));
    return new Relisting(roster, venue, closedDay, user, seenRevision);
  }

  private Reply act(String user, Wish wish, Work work) throws IOException {
    long seen = Objects.requireNonNullElse(wish.seenRevision(), Long.MAX_VALUE);
    Relisting relisting = relisting(user, wish.timeoutSeconds(), seen);
    Tickers.checked(desk, wish.symbol());
    return reply(work.run(relisting));
  }

  private Reply reply(Outcome outcome) {
    desk.knownSymbols().fresh();
    return new Reply(
        Map.of("message", String.join("\n", outcome.lines()), "done", outcome.good()),
        outcome::lines,
        outcome.good());
  }

  /** Only a fresh listing asks every strategy what it knows. */
  private Reply list(Request request) throws IOException {
    List<String> gaps = new ArrayList<>();
    Map<Integer, List<String>> behind = Map.of();
    if (request.flag("fresh")) {
      try {
        desk.knownSymbols().ask(Duration.ofSeconds(5));
        behind = Relisting.behind(new FleetRoutes(desk).roster(5));
      } catch (IOException silent) {
        gaps.add("this may be out of date: " + Failures.reason(silent));
      }
    }
    SymbolNames symbols = desk.symbols();
    behind.forEach(
        (symbol, names) ->
            gaps.add(
                "%s has other terms in %s; give symbol set %1$s"
                    .formatted(symbols.name(symbol), String.join(", ", names))));
    Listing listing =
        new Listing("symbol venue tickSize lotSize multiplier decimals negativePrices note", gaps);
    Map<Integer, Instrument> changed = symbols.table().instruments();
    Comparator<Integer> latestFirst =
        Comparator.comparingLong(
            number -> changed.containsKey(number) ? -changed.get(number).lineage().revision() : 0);
    String wanted = request.text("symbol");
    List<String> find =
        List.of(request.text("find").toUpperCase(Locale.ROOT).strip().split("\\s*,\\s*"));
    (wanted.isEmpty() ? symbols.all() : symbols.everywhere("symbol", List.of(wanted)))
        .boxed()
        .filter(number -> finds(find, symbols.name(number), String::contains))
        .sorted(
            Comparator.comparing(
                    (Integer number) -> !finds(find, symbols.name(number), String::equals))
                .thenComparing(latestFirst))
        .limit(request.number("limit", 1, Ticks.MAX_SYMBOLS, Ticks.MAX_SYMBOLS))
        .forEach(
            number ->
                listing
                    .parts()
                    .add(
                        () ->
                            symbols.instrument(number).stream()
                                .map(one -> row(one, symbols.venue(number)))
                                .toList()));
    return listing.reply(
        "symbols", Map.of("total", symbols.all().count(), "revision", symbols.table().revision()));
  }

  private static boolean finds(
      List<String> words, String ticker, BiPredicate<String, String> fits) {
    return words.stream().anyMatch(word -> fits.test(ticker.toUpperCase(Locale.ROOT), word));
  }

  private static @Nullable Object[] row(Instrument one, String venue) {
    Lineage lineage = one.lineage();
    Lineage.Split split = lineage.split();
    List<String> notes = new ArrayList<>();
    if (lineage.delisted()) {
      notes.add("delisted");
    }
    if (!lineage.formerNames().isEmpty()) {
      notes.add("formerly " + String.join(", ", lineage.formerNames()));
    }
    if (split.newShares() != split.oldShares()) {
      notes.add(
          "split %d:%d after day %d".formatted(split.newShares(), split.oldShares(), split.day()));
    }
    return Listing.row(
        one.name(),
        venue.isEmpty() ? null : venue,
        one.exactTickSize().stripTrailingZeros(),
        one.lotSize(),
        one.pricing().exactMultiplier(),
        one.pricing().decimals(),
        one.pricing().signed(),
        notes.isEmpty() ? null : String.join("; ", notes));
  }
}
