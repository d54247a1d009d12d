package dev.twinlane.sim;

import dev.twinlane.gateway.Passwords;
import dev.twinlane.io.Agent;
import dev.twinlane.io.Environment;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.node.LaneHooks;
import dev.twinlane.node.Nodes;
import dev.twinlane.node.WorkerHooks;
import dev.twinlane.node.WorkerLaneId;
import dev.twinlane.node.lane.feed.RecentFeed;
import dev.twinlane.node.lane.grant.TradingSide;
import dev.twinlane.node.worker.WorkerLoad;
import dev.twinlane.wire.Topology;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Makes the agents of one release. */
public interface Build {
  Agent witness(Environment env, Topology topology);

  Agent gateway(Environment env, Topology topology, Site site, FixPlan fix);

  Agent logLane(Environment env, Topology topology, Site site, int lane, LaneHooks hooks);

  Agent workerLane(Environment env, Topology topology, WorkerLaneId id, WorkerHooks hooks);

  /** The release that this class was loaded with. */
  final class Own implements Build {
    private final Map<String, RecentFeed> feeds = new HashMap<>();
    private final Map<String, TradingSide> sides = new HashMap<>();
    private final Map<String, WorkerLoad> loads = new HashMap<>();

    @Override
    public Agent witness(Environment env, Topology topology) {
      return Nodes.witness(env, topology);
    }

    @Override
    public Agent gateway(Environment env, Topology topology, Site site, FixPlan fix) {
      return Nodes.gateway(env, topology, site, fix.settings(), Passwords.NONE);
    }

    @Override
    public Agent logLane(Environment env, Topology topology, Site site, int lane, LaneHooks hooks) {
      String node = topology.logNodes().name(site, lane);
      if (lane == 0 || !node.equals(topology.logNodes().name(site, lane - 1))) {
        sides.remove(node); // It dies with its process, which starts its lanes in order.
      }
      TradingSide side = sides.computeIfAbsent(node, any -> new TradingSide());
      return Nodes.logLane(env, topology, site, lane, feed(topology, node), side, List.of(), hooks);
    }

    Agent feedTap(Environment env, Topology topology, Site site, String node) {
      return Nodes.feedTap(env, topology, site, feed(topology, node));
    }

    private RecentFeed feed(Topology topology, String node) {
      return feeds.computeIfAbsent(node, any -> new RecentFeed(topology.settings()));
    }

    @Override
    public Agent workerLane(
        Environment env, Topology topology, WorkerLaneId id, WorkerHooks hooks) {
      // It dies with its process, whose clock a reboot may set back.
      WorkerLoad load =
          loads.compute(
              Names.worker(id.site(), id.worker()),
              (name, shared) -> shared == null || id.lane() == 0 ? new WorkerLoad() : shared);
      return Nodes.workerLane(env, topology, id, load, hooks);
    }
  }
}
