package dev.twinlane.admin.fleet;

import dev.twinlane.admin.client.SymbolNames;
import dev.twinlane.engine.SavedState;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Codec;
import dev.twinlane.io.Site;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Draft;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.Instruments;
import dev.twinlane.wire.Lineage;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one strategy is to be, as a fleet file or {@code deploy} states it.
 *
 * @param where its place in a file, for messages, or empty
 * @param jar the SHA-256 of its jar
 * @param symbols in the order of their indexes
 * @param dropped those of them whose ticks it no longer gets
 * @param home a site's name, or empty to leave that to the cluster
 * @param worker the worker that a new strategy starts on, or 0 to leave that to the cluster
 * @param limits by {@link Limit#key}. One that is left out stays as it is
 * @param data the SHA-256 of each data set. If null, the data sets stay as they are
 * @param origin what a strategy from a backup starts with, or null
 */
public record Spec(
    String where,
    String name,
    String jar,
    String className,
    List<String> symbols,
    List<String> dropped,
    String home,
    int worker,
    Map<String, String> parameters,
    Map<String, Long> limits,
    @Nullable Map<String, String> data,
    @Nullable Origin origin) {
  private static final Codec<Instruments> INSTRUMENTS = Codec.of(Instruments.class);

  static final String RETIRED = "it is retired, and a name is never used again";

  /**
   * The first books of a restored strategy, and the {@link Instruments} by which it laid its state
   * out. It keeps those until its next change, whatever the market has now. Only the multiplier is
   * the market's at once, since its limits and books count by that.
   *
   * @param untried whether to deploy it even if it cannot start, as one that never did
   */
  public record Origin(List<Deployment.Carried> positions, byte[] instruments, boolean untried) {
    /**
     * Revisions and days count anew in each cluster. A retired strategy may have no instruments
     * left.
     */
    void applyTo(Draft draft, int[] symbols, SymbolNames names) {
      List<Instrument> saved = INSTRUMENTS.fromBytes(instruments).unpack();
      Map<Integer, Instrument> bySymbol = new HashMap<>();
      for (int i = 0; i < Math.min(symbols.length, saved.size()); i++) {
        bySymbol.put(symbols[i], revived(saved.get(i), names.instrument(symbols[i])));
      }
      draft.describeSymbols(symbol -> Optional.ofNullable(bySymbol.get(symbol)));
      if (saved.isEmpty() && untried) {
        draft.describeSymbols(names::instrument);
      }
      draft.carry(positions);
    }

    private static Instrument revived(Instrument saved, Optional<Instrument> listed) {
      return new Instrument(
          saved.name(),
          saved.tickSize(),
          saved.lotSize(),
          listed.map(Instrument::pricing).filter(saved.pricing()::storesAs).orElse(saved.pricing()),
          listed.map(Instrument::lineage).orElse(Lineage.NONE));
    }
  }

  public Spec {
    dropped = List.copyOf(Objects.requireNonNullElse(dropped, List.of()));
    parameters = Map.copyOf(Objects.requireNonNullElse(parameters, Map.of()));
    limits = Map.copyOf(Objects.requireNonNullElse(limits, Map.of()));
    data = data == null ? null : Map.copyOf(data);
  }

  /** Describes a running strategy. */
  static Spec of(Deployment deployment, SymbolNames symbols) {
    return new Spec(
        "",
        deployment.name(),
        deployment.jarHash(),
        deployment.className(),
        Arrays.stream(deployment.symbols()).mapToObj(symbols::spelling).toList(),
        Arrays.stream(deployment.dropped()).mapToObj(symbols::spelling).toList(),
        deployment.home().label(),
        0,
        deployment.parameters(),
        Limit.of(deployment),
        deployment.data(),
        null);
  }

  /**
   * Describes a strategy of another cluster, whose start-of-day positions it is to begin with. Its
   * symbols and its positions both go by the {@code numbers} that they have in the new cluster.
   */
  public static Spec restoring(
      Deployment saved, Map<String, String> data, IntUnaryOperator numbers) {
    return new Spec(
        "the backup",
        saved.name(),
        saved.jarHash(),
        saved.className(),
        Arrays.stream(saved.symbols()).map(numbers).mapToObj(number -> "#" + number).toList(),
        Arrays.stream(saved.dropped()).map(numbers).mapToObj(number -> "#" + number).toList(),
        saved.home().label(),
        0,
        saved.parameters(),
        Limit.of(saved),
        data,
        new Origin(
            saved.carried().stream()
                .map(
                    held ->
                        new Deployment.Carried(
                            numbers.applyAsInt(held.symbol()), held.quantity(), held.price()))
                .toList(),
            INSTRUMENTS.toBytes(saved.instruments()),
            !data.containsKey(SavedState.DATA_SET)));
  }

  /** Returns it without one of its data sets. */
  public Spec withoutData(String key) {
    Map<String, String> rest = new HashMap<>(Objects.requireNonNullElse(data, Map.of()));
    rest.remove(key);
    return new Spec(
        where,
        name,
        jar,
        className,
        symbols,
        dropped,
        home,
        worker,
        parameters,
        limits,
        rest,
        origin);
  }

  boolean isUntried() {
    return origin != null && origin.untried;
  }

  Optional<Site> homeSite() {
    Optional<Site> site =
        Stream.of(Site.values()).filter(each -> each.label().equals(home)).findAny();
    if (site.isEmpty() && !home.isEmpty()) {
      throw new BadInputException("home must be north or south");
    }
    return site;
  }

  int[] symbolNumbers(SymbolNames names) {
    return names.numbers(where.isEmpty() ? "--symbols" : "symbols", symbols);
  }

  /** Returns its first deployment. */
  Deployment start(int number, int lane, Site site, int firstWorker, SymbolNames names) {
    Deployment blank =
        new Deployment(
            number,
            name,
            lane,
            site,
            firstWorker,
            "",
            "",
            Map.of(),
            new int[0],
            Limit.USUAL_STATE_MB << 20,
            Deployment.Limits.DEFAULTS);
    Deployment first = edit(blank, names);
    return origin == null
        ? names.describe(Limit.complete(limits, first), blank)
        : first.with(draft -> origin.applyTo(draft, first.symbols(), names));
  }

  /** Returns what a deployment must become. Throws {@link BadInputException} if it cannot. */
  Deployment applyTo(Deployment now, SymbolNames names) {
    Deployment next = edit(now, names);
    boolean endsRestore =
        now.data().containsKey(SavedState.DATA_SET)
            && next.isSameAs(now.with(draft -> draft.data.remove(SavedState.DATA_SET)));
    return endsRestore ? next : names.describe(next, now);
  }

  private Deployment edit(Deployment now, SymbolNames names) {
    if (now.retired()) {
      throw new BadInputException(RETIRED);
    } else if (homeSite().filter(site -> site != now.home()).isPresent()) {
      throw new BadInputException("its home is " + now.home().label() + ", which cannot change");
    } else if (symbols.isEmpty() && now.symbols().length == 0) {
      throw new BadInputException("it needs at least one symbol");
    }
    int[] wanted = symbolNumbers(names);
    int[] unwanted = names.numbers("dropped", dropped);
    if (!Arrays.stream(wanted)
        .boxed()
        .collect(Collectors.toSet())
        .containsAll(Arrays.stream(unwanted).boxed().toList())) {
      throw new BadInputException("each symbol in dropped must be in symbols too, for its index");
    }
    Deployment next =
        Limit.apply(limits, now)
            .with(
                draft -> {
                  draft.jarHash = jar;
                  draft.className = className;
                  draft.parameters.clear();
                  draft.parameters.putAll(parameters);
                  if (data != null) {
                    draft.data.clear();
                    draft.data.putAll(data);
                  }
                  Arrays.stream(now.symbols()).forEach(draft::unsubscribe);
                  Arrays.stream(wanted).forEach(draft::subscribe);
                  Arrays.stream(unwanted).forEach(draft::unsubscribe);
                });
    if (!Arrays.equals(Arrays.copyOf(next.symbols(), wanted.length), wanted)) {
      throw new BadInputException(
          "each symbol keeps its index, so list all that it has had in their order, and new ones after them."
              + " Name those that it no longer needs in dropped too, as twinlane fleet does");
    }
    return next;
  }
}
