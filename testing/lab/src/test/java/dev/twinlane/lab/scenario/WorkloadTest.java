package dev.twinlane.lab.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.Site;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Settings;
import dev.twinlane.wire.Topology;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WorkloadTest {
  private static final Path OPEN =
      Path.of(System.getProperty("twinlane.root"), "scenarios", "open.toml");

  private final List<Deployment> open = Workload.of(Scenario.load(OPEN)).deployments();

  @Test
  void eachStrategysLaneIsLedFromTheOtherSite() {
    List<Site> leaders = Scenario.load(OPEN).cluster().topology(1).preferredLeaders();

    assertThat(open).hasSize(400).allMatch(d -> leaders.get(d.lane()) == d.home().other());
    assertThat(open).filteredOn(d -> d.home() == Site.NORTH).hasSize(200);
  }

  @Test
  void spreadsMemoryOverWorkersAndTicksOverThreads() {
    Map<Integer, Double> memory =
        open.stream()
            .collect(
                Collectors.groupingBy(
                    Deployment::worker, Collectors.summingDouble(d -> d.stateBytes())));
    Map<String, Double> ticks =
        open.stream()
            .collect(
                Collectors.groupingBy(
                    d -> d.worker() + "/" + d.lane(),
                    Collectors.summingDouble(
                        d -> Arrays.stream(d.symbols()).mapToDouble(s -> 1.0 / (s + 1)).sum())));

    assertThat(memory).hasSize(4);
    assertThat(Collections.max(memory.values())).isLessThan(1.1 * Collections.min(memory.values()));
    assertThat(ticks).hasSize(8);
    assertThat(Collections.max(ticks.values())).isLessThan(1.1 * Collections.min(ticks.values()));
  }

  /** Placed by their load alone, four lanes would log 1.55 times what two do. */
  @Test
  void strategiesThatShareBusySymbolsShareALane() {
    Topology four = new Topology(1, 4, Topology.crossedLanes(4), Settings.DEFAULTS);

    List<Deployment> placed = Workload.of(Scenario.load(OPEN).on(four)).deployments();

    assertThat(ticksLogged(placed)).isLessThan(1.4 * ticksLogged(open));
  }

  private static double ticksLogged(List<Deployment> deployments) {
    return deployments.stream()
        .flatMap(d -> Arrays.stream(d.symbols()).mapToObj(symbol -> List.of(d.lane(), symbol)))
        .distinct()
        .mapToDouble(pair -> 1.0 / (pair.get(1) + 1))
        .sum();
  }

  @Test
  void withManyLanesEachHasFourWorkers() {
    Topology eight = new Topology(1, 8, Topology.crossedLanes(8), Settings.DEFAULTS);

    List<Deployment> spread = Workload.of(Scenario.load(OPEN).on(eight)).deployments();

    assertThat(spread.stream().map(Deployment::worker).distinct()).hasSize(8);
    assertThat(spread).allMatch(d -> Math.floorMod(d.worker() - 1 - d.lane(), 8) < 4);
  }

  @Test
  void manyWorkersAreSharedOutAmongTheLanes() {
    Topology wide = new Topology(1, 64, Topology.crossedLanes(4), Settings.DEFAULTS);

    List<Deployment> spread = Workload.of(Scenario.load(OPEN).on(wide)).deployments();

    assertThat(spread.stream().map(Deployment::worker).distinct()).hasSize(64);
    assertThat(spread).allMatch(d -> d.lane() == (d.worker() - 1) / 16);
  }

  @Test
  void sharesTheOrderRateByWeight() {
    String text = ScenarioTest.GOOD + "[[strategies]]\nkind = \"momentum\"\norder_weight = 4\n";

    List<Deployment> both = Workload.of(Scenario.parse(text, ScenarioTest.FILE)).deployments();

    assertThat(both)
        .extracting(d -> d.parameters().get("orders_per_second"))
        .containsExactly("0:2,5000:6", "0:8,5000:24");
  }

  @ParameterizedTest
  @ValueSource(strings = {"market-maker", "momentum", "pairs-hedger", "twap"})
  void anExampleWithManySymbolsHasRoomToStart(String kind) {
    // A parameter makes the reader try the start.
    String text =
        """
        duration = "1s"
        [market]
        symbols = 12000
        rates = [{ from = "0s", ticks_per_second = 1, orders_per_second = 1 }]
        [[strategies]]
        kind = "%s"
        symbols = 12000
        parameters = { seed = 1 }
        """;

    Scenario scenario = Scenario.parse(text.formatted(kind), ScenarioTest.FILE);

    assertThat(Workload.of(scenario).deployments().get(0).symbols()).hasSize(12_000);
  }

  @Test
  void theSameSeedDrawsTheSameSymbols() {
    assertThat(Workload.of(Scenario.load(OPEN)).deployments())
        .usingRecursiveComparison()
        .isEqualTo(open);
    assertThat(open.get(0).symbols()).hasSize(41).doesNotHaveDuplicates();
    assertThat(open.subList(0, 160)).allMatch(d -> d.symbols()[0] < StrategyGroup.HOT);
  }
}
