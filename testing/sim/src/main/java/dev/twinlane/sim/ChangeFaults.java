package dev.twinlane.sim;

import dev.twinlane.api.Prices;
import dev.twinlane.engine.sandbox.StrategyCode;
import dev.twinlane.fakes.FakeNode;
import dev.twinlane.node.link.DataMessage;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Draft;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Entry.Change.Action;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Changes to running strategies, among them code with a bug and its fix. One at a time each. */
final class ChangeFaults {
  static final String CHANGE = "strategy change";

  private final Stage stage;
  private final Dice dice;
  private final Set<Integer> busy = new HashSet<>();
  private int jars;

  ChangeFaults(Stage stage) {
    this.stage = stage;
    dice = stage.dice;
  }

  List<Fault> all() {
    return List.of(
        new Fault(CHANGE, this::strike),
        new Fault("reduce-only", this::reduceOnly),
        manualControl());
  }

  Fault manualControl() {
    return new Fault("manual control", this::tradeByHand);
  }

  boolean mayChange(int strategy) {
    return stage.checks.facts().epoch(strategy) != 0
        && !latest(strategy).retired()
        && !busy.contains(strategy);
  }

  /** Changes a strategy no more, but resumes it whenever a wrong order has paused it. */
  void resumeWhenContradicted(int strategy) {
    busy.add(strategy);
    watch(strategy, 0);
  }

  private void watch(int strategy, long resumedAt) {
    if (stage.checks.replicas().contradictedAt(strategy) <= resumedAt) {
      stage.world.after(stage.plan.timeoutNs(), () -> watch(strategy, resumedAt));
      return;
    }
    stage.events.count("wrong order booked, and its strategy resumed");
    int lane = latest(strategy).lane();
    steer(strategy, Action.RESUME, () -> watch(strategy, stage.checks.facts().position(lane)));
  }

  private boolean strike(FakeNode node, long durationNs) {
    int strategy = dice.pick(stage.plan.deployments()).strategy();
    if (!mayChange(strategy)) {
      return false;
    }
    Runnable done = occupy(strategy);
    switch (dice.between(0, 9)) {
      case 0 ->
          steer(
              strategy,
              Action.PAUSE,
              later(durationNs, () -> steer(strategy, Action.RESUME, done)));
      case 1 -> steer(strategy, Action.CANCEL_ORDERS, () -> acknowledge(strategy, done));
      case 2 ->
          upgrade(
              strategy,
              dice.pick(List.of("tick", "timer", "signal", "upgrade")),
              later(durationNs, () -> upgrade(strategy, "", done)));
      case 3 ->
          upgrade(
              strategy,
              "",
              jars % 2 == 0 ? done : later(durationNs, () -> rollBack(strategy, done)));
      case 4 -> attach(strategy, done);
      case 5 -> revise(strategy, dice.oneIn(4) ? Draft::retire : this::resize, done);
      case 6 -> revise(strategy, this::resubscribe, done);
      case 7 ->
          change(
              strategy,
              strategy % 2 == 0 ? Action.SET_POSITIONS : Action.CORRECT_POSITIONS,
              draft ->
                  draft.carry(
                      List.of(
                          new Deployment.Carried(
                              latest(strategy).symbols()[0],
                              dice.between(-500, 500),
                              Prices.UNIT))),
              Operator.Files.NONE,
              done);
      default ->
          revise(
              strategy,
              draft -> draft.parameters.put("seed", Integer.toString(dice.between(0, 1000))),
              done);
    }
    return true;
  }

  /** Keeps other changes from a strategy until the result is run. */
  private Runnable occupy(int strategy) {
    busy.add(strategy);
    Runnable ended = stage.begin();
    return () -> {
      busy.remove(strategy);
      ended.run();
    };
  }

  private boolean tradeByHand(FakeNode node, long durationNs) {
    int strategy = dice.pick(stage.plan.deployments()).strategy();
    if (!mayChange(strategy)) {
      return false;
    }
    Runnable done = occupy(strategy);
    if (dice.oneIn(2)) {
      new Trader(stage, latest(strategy), done).sendOrder();
    } else {
      new Trader(
              stage,
              latest(strategy),
              later(durationNs, () -> steer(strategy, Action.RESUME, done)))
          .flatten(dice.between(1, 2));
    }
    return true;
  }

  /** One strategy or a whole lane may only reduce for a while. */
  private boolean reduceOnly(FakeNode node, long durationNs) {
    Deployment deployment = dice.pick(stage.plan.deployments());
    if (stage.checks.facts().epoch(deployment.strategy()) == 0) {
      return false;
    }
    String scope = dice.oneIn(2) ? Entry.Halt.ALL : deployment.name();
    Runnable ended = stage.begin();
    Entry end = new Entry.ReduceOnly(scope, false, false, "nemesis");
    stage.operator.command(
        deployment.lane(),
        new Entry.ReduceOnly(scope, true, dice.oneIn(2), "nemesis"),
        later(durationNs, () -> stage.operator.command(deployment.lane(), end, ended)));
    return true;
  }

  private Runnable later(long durationNs, Runnable action) {
    return () -> stage.world.after(durationNs, action);
  }

  private void resize(Draft draft) {
    long modelBytes = dice.anyScale(64, 64 << 10);
    draft.parameters.put("model_bytes", Long.toString(modelBytes));
    draft.stateBytes = modelBytes + Strategies.SPARE_BYTES;
  }

  private void resubscribe(Draft draft) {
    draft.unsubscribe(stage.plan.symbols().get(dice.between(0, Plan.SYMBOLS - 1)));
    draft.subscribe(stage.plan.symbols().get(dice.between(0, Plan.SYMBOLS - 1)));
  }

  private void upgrade(int strategy, String bug, Runnable done) {
    byte[] jar = ("version " + ++jars).getBytes(StandardCharsets.UTF_8);
    Consumer<Draft> edit =
        draft -> {
          draft.jarHash = StrategyCode.hash(jar);
          draft.className =
              bug.isEmpty() && dice.oneIn(3)
                  ? stage.plan.deployments().get(strategy).className()
                  : "juggler";
          draft.parameters.put(Juggler.BUG, bug);
          draft.parameters.put(Juggler.HASTY, "true");
        };
    change(strategy, Action.REVISE, edit, new Operator.Files(List.of(jar), List.of()), done);
  }

  /** Uploads nothing, since the log nodes must have kept the former jar and data. */
  private void rollBack(int strategy, Runnable done) {
    stage.events.count("rollback");
    revise(
        strategy,
        draft -> draft.restore(stage.checks.facts().changes().formerCode(strategy)),
        done);
  }

  private void acknowledge(int strategy, Runnable done) {
    Entry seen = new Entry.Acknowledge(strategy, 1, "nemesis");
    stage.operator.command(latest(strategy).lane(), seen, done);
  }

  private void attach(int strategy, Runnable done) {
    byte[] data = new byte[(int) dice.anyScale(1, 3L * DataMessage.PIECE_BYTES)];
    dice.random().nextBytes(data);
    change(
        strategy,
        Action.REVISE,
        draft -> draft.data.put(Juggler.NOISE, StrategyCode.hash(data)),
        new Operator.Files(List.of(), List.of(data)),
        done);
  }

  private void revise(int strategy, Consumer<Draft> edit, Runnable done) {
    change(strategy, Action.REVISE, edit, Operator.Files.NONE, done);
  }

  private void steer(int strategy, Action action, Runnable done) {
    change(strategy, action, draft -> {}, Operator.Files.NONE, done);
  }

  private void change(
      int strategy, Action action, Consumer<Draft> edit, Operator.Files files, Runnable done) {
    Deployment next = latest(strategy).with(edit);
    long number = stage.checks.facts().changes().count(strategy) + 1;
    stage.operator.submit(
        next.lane(), new Entry.Change(action, next, number, "nemesis"), files, done);
  }

  private Deployment latest(int strategy) {
    return stage.checks.facts().changes().latest(strategy);
  }
}
