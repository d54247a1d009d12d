package dev.twinlane.sim;

import dev.twinlane.fakes.World;
import dev.twinlane.io.Link;
import dev.twinlane.wire.Settings;
import java.io.PrintStream;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One seed: start a cluster, deploy, trade under faults, then wait for it to mend and settle. */
final class Trial {
  /** Three times the silence after which a dead link closes. */
  private static final long PATIENCE_NS = 3 * Link.SILENCE_LIMIT_NS;

  private final World world;
  private final Events events;
  private final Dice dice;
  private Runnable afterEachLook = () -> {};
  private int undeployed;

  /**
   * How a seed went.
   *
   * @param digest of every frame and its time
   */
  record Outcome(
      long seed, @Nullable Throwable failure, long endNs, long digest, Map<String, Long> counts) {}

  private Trial(long seed, @Nullable PrintStream trace) {
    SplittableRandom random = new SplittableRandom(seed);
    world = new World(random.nextLong());
    dice = new Dice(random);
    events = new Events(world, trace);
  }

  static Outcome run(long seed, @Nullable PrintStream trace) {
    Trial trial = new Trial(seed, trace);
    try {
      long digest = trial.run();
      return new Outcome(seed, null, trial.world.nowNs(), digest, trial.events.counts());
    } catch (AssertionError | RuntimeException failure) {
      return new Outcome(seed, failure, trial.world.nowNs(), 0, Map.of());
    }
  }

  private long run() {
    Plan plan = Plan.draw(dice);
    events.trace("plan", plan.topology());
    events.trace("plan", plan.exchange());
    plan.deployments().forEach(deployment -> events.trace("plan", deployment));
    Stage stage = new Stage(world, dice, plan, events);
    Progress progress = new Progress(stage);
    Nemesis nemesis = new Nemesis(stage);
    undeployed = plan.deployments().size();
    plan.deployments().forEach(d -> stage.operator.deploy(d, Strategies.jar(), () -> undeployed--));
    if (!dice.oneIn(5)) {
      await(stage, "start", progress::trading);
    }
    stage.operator.openMarket();
    nemesis.start();
    world.runFor(plan.faultsNs());
    await(stage, "calm", () -> stage.calm() && undeployed == 0 ? "" : "a command is unanswered");
    stage.operator.statuses().clear();
    afterEachLook = nemesis.operatorFaults()::rebuildIfSpoiledDuringRebuild;
    await(stage, "trading", progress::trading);
    await(stage, "settled", progress::settled);
    stage.checks.orders().checkCancellations();
    if (archivesAreWhole(plan)) {
      IntStream.range(0, plan.topology().lanes())
          .forEach(i -> stage.checks.lane(i).readBack(world));
    }
    return stage.checks.digest();
  }

  private boolean archivesAreWhole(Plan plan) {
    return plan.topology().settings().archiveRetentionMs() == Settings.DEFAULTS.archiveRetentionMs()
        && !events.counts().containsKey(DiskFaults.ARCHIVE_SHORTENED)
        && !events.counts().containsKey("archive wiped");
  }

  private void await(Stage stage, String goal, Supplier<String> obstacle) {
    long stepNs = stage.plan.timeoutNs();
    long endNs = world.nowNs() + PATIENCE_NS + 20 * stepNs;
    for (String problem = obstacle.get(); !problem.isEmpty(); problem = obstacle.get()) {
      if (world.nowNs() > endNs) {
        stage.operator.statuses().forEach(events::trace);
        throw Events.violation("no progress to", goal + ":", problem);
      }
      stage.operator.refresh();
      world.runFor(stepNs);
      afterEachLook.run();
    }
    events.trace("trial", "reached", goal);
  }
}
