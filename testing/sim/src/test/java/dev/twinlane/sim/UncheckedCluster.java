package dev.twinlane.sim;

import dev.twinlane.api.Strategy;
import dev.twinlane.engine.artifact.Artifacts;
import dev.twinlane.exchange.Exchange;
import dev.twinlane.fakes.World;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.node.LaneHooks;
import dev.twinlane.node.Nodes;
import dev.twinlane.node.WorkerHooks;
import dev.twinlane.node.WorkerLaneId;
import dev.twinlane.node.lane.feed.RecentFeed;
import dev.twinlane.wire.Deployment;
import java.util.function.Function;
import java.util.function.Supplier;

/** One lane with a worker at each site, for stories that the simulator's checks forbid. */
final class UncheckedCluster {
  private UncheckedCluster() {}

  static void start(World world, Plan plan, Supplier<Strategy> code) {
    WorkerHooks hooks =
        new WorkerHooks() {
          @Override
          public void warm(Deployment deployment, Artifacts artifacts) {}

          @Override
          public Function<String, Strategy> load(byte[] jar) {
            return name -> code.get();
          }
        };
    world.start(Names.EXCHANGE, env -> new Exchange(env, plan.exchange()));
    world.start(Names.WITNESS, env -> Nodes.witness(env, plan.topology()));
    for (Site site : Site.values()) {
      WorkerLaneId id = new WorkerLaneId(site, 1, 0);
      RecentFeed recent = new RecentFeed(plan.topology().settings());
      world.start(
          id.logEndpoint(plan.topology()),
          env -> Nodes.logLane(env, plan.topology(), site, 0, recent, new LaneHooks() {}));
      world.start(
          Names.endpoint(Names.worker(site, 1), 0),
          env -> Nodes.workerLane(env, plan.topology(), id, hooks));
    }
  }
}
