package dev.twinlane.sim;

import dev.twinlane.exchange.Exchange;
import dev.twinlane.fakes.FakeNode;
import dev.twinlane.fakes.World;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.market.Market;
import dev.twinlane.sim.check.Checks;
import dev.twinlane.sim.check.LogCheck;
import dev.twinlane.wire.Topology;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What faults act on. It also restarts stopped nodes, as a service manager would. */
final class Stage {
  final World world;
  final Dice dice;
  final Plan plan;
  final Events events;
  final Checks checks;
  final Cluster cluster;
  final Operator operator;

  /** The faults that only this kind of venue has. */
  final List<Fault> venueFaults;

  /** Empty at the simulated exchange. */
  final List<FixVenueNode> fixVenues;

  private final Map<String, Long> downUntilNs = new HashMap<>();
  private int unmended;
  private int timed;

  Stage(World world, Dice dice, Plan plan, Events events) {
    this(world, dice, plan, plan.topology(), events);
  }

  /** The nodes start with {@code founding}, which may have fewer lanes than the plan. */
  Stage(World world, Dice dice, Plan plan, Topology founding, Events events) {
    this.world = world;
    this.dice = dice;
    this.plan = plan;
    this.events = events;
    checks = new Checks(world, plan, events);
    world.observe(checks);
    if (plan.fix() == null) {
      Market market = plan.exchange().loadMarket();
      cluster =
          new Cluster(
              world,
              plan,
              founding,
              checks,
              env -> new Exchange(env, plan.exchange(), market, checks.orders()));
      operator = Operator.start(world, cluster.adminEndpoints());
      venueFaults = List.of();
      fixVenues = List.of();
    } else {
      FixPlan drawn = plan.fix();
      List<FixVenueNode> fix =
          drawn.settings().stream()
              .map(one -> new FixVenueNode(world, plan.exchange(), drawn, one, checks, events))
              .toList();
      fixVenues = fix;
      cluster = new Cluster(world, plan, founding, checks, fix.get(0)::start);
      fix.stream().skip(1).forEach(one -> world.start(one.settings.host(), one::start));
      operator =
          Operator.start(
              world,
              cluster.adminEndpoints(),
              env -> new GatewayLine(env, plan, fix, events, checks.facts()));
      venueFaults =
          fix.stream().flatMap(one -> new FixFaults(this, drawn, one, fix).all().stream()).toList();
    }
    checks.whenStopped(this::onStop);
  }

  /** Returns whether every fault has ended and every node is up. */
  boolean calm() {
    return unmended == 0 && cluster.nodes().stream().allMatch(FakeNode::up);
  }

  /** Returns whether the faults that end by the clock have ended. Commands may still wait. */
  boolean timedFaultsEnded() {
    return timed == 0;
  }

  /** Ends a fault later. Returns true, for the convenience of a {@link Fault.Blow}. */
  boolean mendAfter(long durationNs, String what, Runnable mend) {
    Runnable mended = begin();
    timed++;
    world.after(
        durationNs,
        () -> {
          events.trace("fault", "ends:", what);
          mend.run();
          mended.run();
          timed--;
          checks.emitters().review();
        });
    return true;
  }

  /** Starts something that counts as a fault until the result is run. */
  Runnable begin() {
    unmended++;
    return () -> unmended--;
  }

  void keepDown(FakeNode node, long durationNs) {
    downUntilNs.merge(node.name(), world.nowNs() + durationNs, Math::max);
  }

  /** Returns the node's site, or a random one if it has none. */
  Site siteNear(FakeNode node) {
    return Names.siteOf(node.name()).orElseGet(() -> dice.pick(List.of(Site.values())));
  }

  /** Tells each lane's check of harm to a node, if that is a site's log node. */
  void tellLanes(FakeNode node, BiConsumer<LogCheck, Site> harm) {
    if (Cluster.isLogMember(node.name())) {
      Names.siteOf(node.name()).ifPresent(site -> lanes().forEach(lane -> harm.accept(lane, site)));
    }
  }

  Stream<LogCheck> lanes() {
    return IntStream.range(0, plan.topology().lanes()).mapToObj(checks::lane);
  }

  void wipeArchive(FakeNode node) {
    events.log(node.name(), "archive wiped");
    node.archive().wipe();
    operator.onArchiveLost();
    tellLanes(node, (lane, site) -> lane.onLoss(site, true));
  }

  private void onStop(FakeNode node) {
    operator.forget(node);
    keepDown(node, node.failure().isPresent() ? dice.anyScale(20_000_000, 500_000_000) : 1);
    world.after(0, () -> restartWhenDue(node));
  }

  private void restartWhenDue(FakeNode node) {
    long waitNs = downUntilNs.getOrDefault(node.name(), 0L) - world.nowNs();
    if (waitNs > 0) {
      world.after(waitNs, () -> restartWhenDue(node));
    } else if (!node.up()) {
      events.log(node.name(), "restart");
      node.restart();
      checks.emitters().review();
      events.reach(Events.Moment.RESTART, node.name());
    }
  }
}
