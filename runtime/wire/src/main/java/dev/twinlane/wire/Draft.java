package dev.twinlane.wire;

import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;

/** The parts of a {@link Deployment} that can change, open for editing. */
public final class Draft {
  public final Map<String, String> parameters;

  /** Hashes by name. */
  public final Map<String, String> data;

  public String jarHash;
  public String className;
  public long stateBytes;
  public long maxPositionValue;
  public Deployment.Limits limits;
  int strategy;
  int lane;
  int worker;
  int series;

  private final Deployment base;
  private final Set<Integer> symbols = new LinkedHashSet<>();
  private final Set<Integer> dropped = new TreeSet<>();
  private List<Deployment.Carried> carried;
  private boolean retired;
  private final Map<Integer, Instrument> instruments;

  Draft(Deployment base) {
    this.base = base;
    parameters = new TreeMap<>(base.parameters());
    data = new TreeMap<>(base.data());
    jarHash = base.jarHash();
    className = base.className();
    stateBytes = base.stateBytes();
    maxPositionValue = base.maxPositionValue();
    limits = base.limits();
    strategy = base.strategy();
    lane = base.lane();
    worker = base.worker();
    series = base.series();
    carried = base.carried();
    retired = base.retired();
    Arrays.stream(base.symbols()).forEach(symbols::add);
    Arrays.stream(base.dropped()).forEach(dropped::add);
    instruments = base.instrumentsBySymbol();
  }

  public void subscribe(int symbol) {
    symbols.add(symbol);
    dropped.remove(symbol);
  }

  public void unsubscribe(int symbol) {
    if (symbols.contains(symbol)) {
      dropped.add(symbol);
    }
  }

  /** Says what its symbols are, as far as {@code directory} knows them and is not out of date. */
  public void describeSymbols(IntFunction<Optional<Instrument>> directory) {
    symbols.forEach(
        symbol ->
            directory
                .apply(symbol)
                .ifPresent(found -> instruments.merge(symbol, found, Instrument::unlessOlder)));
  }

  /** Sets the start-of-day positions, in place of all earlier ones. */
  public void carry(List<Deployment.Carried> positions) {
    carried =
        positions.stream().sorted(Comparator.comparingInt(Deployment.Carried::symbol)).toList();
  }

  public void restore(Deployment.Code code) {
    jarHash = code.jarHash();
    className = code.className();
    parameters.clear();
    parameters.putAll(code.parameters());
    data.clear();
    data.putAll(code.data());
  }

  /** Takes away the code, state, data and ticks. */
  public void retire() {
    retired = true;
    jarHash = "";
    className = "";
    stateBytes = 0;
    parameters.clear();
    data.clear();
    // Its books still need a multiplier, or a split.
    if (instruments.values().stream().allMatch(Instrument::plain)) {
      instruments.clear();
    }
  }

  Deployment finish() {
    return new Deployment(
        strategy,
        base.name(),
        lane,
        base.home(),
        worker,
        jarHash,
        className,
        parameters,
        numbers(symbols),
        stateBytes,
        limits,
        numbers(dropped),
        data,
        carried,
        retired,
        instruments.isEmpty()
            ? Instruments.NONE
            : Instruments.of(symbols.stream().map(this::instrument).toList()),
        series,
        maxPositionValue);
  }

  private Instrument instrument(int symbol) {
    return instruments.computeIfAbsent(symbol, Instrument::numbered);
  }

  private static int[] numbers(Set<Integer> symbols) {
    return symbols.stream().mapToInt(Integer::intValue).toArray();
  }
}
