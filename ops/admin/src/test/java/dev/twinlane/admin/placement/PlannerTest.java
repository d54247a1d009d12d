package dev.twinlane.admin.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.admin.placement.Layout.Pair;
import dev.twinlane.admin.placement.Layout.Tenant;
import dev.twinlane.io.BadInputException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlannerTest {
  private static final long GB = 1L << 30;

  private final List<Pair> pairs = new ArrayList<>(List.of(pair(1, 100), pair(2, 100)));
  private final List<Tenant> tenants = new ArrayList<>();

  @Test
  void newStrategyGoesWhereLoadOrMemoryIsLower() {
    host(1, 1, 0.5);
    host(2, 1, 0.1);
    assertThat(planner().choose("new", 0, GB)).isEqualTo(2);
    host(2, 30, 0.3);
    assertThat(planner().choose("new", 0, 10 * GB)).isEqualTo(1);
  }

  @Test
  void fullRetiredAndSilentWorkersArePassedOver() {
    pairs.addAll(
        List.of(new Pair(3, 100 * GB, "", true), new Pair(4, 100 * GB, "north.worker4", false)));
    pairs.set(1, pair(2, 1));
    host(1, 50, 0.9);
    assertThat(planner().choose("new", 0, 2 * GB)).isEqualTo(1);
    assertThatThrownBy(() -> planner().choose("new", 0, 51 * GB))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("51.0 GB free");
    assertThatThrownBy(() -> planner().checkRoom(2, "new", 2 * GB))
        .hasMessage("new needs 2.0 GB, and worker 2 has 1.0 GB free");
    assertThatThrownBy(() -> planner().checkRoom(3, "new", 1)).hasMessageContaining("retired");
  }

  @Test
  void newWorkerGetsItsShareAndNoMoreMovesThanThatTakes() {
    IntStream.range(0, 12).forEach(i -> host(1 + i % 2, 2, 0.05));
    pairs.add(pair(3, 100));
    assertThat(planner().rebalance()).hasSize(4).allMatch(move -> move.to() == 3);
  }

  @Test
  void loadAloneMovesAStrategyButNoiseDoesNot() {
    IntStream.range(0, 20).forEach(i -> host(1 + i % 2, 1, i % 2 == 0 ? 0.003 : 0.001));
    assertThat(planner().rebalance()).isEmpty();
    host(1, 1, 0.4);
    host(1, 1, 0.4);
    assertThat(planner().rebalance().get(0)).matches(m -> m.tenant().load() == 0.4 && m.to() == 2);
  }

  @Test
  void drainSpreadsWhatFitsAndTurnsBackWhatIsOnItsWay() {
    pairs.add(pair(3, 100));
    IntStream.range(0, 4).forEach(i -> host(1, 30, 0));
    tenants.add(new Tenant(4, "coming", 0, 2, 1, GB, 0, false));
    tenants.add(new Tenant(5, "leaving", 0, 1, 3, GB, 0, false));
    assertThat(planner().drain(1).stream().map(move -> move.tenant().number() + ">" + move.to()))
        .containsExactlyInAnyOrder("0>2", "1>3", "2>2", "3>3", "4>2");
    IntStream.range(0, 3).forEach(i -> host(1, 30, 0));
    assertThatThrownBy(() -> planner().drain(1)).hasMessageContaining("no worker can take");
  }

  @Test
  void rebalancingNeverOverfillsAWorkerAndComesToRest() {
    for (int seed = 0; seed < 200; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      pairs.clear();
      tenants.clear();
      IntStream.rangeClosed(1, 5).forEach(n -> pairs.add(pair(n, random.nextInt(10, 100))));
      for (int i = random.nextInt(40); i > 0; i--) {
        host(random.nextInt(1, 4), random.nextInt(1, 6), Math.pow(random.nextDouble(), 4));
      }
      int rounds = 0;
      for (var moves = planner().rebalance(); !moves.isEmpty(); moves = planner().rebalance()) {
        assertThat(++rounds).as("rounds for seed %d", seed).isLessThan(10);
        moves.forEach(move -> put(move.tenant(), move.tenant().worker(), move.to()));
        for (Planner.Move move : moves) {
          assertThat(
                  new Layout(1, pairs, tenants)
                      .on(move.to()).stream().mapToLong(Tenant::bytes).sum())
              .isLessThanOrEqualTo(pairs.get(move.to() - 1).roomBytes());
        }
        moves.forEach(move -> put(move.tenant(), move.to(), 0));
      }
    }
  }

  private void put(Tenant t, int worker, int movingTo) {
    tenants.set(
        t.number(),
        new Tenant(t.number(), t.name(), 0, worker, movingTo, t.bytes(), t.load(), false));
  }

  private void host(int worker, int gigabytes, double load) {
    int number = tenants.size();
    tenants.add(new Tenant(number, "s" + number, 0, worker, 0, gigabytes * GB, load, false));
  }

  private static Pair pair(int number, int gigabytes) {
    return new Pair(number, gigabytes * GB, "", false);
  }

  private Planner planner() {
    return new Planner(new Layout(1, pairs, tenants));
  }

  @Test
  void strategiesThatGrowMustFitTogether() {
    host(1, 10, 0);
    host(1, 10, 0);
    Planner planner = planner();
    planner.grow(tenants.get(0), 50 * GB);
    assertThatThrownBy(() -> planner.grow(tenants.get(1), 50 * GB))
        .hasMessage("s1 needs 50.0 GB more, and worker 1 has 30.0 GB free");
  }
}
