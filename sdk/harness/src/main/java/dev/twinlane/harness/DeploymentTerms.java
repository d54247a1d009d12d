package dev.twinlane.harness;

import dev.twinlane.api.DataSet;
import dev.twinlane.api.Strategy;
import dev.twinlane.engine.LocalLane;
import dev.twinlane.engine.artifact.LoadedData;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Guards;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.InstrumentTerms;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What a {@link Harness} deploys its strategy with. The defaults are those of {@code twinlane
 * deploy}.
 */
public abstract sealed class DeploymentTerms permits Harness.Builder {
  final Class<? extends Strategy> type;
  private final Map<String, String> parameters = new HashMap<>();
  final Map<String, DataSet> data = new HashMap<>();
  private final Map<String, Instrument> symbols = new LinkedHashMap<>();
  private long stateBytes = 8 << 20;
  private long maxPosition = Deployment.Limits.DEFAULTS.maxPosition();
  private long maxQuantity = Deployment.Limits.DEFAULTS.maxOrderQuantity();
  private long maxPositionValue;
  private UnaryOperator<Deployment> room = Deployment::withUsualRoom;
  private Guards guards = Guards.DEFAULTS;
  private long maxSteps = Deployment.Limits.DEFAULTS.steps();

  DeploymentTerms(Class<? extends Strategy> type) {
    this.type = type;
  }

  /** Subscribes to symbols. The strategy knows the first as 0. */
  public Harness.Builder symbols(String... names) {
    symbols.clear();
    Stream.of(names).forEach(name -> symbols.put(name, Instrument.named(name)));
    return self();
  }

  /** Adds a symbol behind the others, or gives one of them other steps than 0.0001 and 1. */
  public Harness.Builder symbol(String name, double tickSize, long lotSize) {
    return list(name, new InstrumentTerms(BigDecimal.valueOf(tickSize), lotSize, null, null, null));
  }

  /** Sets what one contract of a symbol gains when its price rises by 1. */
  public Harness.Builder multiplier(String name, double multiplier) {
    return list(name, new InstrumentTerms(null, null, multiplier, null, null));
  }

  /**
   * Gives a symbol's prices more decimals than its tick size has. Call it after {@link #symbol}.
   */
  public Harness.Builder decimals(String name, int decimals) {
    return list(name, new InstrumentTerms(null, null, null, decimals, null));
  }

  /** Lets a symbol's prices be zero or negative. */
  public Harness.Builder negativePrices(String name) {
    return list(name, new InstrumentTerms(null, null, null, null, true));
  }

  private Harness.Builder list(String name, InstrumentTerms terms) {
    symbols.put(name, terms.create(name, symbols.getOrDefault(name, Instrument.named(name))));
    return self();
  }

  public Harness.Builder parameter(String name, Object value) {
    parameters.put(name, String.valueOf(value));
    return self();
  }

  /** Attaches a data set. */
  public Harness.Builder data(String name, byte[] content) {
    data.put(name, LoadedData.of(content));
    return self();
  }

  public Harness.Builder stateBytes(long bytes) {
    stateBytes = bytes;
    return self();
  }

  public Harness.Builder maxPosition(long shares) {
    maxPosition = shares;
    return self();
  }

  /** Sets the most that a position in one symbol may be worth, in whole units of currency. */
  public Harness.Builder maxPositionValue(long amount) {
    maxPositionValue = amount;
    return self();
  }

  public Harness.Builder maxOpenOrders(int orders) {
    room = first -> first.with(draft -> draft.limits = draft.limits.withRoomFor(orders));
    return self();
  }

  public Harness.Builder maxQuantity(long shares) {
    maxQuantity = shares;
    return self();
  }

  /** Sets the most that one order may be worth, in whole units of currency. */
  public Harness.Builder maxNotional(long amount) {
    guards = guards.withNotional(amount);
    return self();
  }

  public Harness.Builder priceBandBps(long bps) {
    guards = guards.withBand(bps);
    return self();
  }

  /** Sets how many orders, and how many breaches of its limits, it is allowed in a second. */
  public Harness.Builder rates(long ordersPerSecond, long runawayDenials) {
    guards = guards.withRates(ordersPerSecond, runawayDenials);
    return self();
  }

  /** Sets the budget of one callback. */
  public Harness.Builder maxSteps(long steps) {
    maxSteps = steps;
    return self();
  }

  abstract Harness.Builder self();

  List<String> symbolNames() {
    return List.copyOf(symbols.keySet());
  }

  Deployment deployment() {
    Deployment.Limits usual = Deployment.Limits.DEFAULTS;
    List<Instrument> instruments = List.copyOf(symbols.values());
    return room.apply(
        LocalLane.deployment(
                type.getName(),
                parameters,
                IntStream.range(0, symbols.size()).toArray(),
                stateBytes,
                new Deployment.Limits(
                    usual.maxAgeNs(),
                    maxQuantity,
                    maxPosition,
                    usual.openOrders(),
                    usual.outboxIntents(),
                    maxSteps,
                    guards))
            .with(draft -> draft.describeSymbols(symbol -> Optional.of(instruments.get(symbol))))
            .with(draft -> draft.maxPositionValue = maxPositionValue)
            .withUsualPositionLimit());
  }
}
