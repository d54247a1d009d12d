package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;

import dev.twinlane.fakes.FakeNode;
import dev.twinlane.fakes.World;
import dev.twinlane.io.Names;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;

/**
 * Draws the faults. A seed enables only some kinds, since a few kinds often repeated reach states
 * that all kinds together do not. Half of its faults wait for a moment that matters.
 */
final class Nemesis {
  private final Stage stage;
  private final Dice dice;
  private final LossBudget budget;
  private final List<Fault> enabled = new ArrayList<>();
  private final EnumMap<Events.Moment, Fault> aimed = new EnumMap<>(Events.Moment.class);
  private final OperatorFaults operatorFaults;
  private final long meanGapNs;
  private long endNs;

  Nemesis(Stage stage) {
    this.stage = stage;
    dice = stage.dice;
    budget = new LossBudget(stage);
    List<Fault> all = new ArrayList<>(new ProcessFaults(stage).all());
    all.addAll(new NetworkFaults(stage).all());
    all.addAll(new DiskFaults(stage, budget).all());
    operatorFaults = new OperatorFaults(stage, budget);
    all.addAll(operatorFaults.all());
    for (long kinds = dice.anyScale(2, all.size() + 1L); kinds > 0; kinds--) {
      enabled.add(all.remove(dice.between(0, all.size() - 1)));
    }
    meanGapNs = stage.plan.faultsNs() / dice.anyScale(3, 40);
  }

  /** Injects faults for the plan's time. Some end later. */
  void start() {
    stage.events.trace("fault", "kinds:", enabled.stream().map(Fault::name).toList());
    endNs = stage.world.nowNs() + stage.plan.faultsNs();
    stage.events.watch(this::onMoment);
    drawLater();
  }

  OperatorFaults operatorFaults() {
    return operatorFaults;
  }

  private boolean finished() {
    return stage.world.nowNs() >= endNs;
  }

  private void drawLater() {
    stage.world.after(dice.random().nextLong(2 * meanGapNs), this::draw);
  }

  private void draw() {
    if (!finished()) {
      if (budget.anyLost()) {
        stage.operator.refresh();
      }
      if (dice.oneIn(2)) {
        aimed.put(dice.pick(List.of(Events.Moment.values())), dice.pick(enabled));
      } else {
        strike(dice.pick(enabled), dice.pick(stage.cluster.nodes()));
      }
      drawLater();
    }
  }

  private void onMoment(Events.Moment moment, String endpoint) {
    // Syncs are so frequent at log nodes that the first would hardly ever be a worker's.
    boolean passedOver =
        moment == Events.Moment.SYNC
            && !aimed.isEmpty()
            && Names.workerOf(endpoint) == 0
            && !dice.oneIn(30);
    Fault fault = passedOver ? null : aimed.remove(moment);
    if (fault == null || finished()) {
      return;
    }
    stage.events.log(endpoint, "aimed at " + moment.name().toLowerCase(Locale.ROOT));
    FakeNode target =
        dice.oneIn(3) ? dice.pick(stage.cluster.nodes()) : stage.world.node(Names.nodeOf(endpoint));
    if (dice.oneIn(2)) {
      strike(fault, target);
    } else {
      stage.world.after(dice.anyScale(10_000, stage.plan.timeoutNs()), () -> strike(fault, target));
    }
  }

  private void strike(Fault fault, FakeNode target) {
    if (finished()) {
      return;
    }
    long timeoutNs = stage.plan.timeoutNs();
    long durationNs =
        switch (dice.between(0, 9)) {
          case 0, 1 -> dice.anyScale(MILLISECOND_NS, timeoutNs);
          case 2 -> dice.anyScale(World.SECOND_NS, 5 * World.SECOND_NS);
          default -> dice.anyScale(timeoutNs / 2, 10 * timeoutNs);
        };
    durationNs = Math.min(durationNs, endNs + World.SECOND_NS - stage.world.nowNs());
    stage.events.trace("fault", fault.name(), "at", target.name(), "for", durationNs / 1e9, "s");
    if (fault.blow().strike(target, durationNs)) {
      stage.events.count("fault: " + fault.name());
      stage.checks.emitters().review();
    } else {
      stage.events.trace("fault", "is left out");
    }
  }
}
