package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;

import dev.twinlane.fakes.FakeNode;
import dev.twinlane.fakes.World;
import dev.twinlane.io.Names;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Draws the faults. A seed keeps to some kinds, some targets and a few ambushes, since a few things
 * often repeated reach states that all things together do not.
 */
final class Nemesis {
  /** Ambushes that chance alone would too seldom lay. */
  private static final List<Map.Entry<Events.Moment, String>> CLASSICS =
      List.of(
          Map.entry(Events.Moment.ORDER, "pause"),
          Map.entry(Events.Moment.ORDER, "cut"),
          Map.entry(Events.Moment.FENCE, "cut"),
          Map.entry(Events.Moment.CANCELLATION, "pause"),
          Map.entry(Events.Moment.CANCELLATION, "cut"),
          Map.entry(Events.Moment.SYNC, "power loss"),
          Map.entry(Events.Moment.ELECTION, "isolated node"),
          Map.entry(Events.Moment.ELECTION, "stalled disk"),
          Map.entry(Events.Moment.PROBE, "cut"));

  private static final Set<Events.Moment> RECURRING =
      Set.of(
          Events.Moment.ELECTION, Events.Moment.GRANT, Events.Moment.RESTART, Events.Moment.PROBE);

  private final Stage stage;
  private final Dice dice;
  private final LossBudget budget;
  private final NetworkFaults networkFaults;
  private final OperatorFaults operatorFaults;
  private final DiskFaults diskFaults;
  private final LastingFault lasting;
  private final List<Fault> enabled = new ArrayList<>();
  private final List<Map.Entry<Events.Moment, Fault>> ambushes = new ArrayList<>();
  private final EnumMap<Events.Moment, Fault> armed = new EnumMap<>(Events.Moment.class);
  private final List<FakeNode> targets;
  private final long meanGapNs;
  private long endNs;

  Nemesis(Stage stage) {
    this.stage = stage;
    dice = stage.dice;
    budget = new LossBudget(stage);
    networkFaults = new NetworkFaults(stage);
    operatorFaults = new OperatorFaults(stage, budget);
    diskFaults = new DiskFaults(stage, budget, () -> endNs);
    lasting = new LastingFault(stage, budget, networkFaults, diskFaults);
    List<Fault> all = new ArrayList<>(new ProcessFaults(stage).all());
    all.addAll(networkFaults.all());
    all.addAll(diskFaults.all());
    all.addAll(operatorFaults.all());
    all.addAll(new MachineFaults(stage, budget).all());
    ChangeFaults changeFaults = new ChangeFaults(stage);
    all.addAll(changeFaults.all());
    all.addAll(new HaltFaults(stage).all());
    stage.venueFaults.stream().filter(fault -> dice.oneIn(2)).forEach(enabled::add);
    if (dice.oneIn(4)) {
      enabled.add(named(all, HaltFaults.HALT));
    }
    if (dice.oneIn(2)) {
      var classic = dice.pick(CLASSICS);
      ambushes.add(Map.entry(classic.getKey(), named(all, classic.getValue())));
    }
    if (stage.plan.topology().workersPerSite() > 1 && dice.oneIn(2)) {
      Fault move = named(all, OperatorFaults.MOVE);
      enabled.addAll(List.of(move, move));
    }
    if (dice.oneIn(4)) {
      enabled.add(named(all, MachineFaults.ALLOWED_LOSS));
    }
    if (stage.plan.exchange().days() > 1) {
      ambushes.add(Map.entry(Events.Moment.DAY, dice.pick(all)));
      if (dice.oneIn(3)) {
        enabled.add(new DayFaults(stage).early());
      }
    }
    if (dice.oneIn(3)) {
      Fault change = named(all, ChangeFaults.CHANGE);
      enabled.addAll(List.of(change, change, change));
    }
    for (long kinds = dice.anyScale(2, all.size() + 1L); kinds > 0; kinds--) {
      enabled.add(all.remove(dice.between(0, all.size() - 1)));
    }
    for (long more = dice.anyScale(1, 10); more > 0; more--) {
      ambushes.add(Map.entry(dice.pick(List.of(Events.Moment.values())), dice.pick(enabled)));
    }
    // By the seed alone, so that the other seeds draw what they would without these faults.
    if (Math.floorMod(stage.plan.exchange().seed(), 4) == 0) {
      enabled.addAll(new MemoryFaults(stage, budget, operatorFaults, changeFaults).all());
    }
    if (Math.floorMod(stage.plan.exchange().seed(), 3) == 0) {
      Fault overload = new ProcessFaults(stage).overload();
      enabled.addAll(Collections.nCopies(1 + enabled.size() / 3, overload));
    }
    if (Math.floorMod(stage.plan.exchange().seed(), 5) == 0) {
      enabled.addAll(Collections.nCopies(1 + enabled.size() / 2, changeFaults.manualControl()));
    }
    boolean membersOnly = dice.oneIn(3);
    targets =
        stage.cluster.nodes().stream()
            .filter(node -> !membersOnly || Cluster.isLogMember(node.name()))
            .toList();
    meanGapNs = stage.plan.faultsNs() / dice.anyScale(4, 100);
  }

  private static Fault named(List<Fault> faults, String name) {
    return faults.stream().filter(fault -> fault.name().equals(name)).findAny().orElseThrow();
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

  DiskFaults diskFaults() {
    return diskFaults;
  }

  LastingFault lasting() {
    return lasting;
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
        var ambush = dice.pick(ambushes);
        armed.put(ambush.getKey(), ambush.getValue());
      } else {
        strike(dice.pick(enabled), dice.pick(targets), "");
      }
      drawLater();
    }
  }

  private void onMoment(Events.Moment moment, String endpoint, String peer) {
    if (!armed.containsKey(moment) || finished()) {
      return;
    }
    // Log members sync so often that the next sync would hardly ever be a worker's.
    if (moment == Events.Moment.SYNC && Names.workerOf(endpoint) == 0 && !dice.oneIn(30)) {
      return;
    }
    Fault fault = Objects.requireNonNull(armed.get(moment));
    // It may strike again at the next election or restart, which its own blow may well bring on.
    if (!RECURRING.contains(moment) || dice.oneIn(2)) {
      armed.remove(moment);
    }
    stage.events.log(endpoint, "ambush at " + moment.name().toLowerCase(Locale.ROOT));
    FakeNode target = dice.oneIn(4) ? dice.pick(targets) : stage.world.node(Names.nodeOf(endpoint));
    if (dice.oneIn(3)) {
      long delayNs = dice.anyScale(10_000, stage.plan.timeoutNs());
      stage.world.after(delayNs, () -> strike(fault, target, peer));
    } else {
      strike(fault, target, peer);
    }
  }

  private void strike(Fault fault, FakeNode target, String peer) {
    if (finished()) {
      return;
    }
    // Outages are kept near the gap between faults, or a busy seed would have nothing up to hit.
    long timeoutNs = stage.plan.timeoutNs();
    long durationNs =
        switch (dice.between(0, 11)) {
          case 0, 1 -> dice.anyScale(MILLISECOND_NS, timeoutNs);
          case 2 -> dice.anyScale(3 * timeoutNs, Math.max(10 * timeoutNs, 10 * meanGapNs));
          default -> dice.anyScale(timeoutNs / 2, Math.max(4 * timeoutNs, 3 * meanGapNs));
        };
    durationNs = Math.min(durationNs, endNs + World.SECOND_NS - stage.world.nowNs());
    stage.events.trace("fault", fault.name(), "at", target.name(), "for", durationNs / 1e9, "s");
    networkFaults.favour(Names.nodeOf(peer));
    if (fault.blow().strike(target, durationNs)) {
      stage.events.count("fault: " + fault.name());
      stage.checks.emitters().review();
    } else {
      stage.events.trace("fault", "is left out");
    }
  }
}
