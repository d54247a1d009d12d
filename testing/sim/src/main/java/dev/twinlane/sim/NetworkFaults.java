package dev.twinlane.sim;

import dev.twinlane.fakes.FakeNetwork;
import dev.twinlane.fakes.FakeNode;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Faults of the paths between nodes. */
final class NetworkFaults {
  private final Stage stage;
  private final Dice dice;
  private final FakeNetwork network;

  /** How many faults cut each direction, since they overlap. */
  private final Map<List<String>, Integer> cuts = new HashMap<>();

  private String favoured = "";

  NetworkFaults(Stage stage) {
    this.stage = stage;
    dice = stage.dice;
    network = stage.world.network();
  }

  List<Fault> all() {
    List<FakeNode> north = stage.cluster.site(Site.NORTH);
    List<FakeNode> south = stage.cluster.site(Site.SOUTH);
    return List.of(
        new Fault("cut", (node, ns) -> hold(between(List.of(node), List.of(peer(node))), ns)),
        new Fault("one-way cut", (node, ns) -> hold(oneWay(node), ns)),
        new Fault("split", (node, ns) -> hold(between(north, south), ns)),
        new Fault("isolated node", (node, ns) -> hold(around(List.of(node)), ns)),
        new Fault(
            "isolated site",
            (node, ns) -> hold(around(stage.cluster.site(stage.siteNear(node))), ns)),
        new Fault("delay", this::delay),
        new Fault("one-way delay", this::delayOneWay),
        new Fault("hiccup", this::hiccup),
        new Fault("narrow link", this::throttle),
        new Fault("reset", this::reset));
  }

  /** Has faults of one path choose the one to this node, where there is such a path. */
  void favour(String node) {
    favoured = node;
  }

  /** Picks a node that this one talks to. */
  FakeNode peer(FakeNode node) {
    List<FakeNode> peers =
        stage.cluster.nodes().stream().filter(other -> talk(node, other)).toList();
    FakeNode peer =
        peers.stream().filter(p -> p.name().equals(favoured)).findAny().orElse(dice.pick(peers));
    stage.events.trace("fault", "its peer is", peer.name());
    return peer;
  }

  private static boolean talk(FakeNode a, FakeNode b) {
    String first = a.name();
    String second = b.name();
    if (first.equals(Names.WITNESS) || second.equals(Names.WITNESS)) {
      return first.endsWith(".log") || second.endsWith(".log");
    }
    return a != b
        && (first.equals(Names.EXCHANGE)
            || second.equals(Names.EXCHANGE)
            || Names.siteOf(first).equals(Names.siteOf(second))
            || Names.workerOf(first) == Names.workerOf(second));
  }

  /** Half the time it spares the exchange, so that a cut-off emitter could go on sending. */
  List<List<String>> around(List<FakeNode> nodes) {
    List<FakeNode> rest = new ArrayList<>(stage.cluster.nodes());
    rest.removeAll(nodes);
    if (dice.oneIn(2) && rest.remove(stage.world.node(Names.EXCHANGE))) {
      stage.events.trace("fault", "it spares the exchange");
    }
    return between(nodes, rest);
  }

  List<List<String>> between(List<FakeNode> side, List<FakeNode> otherSide) {
    List<List<String>> directions = new ArrayList<>();
    for (FakeNode a : side) {
      for (FakeNode b : otherSide) {
        directions.add(List.of(a.name(), b.name()));
        directions.add(List.of(b.name(), a.name()));
      }
    }
    return directions;
  }

  List<List<String>> oneWay(FakeNode node) {
    String peer = peer(node).name();
    List<String> direction =
        dice.oneIn(2) ? List.of(node.name(), peer) : List.of(peer, node.name());
    stage.events.trace("fault", "it holds", direction);
    return List.of(direction);
  }

  private boolean hold(List<List<String>> directions, long durationNs) {
    return stage.mendAfter(durationNs, "the cut with " + directions.get(0), sever(directions));
  }

  /** Cuts these directions, and returns what heals them. */
  Runnable sever(List<List<String>> directions) {
    for (List<String> direction : directions) {
      cuts.merge(direction, 1, Integer::sum);
      network.cutOneWay(direction.get(0), direction.get(1));
    }
    return () -> {
      for (List<String> direction : directions) {
        if (cuts.merge(direction, -1, Integer::sum) == 0) {
          network.healOneWay(direction.get(0), direction.get(1));
        }
      }
    };
  }

  private boolean delay(FakeNode node, long durationNs) {
    String peer = peer(node).name();
    long timeoutNs = stage.plan.timeoutNs();
    stage.cluster.addDelay(node.name(), peer, dice.anyScale(timeoutNs / 20, 3 * timeoutNs));
    return stage.mendAfter(durationNs, "delay", () -> stage.cluster.addDelay(node.name(), peer, 0));
  }

  private boolean delayOneWay(FakeNode node, long durationNs) {
    String peer = peer(node).name();
    long timeoutNs = stage.plan.timeoutNs();
    network.slowOneWay(node.name(), peer, dice.anyScale(timeoutNs / 20, 5 * timeoutNs));
    return stage.mendAfter(durationNs, "delay", () -> network.slowOneWay(node.name(), peer, 0));
  }

  private boolean hiccup(FakeNode node, long durationNs) {
    network.hiccup(node.name(), peer(node).name(), durationNs);
    return stage.mendAfter(durationNs, "hiccup", () -> {});
  }

  private boolean throttle(FakeNode node, long durationNs) {
    String peer = peer(node).name();
    network.throttle(node.name(), peer, dice.anyScale(30_000, 1_000_000));
    return stage.mendAfter(durationNs, "narrow link", () -> network.throttle(node.name(), peer, 0));
  }

  private boolean reset(FakeNode node, long durationNs) {
    network.reset(node.name(), peer(node).name());
    return true;
  }
}
