package dev.twinlane.lab.scenario;

import dev.twinlane.admin.client.Operator;
import dev.twinlane.admin.toml.Section;
import dev.twinlane.exchange.ExchangeConfig;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Instrument;
import dev.twinlane.wire.OrderIds;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A scenario's strategies, drawn from its seed and placed on workers.
 *
 * @param jars each jar that a deployment names, by its hash
 */
public record Workload(Scenario scenario, List<Deployment> deployments, Map<String, byte[]> jars) {
  /** What a strategy may declare beyond its {@code state}. */
  private static final long SPARE_STATE_BYTES = 256 << 10;

  /** And for each of its symbols. The examples keep at most 40 bytes for one. */
  private static final long SPARE_BYTES_PER_SYMBOL = 64;

  /** Roughly what a tick costs an example strategy that has no extra {@code work}. */
  private static final double TICK_NS = 200;

  private record Draft(StrategyGroup group, String jarHash, int[] symbols) {
    long stateBytes() {
      return group.stateBytes() + SPARE_STATE_BYTES + SPARE_BYTES_PER_SYMBOL * symbols.length;
    }
  }

  /** Draws and places the strategies. The same scenario always gives the same workload. */
  public static Workload of(Scenario scenario) {
    Random random = new Random(scenario.seed());
    Map<String, byte[]> jars = new TreeMap<>();
    List<Draft> drafts = new ArrayList<>();
    for (StrategyGroup group : scenario.strategies()) {
      byte[] jar = readJar(group.jar());
      String jarHash = Operator.jarHash(jar);
      jars.put(jarHash, jar);
      for (int i = 0; i < group.count(); i++) {
        int[] symbols = drawSymbols(group, scenario.symbols().size(), random);
        drafts.add(new Draft(group, jarHash, symbols));
      }
    }
    double zipf = scenario.venue().market().zipf();
    double[] rates =
        IntStream.range(0, scenario.symbols().size())
            .mapToDouble(symbol -> Math.pow(symbol + 1, -zipf))
            .toArray();
    List<Placement.Place> places =
        Placement.place(
            drafts.stream().map(draft -> need(rates, draft)).toList(),
            rates,
            scenario.cluster().workersPerSite(),
            scenario.cluster().lanes());
    List<String> numbered = scenario.venue().fix().numbered(scenario.symbols());
    IntFunction<Optional<Instrument>> directory =
        symbol -> Optional.of(scenario.venue().market().instrument(numbered.get(symbol)));
    SplittableRandom series = new SplittableRandom(scenario.seed());
    List<Deployment> deployments =
        IntStream.range(0, drafts.size())
            .mapToObj(i -> deployment(scenario, i, drafts.get(i), places.get(i), random.nextInt()))
            .map(bare -> bare.with(draft -> draft.describeSymbols(directory)))
            .map(named -> named.withSeries(series.nextInt(1, OrderIds.CLUSTER_IDS)))
            .toList();
    return new Workload(scenario, deployments, jars);
  }

  /** Returns the exchange's configuration, for a market that {@code ends} or goes on. */
  public ExchangeConfig exchange(boolean ends) {
    return scenario.exchange(
        ends, scenario.cluster().settings(), deployments.stream().map(Deployment::name).toList());
  }

  private static int[] drawSymbols(StrategyGroup group, int marketSymbols, Random random) {
    Set<Integer> symbols = new TreeSet<>();
    while (symbols.size() < group.hotSymbols()) {
      symbols.add(random.nextInt(Math.min(StrategyGroup.HOT, marketSymbols)));
    }
    while (symbols.size() < group.hotSymbols() + group.symbols()) {
      symbols.add(random.nextInt(marketSymbols));
    }
    return symbols.stream().mapToInt(Integer::intValue).toArray();
  }

  private static Placement.Need need(double[] rates, Draft draft) {
    double ticks = Arrays.stream(draft.symbols).mapToDouble(symbol -> rates[symbol]).sum();
    return new Placement.Need(
        draft.group.home(),
        ticks * (TICK_NS + (double) draft.group.workNs()),
        draft.stateBytes(),
        draft.symbols);
  }

  private static Deployment deployment(
      Scenario scenario, int strategy, Draft draft, Placement.Place place, int seed) {
    StrategyGroup group = draft.group;
    Map<String, String> parameters = new TreeMap<>();
    if (group.jar() == null) {
      parameters.put("orders_per_second", orderSchedule(scenario, group));
      parameters.put("model_bytes", Long.toString(group.stateBytes()));
      parameters.put("work_rounds", Long.toString(group.workNs()));
      parameters.put("seed", Integer.toUnsignedString(seed));
    }
    parameters.putAll(group.parameters());
    Deployment.Limits usual = Deployment.Limits.DEFAULTS;
    Deployment deployment =
        new Deployment(
                strategy,
                group.label() + "-" + strategy,
                place.lane(),
                place.home(),
                place.worker(),
                draft.jarHash,
                group.className(),
                parameters,
                Arrays.stream(draft.symbols)
                    .map(scenario.venue().fix()::numberOf)
                    .sorted()
                    .toArray(),
                draft.stateBytes(),
                new Deployment.Limits(
                    group.maxAgeNs(),
                    usual.maxOrderQuantity(),
                    usual.maxPosition(),
                    usual.openOrders(),
                    usual.outboxIntents(),
                    usual.steps() + group.workNs(),
                    group.guards()))
            .withUsualPositionLimit();
    // The examples keep only a few hundred orders open.
    return group.jar() == null ? deployment : deployment.withUsualRoom();
  }

  /** Returns one example strategy's share of the order rate. Users' jars set their own pace. */
  private static String orderSchedule(Scenario scenario, StrategyGroup group) {
    double weights =
        scenario.strategies().stream()
            .filter(other -> other.jar() == null)
            .mapToDouble(other -> other.orderWeight() * other.count())
            .sum();
    double share = weights == 0 ? 0 : group.orderWeight() / weights;
    return scenario.venue().orderRates().stream()
        .map(rate -> rate.fromNs() / 1_000_000 + ":" + Section.plain(rate.perSecond() * share))
        .collect(Collectors.joining(","));
  }

  private static byte[] readJar(@Nullable Path jar) {
    try (InputStream in =
        jar == null
            ? Workload.class.getResourceAsStream("/twinlane-examples.jar")
            : Files.newInputStream(jar)) {
      return Objects.requireNonNull(in, "the build left out the examples' jar").readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
