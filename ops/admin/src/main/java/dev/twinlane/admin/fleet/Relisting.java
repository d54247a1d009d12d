package dev.twinlane.admin.fleet;

import dev.twinlane.admin.client.Operator;
import dev.twinlane.admin.client.SymbolNames;
import dev.twinlane.admin.health.Health;
import dev.twinlane.admin.health.StrategyState;
import dev.twinlane.admin.toml.Listings;
import dev.twinlane.gateway.FixSettings;
import dev.twinlane.host.Failures;
import dev.twinlane.io.BadInputException;
import dev.twinlane.node.admin.DeployMessage;
import dev.twinlane.node.admin.LaneChangeMessage;
import dev.twinlane.server.Venue;
import dev.twinlane.wire.ChangeEntry;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.InstrumentTerms;
import dev.twinlane.wire.Lineage;
import dev.twinlane.wire.SymbolTable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Lists and changes symbols in a running cluster. A change is tried on every strategy that has the
 * symbol, then taken by the venue's table, and then logged for those strategies. A repeat does what
 * is left.
 *
 * @param roster its symbols must be as the venue has just told them
 * @param closedDay see {@link SymbolTable.News}
 * @param who the name that the log records
 * @param seenRevision no change that is later than this revision of the table is replaced
 */
public record Relisting(Roster roster, Venue venue, int closedDay, String who, long seenRevision) {
  private static final Set<StrategyState> STOPPED =
      Set.of(
          StrategyState.RETIRED,
          StrategyState.HALTED,
          StrategyState.PAUSED,
          StrategyState.RUNAWAY,
          StrategyState.SUSPENDED,
          StrategyState.FAULTED);

  /** Lists a symbol, or one that was delisted again. With several venues, its name says which. */
  public Outcome add(String given, InstrumentTerms terms) throws IOException {
    SymbolNames symbols = roster.symbols;
    String at = venueIn(given);
    String ticker = checked(FixSettings.plain(at, given));
    OptionalInt known = current(at, ticker);
    if (known.isPresent()) {
      Instrument before = instrument(known.getAsInt());
      Instrument wanted = terms.change(before);
      require(
          before.lineage().delisted() || wanted.equals(before),
          before.name() + " is listed already, with other terms; change those with symbol set");
      return change(
          known.getAsInt(), wanted.with(wanted.lineage().withDelisted(false)), this::listedWith);
    }
    requireFreeTickers();
    return change(
        symbols.freeNumber(at), terms.create(unique(at, ticker), Listings.USUAL), this::listedWith);
  }

  public Outcome set(String name, InstrumentTerms terms) throws IOException {
    int symbol = roster.symbols.number("symbol", name);
    return change(symbol, terms.change(instrument(symbol)), this::listedWith);
  }

  public Outcome rename(String name, String newName) throws IOException {
    requireFreeTickers();
    int symbol = roster.symbols.number("symbol", name);
    String at = roster.symbols.venue(symbol);
    String ticker = checked(FixSettings.plain(at, newName));
    OptionalInt holder = current(at, ticker);
    require(holder.orElse(symbol) == symbol, "another symbol is named " + ticker);
    Instrument before = instrument(symbol);
    return change(
        symbol,
        holder.isPresent() ? before : renamed(symbol, unique(at, ticker)),
        one -> name + " is named " + one.name() + ".");
  }

  public Outcome delist(String name) throws IOException {
    requireFreeTickers();
    int symbol = roster.symbols.number("symbol", name);
    Instrument before = instrument(symbol);
    return change(
        symbol,
        before.with(before.lineage().withDelisted(true)),
        one -> one.name() + " is delisted.");
  }

  /**
   * Splits a share in this night, in place of any earlier split of the same night. A ticker that
   * names no venue is split at every venue.
   */
  public Outcome split(String name, long newShares, long oldShares) throws IOException {
    Lineage.Split asked = new Lineage.Split(closedDay, newShares, oldShares);
    Map<Integer, Instrument> wanted = new TreeMap<>();
    for (int symbol : roster.symbols.listingsOf("symbol", name)) {
      Instrument before = instrument(symbol);
      require(!before.pricing().signed(), "a symbol whose prices can be negative cannot be split");
      wanted.put(
          symbol, before.with(before.lineage().with(inPlaceOf(before.lineage().split(), asked))));
    }
    require(
        closedDay != SymbolTable.MARKET_OPEN,
        "a symbol is split while the market is closed; mend a split that was missed with set-positions --split");
    Outcome done =
        change(
            wanted,
            one ->
                "%s is split %d:%d after trading day %d.%s"
                    .formatted(
                        one.name(),
                        newShares,
                        oldShares,
                        closedDay,
                        one.lineage().split().reach() == Lineage.Reach.STRATEGIES
                            ? " No group's max_position is converted, since this split predates the end of an upgrade."
                            : ""));
    return Outcome.join(List.of(done, new Outcome(leftOut(wanted.keySet(), asked), true)));
  }

  /** Names what may be the same share at other venues, and is not split alike. */
  private List<String> leftOut(Set<Integer> covered, Lineage.Split split) {
    return covered.stream()
        .flatMap(roster.symbols::kinOf)
        .distinct()
        .filter(other -> !covered.contains(other))
        .filter(
            other -> {
              Lineage.Split its = instrument(other).lineage().split();
              return (its.day() == split.day() && its.changesShares())
                  ? !its.with(split.reach()).equals(split)
                  : split.changesShares();
            })
        .map(
            other ->
                "%s is NOT split with it. If that is the same share, split it too."
                    .formatted(roster.symbols.listingName(other)))
        .toList();
  }

  /** A repeat changes nothing, and no correction converts limits that the first split left. */
  private static Lineage.Split inPlaceOf(Lineage.Split known, Lineage.Split asked) {
    if (known.equals(asked.with(known.reach()))) {
      return known;
    }
    boolean leftGroups =
        known.day() == asked.day()
            && known.reach() == Lineage.Reach.STRATEGIES
            && known.changesShares();
    return leftGroups ? asked : asked.with(Lineage.Reach.GROUPS_TOO);
  }

  /**
   * Takes over a symbol of a backup. While the market is closed, its split counts as this night's.
   */
  public Outcome restore(int symbol, Instrument saved) throws IOException {
    Lineage.Split split = saved.lineage().split();
    Lineage.Split tonight =
        closedDay == SymbolTable.MARKET_OPEN || split.newShares() == split.oldShares()
            ? Lineage.Split.NONE
            : new Lineage.Split(closedDay, split.newShares(), split.oldShares())
                .with(Lineage.Reach.NOTHING);
    roster.symbols.instrument(symbol).ifPresent(saved::checkFollows);
    return change(symbol, saved.with(saved.lineage().with(tonight)), this::listedWith);
  }

  /** Returns, by symbol, the running strategies that know it otherwise than the venue does. */
  public static Map<Integer, List<String>> behind(Roster roster) throws IOException {
    Map<Integer, List<String>> behind = new TreeMap<>();
    for (DeployMessage.Description one :
        roster.describe(roster.all().stream().filter(Roster::isLive).toList(), false)) {
      Deployment now = one.deployment();
      Map<Integer, Instrument> known = now.instrumentsBySymbol();
      for (int symbol : now.symbols()) {
        roster
            .symbols
            .instrument(symbol)
            .filter(listed -> known.isEmpty() ? !listed.plain() : !listed.equals(known.get(symbol)))
            .ifPresent(
                listed -> behind.computeIfAbsent(symbol, any -> new ArrayList<>()).add(now.name()));
      }
    }
    return behind;
  }

  /** Returns the strategies that a change of a symbol has yet to reach. No other can come to. */
  public List<String> unfinished() throws IOException {
    return announce(roster.symbols.table().instruments()).stepsLeft().stream()
        .map(Step::name)
        .toList();
  }

  /**
   * Does what commands that were cut short have left. Returns why some strategies that cannot trade
   * still lack a change, and throws if any other does.
   */
  public List<String> finish() throws IOException {
    Relisting present = announce(roster.symbols.table().instruments());
    if (present.attempt(present.stepsLeft()).isEmpty()) {
      return List.of();
    }
    List<String> failures = new ArrayList<>();
    boolean harmless = true;
    for (Step step : present.stepsLeft()) {
      String failure = present.attempt(List.of(step));
      if (!failure.isEmpty()) {
        failures.add(failure);
        harmless &= present.cannotTrade(step.next());
      }
    }
    if (!harmless) {
      throw new IOException(String.join("; ", failures));
    }
    return failures;
  }

  private String attempt(List<Step> steps) {
    try {
      Rollout rollout = new Rollout(roster, who, steps);
      rollout.rehearse(0);
      Outcome outcome = rollout.commit("knows the symbols");
      return outcome.good() ? "" : String.join(" ", outcome.lines());
    } catch (BadInputException | IOException failure) {
      return Failures.reason(failure);
    }
  }

  private boolean cannotTrade(Deployment strategy) throws IOException {
    var ask = new LaneChangeMessage.GetPassage(strategy.strategy());
    return roster.all().stream()
            .anyMatch(one -> one.number() == strategy.strategy() && STOPPED.contains(one.state()))
        || roster
            .operator
            .askProvenLeader(strategy.lane(), ask, LaneChangeMessage.Passage.class, roster.timeout)
            .crossing()
            .isFrozen();
  }

  /** Logs changes that the venue has taken in every lane, and then looks at the strategies anew. */
  private Relisting announce(Map<Integer, Instrument> changed) throws IOException {
    Operator operator = roster.operator;
    List<Entry> news = new ArrayList<>();
    changed.forEach(
        (symbol, terms) ->
            news.add(new ChangeEntry.Relisted(SymbolTable.EMPTY.plus(symbol, terms))));
    for (int lane = 0; lane < operator.config().topology().lanes(); lane++) {
      operator.command(lane, news, roster.timeout);
    }
    Roster present =
        new Roster(
            operator, operator.surveyWhenLed(roster.timeout), roster.symbols, roster.timeout);
    return new Relisting(present, venue, closedDay, who, seenRevision);
  }

  private List<Step> stepsLeft() throws IOException {
    return steps(roster.symbols.table().instruments(), roster.symbols);
  }

  private Outcome change(int symbol, Instrument wanted, Function<Instrument, String> done)
      throws IOException {
    return change(Map.of(symbol, wanted), done);
  }

  /** Each strategy gets all the symbols' terms in one change. */
  private Outcome change(Map<Integer, Instrument> wanted, Function<Instrument, String> done)
      throws IOException {
    SymbolNames before = roster.symbols;
    SymbolNames after = before;
    Map<Integer, Instrument> changed = new TreeMap<>(wanted);
    for (Map.Entry<Integer, Instrument> one : changed.entrySet()) {
      Optional<Instrument> known = before.instrument(one.getKey());
      Instrument terms = one.getValue();
      if (!known.equals(Optional.of(terms))) {
        require(
            known.stream().allMatch(this::wasSeen),
            before.name(one.getKey())
                + " was changed meanwhile; look at it again, and then decide");
        one.setValue(terms.with(terms.lineage().at(after.table().revision() + 1)));
        after = after.with(SymbolTable.EMPTY.plus(one.getKey(), one.getValue()));
      }
    }
    new Rollout(roster, who, steps(changed, after)).rehearse(0);
    venue.relist(
        after.table().after(before.table().revision()), roster.operator::ask, roster.timeout);
    List<String> lines = changed.values().stream().map(done).toList();
    try {
      Relisting present = announce(changed);
      Rollout rollout = new Rollout(present.roster, who, present.steps(changed, after));

      return Outcome.join(List.of(new Outcome(lines, true), rollout.commit("knows that")));
    } catch (BadInputException | IOException failure) {
      throw new IOException(
          String.join(" ", lines)
              + " Not every strategy knows that yet, so give the same command again: "
              + failure.getMessage(),
          failure);
    }
  }

  private boolean wasSeen(Instrument one) {
    return one.lineage().revision() <= seenRevision;
  }

  private List<Step> steps(Map<Integer, Instrument> changed, SymbolNames symbols)
      throws IOException {
    List<Health.StrategyHealth> all = roster.all();
    List<DeployMessage.Description> described = roster.describe(all);
    List<Step> steps = new ArrayList<>();
    for (int i = 0; i < all.size(); i++) {
      DeployMessage.Description now = described.get(i);
      Deployment before = now.deployment();
      Map<Integer, Instrument> known = before.instrumentsBySymbol();
      List<Integer> outdated =
          Arrays.stream(before.symbols())
              .filter(own -> changed.containsKey(own) && !changed.get(own).equals(known.get(own)))
              .boxed()
              .toList();
      if (!outdated.isEmpty()
          && (!before.retired() || roster.suspensions.reason(before.strategy()).isEmpty())) {
        Deployment next = before.with(draft -> draft.describeSymbols(symbols::instrument));
        next.checkFollows(before);
        steps.add(Step.changing(now, Entry.Change.Action.REVISE, next, all.get(i).worker(), ""));
      }
    }
    return steps;
  }

  /** The name that it gives up goes on meaning this symbol, even if another had it before. */
  private Instrument renamed(int symbol, String name) {
    Instrument before = instrument(symbol);
    Instrument after = before.renamed(name);
    SymbolTable table = roster.symbols.table();
    boolean reused =
        table.instruments().entrySet().stream()
            .anyMatch(
                other ->
                    other.getKey() != symbol
                        && other.getValue().lineage().formerNames().contains(before.name()));
    return reused
        ? after.with(after.lineage().withReused(before.name(), table.revision() + 1))
        : after;
  }

  private String listedWith(Instrument one) {
    return "%s is listed with the tick size %s, the lot %d and the multiplier %s."
        .formatted(
            one.name(),
            one.exactTickSize().stripTrailingZeros().toPlainString(),
            one.lotSize(),
            one.pricing().exactMultiplier().toPlainString());
  }

  private Instrument instrument(int symbol) {
    return roster.symbols.instrument(symbol).orElseThrow();
  }

  private OptionalInt current(String at, String ticker) {
    return roster.symbols.current(at.isEmpty() ? ticker : FixSettings.qualified(at, ticker));
  }

  /** A ticker that another venue has or had gets its own venue's name too. */
  private String unique(String at, String ticker) {
    SymbolNames symbols = roster.symbols;
    boolean elsewhere =
        symbols
            .ticker(ticker)
            .filter(name -> !symbols.venue(symbols.number("symbol", name)).equals(at))
            .isPresent();
    return elsewhere ? FixSettings.qualified(at, ticker) : ticker;
  }

  private String venueIn(String name) {
    List<String> venues = roster.symbols.venues();
    return venues.stream()
        .filter(one -> venues.size() == 1 || !FixSettings.plain(one, name).equals(name))
        .findAny()
        .orElseThrow(
            () ->
                new BadInputException(
                    "name one of the venues " + venues + " too, as in TICKER@" + venues.get(0)));
  }

  private static String checked(String ticker) {
    FixSettings.checkNames("ticker", List.of(ticker));
    require(
        ticker.equals(ticker.strip()) && ticker.matches("[^,=@#][^,@]*"),
        "a ticker has no comma or @, no space at either end, and starts with neither = nor #");
    return ticker;
  }

  private void requireFreeTickers() {
    require(
        venue.whyTickersAreFixed().isEmpty(),
        "no command can change this cluster's tickers: " + venue.whyTickersAreFixed());
  }

  private static void require(boolean condition, String cause) {
    if (!condition) {
      throw new BadInputException(cause);
    }
  }
}
