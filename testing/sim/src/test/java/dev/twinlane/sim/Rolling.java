package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.admin.health.MaintenanceCover;
import dev.twinlane.exchange.ExchangeControl;
import dev.twinlane.fakes.FakeNode;
import dev.twinlane.io.Names;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Topology;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** Restarts a script's nodes one at a time: as the manual says, or abruptly and among faults. */
final class Rolling {
  static final List<String> ALL =
      List.of(
          Names.WITNESS,
          Script.NORTH_WORKER,
          Script.NORTH_LOG,
          Script.SOUTH_WORKER,
          Script.SOUTH_LOG);

  private static final long LONGEST_WAIT_NS = 100 * MILLISECOND_NS;

  private final Script script;
  private final Topology topology;
  private final List<Fault> faults = new ArrayList<>();
  private final long startNs;

  /** {@code topology} is what the operator goes by. */
  Rolling(Script script, Topology topology, boolean withFaults) {
    this.script = script;
    this.topology = topology;
    startNs = script.nowNs();
    if (withFaults) {
      faults.addAll(new ProcessFaults(script.stage).all());
      faults.addAll(new NetworkFaults(script.stage).all());
    }
  }

  void restart(List<String> nodes, Consumer<String> change) {
    for (String node : nodes) {
      if (faults.isEmpty()) {
        restartInMaintenance(node, change);
      } else {
        strike();
        change.accept(node);
        stop(node);
        strike();
      }
    }
  }

  /** Requires that orders went out all the while, none late, and that none expired. */
  void assertUnnoticed() {
    long[] waitsNs = script.stage.checks.orders().waits().between(startNs, script.nowNs());
    assertThat(waitsNs).hasSizeGreaterThan(100);
    for (long fromNs = startNs; fromNs < script.nowNs(); fromNs += LONGEST_WAIT_NS) {
      long[] some = script.stage.checks.orders().waits().between(fromNs, fromNs + LONGEST_WAIT_NS);
      assertThat(Arrays.stream(some).max().orElse(0))
          .as("a wait at %.1f s", fromNs / 1e9)
          .isLessThan(LONGEST_WAIT_NS);
    }
    assertThat(script.stage.checks.orders().waits().cancelled()).isZero();
  }

  /** Waits for the faults to end, closes the market, and has the script's last checks made. */
  void finish() {
    finish(1);
  }

  void finish(int day) {
    script.runUntil(script.stage::calm);
    script.awaitHealth();
    script.world.after(
        1000 * MILLISECOND_NS,
        () -> script.stage.operator.askExchange(new ExchangeControl.Close(day), status -> {}));
    script.finish();
  }

  void strike() {
    Dice dice = script.stage.dice;
    FakeNode target = script.node(dice.pick(ALL));
    dice.pick(faults).blow().strike(target, dice.anyScale(5, 800) * MILLISECOND_NS);
    script.runMs(dice.between(1, 700));
  }

  private void stop(String node) {
    script.stage.keepDown(script.node(node), 200 * MILLISECOND_NS);
    script.node(node).crash();
  }

  private void restartInMaintenance(String node, Consumer<String> change) {
    await(node, MaintenanceCover::withoutIt);
    setMaintenance(node, true);
    await(node, MaintenanceCover::stillOnIt);
    change.accept(node);
    stop(node);
    script.runMs(300);
    var earlier = script.stage.operator.survey();
    await(node, cover -> cover.notBack(earlier));
    setMaintenance(node, false);
    await(node, MaintenanceCover::notWhole);
  }

  private void setMaintenance(String node, boolean on) {
    Entry order =
        Names.siteOf(node)
            .map(site -> new Entry.Maintenance(site, Names.workerOf(node), on, "ann"))
            .orElse(Entry.Maintenance.ofWitness(on, "ann"));
    List<Integer> left = new ArrayList<>(look(node).lanes());
    List.copyOf(left)
        .forEach(lane -> script.stage.operator.command(lane, order, () -> left.remove(lane)));
    script.runUntil(left::isEmpty);
  }

  private void await(String node, Function<MaintenanceCover, List<String>> question) {
    long endNs = script.nowNs() + Script.PATIENCE_NS;
    for (List<String> obstacles = question.apply(look(node));
        !obstacles.isEmpty();
        obstacles = question.apply(look(node))) {
      assertThat(script.nowNs()).as("%s: %s", node, obstacles).isLessThan(endNs);
      script.runMs(80);
    }
  }

  private MaintenanceCover look(String node) {
    script.health();
    return new MaintenanceCover(topology, node, script.stage.operator.survey());
  }
}
