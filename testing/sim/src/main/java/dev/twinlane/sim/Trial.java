package dev.twinlane.sim;

import dev.twinlane.fakes.World;
import dev.twinlane.io.Link;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.Settings;
import java.io.PrintStream;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One seed: start a cluster, deploy, trade under faults, then wait for it to mend and settle. */
final class Trial {
  /** Three times the silence after which a dead link closes. */
  private static final long PATIENCE_NS = 3 * Link.SILENCE_LIMIT_NS;

  private final World world;
  private final Events events;
  private final Dice dice;

  /** Apart from {@link #dice}, so that a seed with no late deployment plays as it always did. */
  private final Dice lateness;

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
    lateness = new Dice(new SplittableRandom(~seed));
    events = new Events(world, trace);
  }

  static Outcome run(long seed, Sim.Venue venue, @Nullable PrintStream trace) {
    Trial trial = new Trial(seed, trace);
    try {
      long digest = trial.run(venue);
      return new Outcome(seed, null, trial.world.nowNs(), digest, trial.events.counts());
    } catch (AssertionError | RuntimeException failure) {
      return new Outcome(seed, failure, trial.world.nowNs(), 0, Map.of());
    }
  }

  private long run(Sim.Venue venue) {
    boolean smallDisks = dice.oneIn(4);
    boolean lasts = dice.oneIn(3);
    // A login takes a second or more to change hands, so faults at a FIX venue go on for longer.
    Plan plan =
        venue == Sim.Venue.FIX
            ? Plan.draw(dice, dice.between(1, 3), FixPlan.draw(dice))
            : Plan.draw(dice, smallDisks ? dice.between(1, 3) : 1, null);
    events.trace("plan", plan.topology());
    events.trace("plan", plan.exchange(), Objects.toString(plan.fix(), ""));
    plan.deployments().forEach(deployment -> events.trace("plan", deployment));
    Stage stage = new Stage(world, dice, plan, events);
    Progress progress = new Progress(stage);
    Nemesis nemesis = new Nemesis(stage);
    OrderFlow flow = new OrderFlow(stage);
    LastingFault lasting = nemesis.lasting();
    if (smallDisks) {
      nemesis.diskFaults().shrinkLogDisks();
    }
    Dice grouping = new Dice(new SplittableRandom(plan.exchange().seed()));
    Optional<GroupFaults> groups =
        grouping.oneIn(4) ? Optional.of(new GroupFaults(stage, grouping)) : Optional.empty();
    groups.ifPresent(GroupFaults::start);
    undeployed = plan.deployments().size();
    int early = undeployed > 1 && lateness.oneIn(4) ? undeployed - 1 : undeployed;
    plan.deployments().subList(0, early).forEach(first -> deploy(stage, first));
    if (!dice.oneIn(5)) {
      await(stage, "start", progress::trading);
    }
    stage.operator.openMarket();
    nemesis.start();
    Dice signalling = new Dice(new SplittableRandom(~plan.exchange().seed()));
    if (signalling.oneIn(3)) {
      Publisher.start(stage, signalling, plan.faultsNs());
    }
    for (Deployment late : plan.deployments().subList(early, plan.deployments().size())) {
      world.after(lateness.random().nextLong(plan.faultsNs()), () -> claimAndDeploy(stage, late));
    }
    if (lasts && !dice.oneIn(3)) {
      world.after(dice.random().nextLong(plan.faultsNs()), lasting::strike);
    }
    world.runFor(plan.faultsNs());
    endure(stage, lasting, flow);
    mend(stage, nemesis, progress);
    if (lasts) {
      lasting.strike();
      endure(stage, lasting, flow);
      mend(stage, nemesis, progress);
    }
    await(stage, "orders", flow.fromNow());
    await(stage, "the close", flow::close);
    await(stage, "settled", progress::settled);
    stage.checks.orders().checkCancellations();
    stage.checks.facts().days.requireLogged();
    stage.fixVenues.forEach(FixVenueNode::requireSameValues);
    groups.ifPresent(GroupFaults::judge);
    stage.checks.facts().signals().requireConfirmedAreLogged();
    if (plan.topology().settings().archiveRetentionMs() == Settings.DEFAULTS.archiveRetentionMs()) {
      stage.lanes().forEach(lane -> lane.readBack(world));
    }
    return stage.checks.digest();
  }

  /** Requires orders under the lasting fault, at first and after it has had time to fill disks. */
  private void endure(Stage stage, LastingFault lasting, OrderFlow flow) {
    if (!lasting.inForce()) {
      return;
    }
    afterEachLook = () -> {};
    await(stage, "one fault", () -> stage.timedFaultsEnded() ? "" : "a brief fault goes on");
    afterEachLook = lasting::followRunbook;
    await(stage, "orders under a lasting fault", flow.fromNow());
    long endNs = world.nowNs() + dice.anyScale(World.SECOND_NS / 10, 10 * World.SECOND_NS);
    await(
        stage,
        "a later time",
        () -> {
          flow.keepOpen();
          return world.nowNs() < endNs ? "it is too early" : "";
        });
    await(stage, "later orders under a lasting fault", flow.fromNow());
    lasting.end();
  }

  private void mend(Stage stage, Nemesis nemesis, Progress progress) {
    afterEachLook = () -> {};
    await(stage, "calm", () -> stage.calm() && undeployed == 0 ? "" : "a command is unanswered");
    stage.operator.statuses().clear();
    afterEachLook = nemesis.operatorFaults()::rebuildIfSpoiledDuringRebuild;
    await(stage, "trading", progress::trading);
  }

  private void claimAndDeploy(Stage stage, Deployment late) {
    events.count("deployment among the faults");
    Entry claim = new Entry.Claim(late.name(), late.strategy(), late.lane());
    stage.operator.command(Entry.Claim.LANE, claim, () -> deploy(stage, late));
  }

  private void deploy(Stage stage, Deployment deployment) {
    stage.operator.deploy(deployment, Strategies.jar(), () -> undeployed--);
  }

  private void await(Stage stage, String goal, Supplier<String> obstacle) {
    long stepNs = stage.plan.timeoutNs();
    long endNs = world.nowNs() + PATIENCE_NS + 20 * stepNs;
    for (String problem = obstacle.get(); !problem.isEmpty(); problem = obstacle.get()) {
      if (world.nowNs() > endNs) {
        stage.operator.statuses().forEach(events::trace);
        stage.operator.survey().gateways().forEach(events::trace);
        throw Events.violation("no progress to", goal + ":", problem);
      }
      stage.operator.refresh();
      world.runFor(stepNs);
      afterEachLook.run();
    }
    events.trace("trial", "reached", goal);
  }
}
