package dev.twinlane.sim.slow;

import static dev.twinlane.fakes.World.MILLISECOND_NS;

import dev.twinlane.fakes.World;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * A link, disk or process that can be slow.
 *
 * @param detourNs how much longer than usual the best way without it takes, on the reference links
 * @param slow makes it so much slower, until it is called again
 * @param hold stops it for so long
 */
record Part(String name, long detourNs, LongConsumer slow, LongConsumer hold) {
  /** The witness's round trip takes the place of one way between the sites. */
  static final long BY_WITNESS_NS = 9 * MILLISECOND_NS;

  /** The leader's site emits, which learns of a commit half a round trip later. */
  private static final long BY_TWIN_NS = MILLISECOND_NS;

  /** Returns every part of one site, with the witness and its link to that site. */
  static List<Part> all(World world, Site site) {
    String log = Names.logNode(site);
    String worker = Names.worker(site, 1);
    List<Part> parts = new ArrayList<>();
    parts.addAll(link(world, log, Names.logNode(site.other()), BY_WITNESS_NS));
    parts.addAll(link(world, log, Names.WITNESS, 0));
    parts.addAll(link(world, log, Names.EXCHANGE, BY_TWIN_NS));
    parts.addAll(link(world, log, worker, BY_TWIN_NS));
    parts.addAll(link(world, worker, Names.EXCHANGE, BY_TWIN_NS));
    parts.add(disk(world, log, BY_WITNESS_NS));
    parts.add(disk(world, worker, 0));
    parts.add(disk(world, Names.WITNESS, 0));
    parts.add(process(world, log, BY_WITNESS_NS));
    parts.add(process(world, worker, BY_TWIN_NS));
    parts.add(process(world, Names.WITNESS, 0));
    return parts;
  }

  private static List<Part> link(World world, String a, String b, long detourNs) {
    Part there = oneWay(world, a, b, detourNs);
    Part back = oneWay(world, b, a, detourNs);
    String both = "link " + a + "<>" + b;
    return List.of(
        there,
        back,
        new Part(both, detourNs, there.slow.andThen(back.slow), there.hold.andThen(back.hold)));
  }

  private static Part oneWay(World world, String from, String to, long detourNs) {
    return new Part(
        "link " + from + ">" + to,
        detourNs,
        ns -> world.network().slowOneWay(from, to, ns),
        ns -> world.network().hiccup(from, to, ns));
  }

  private static Part disk(World world, String node, long detourNs) {
    LongConsumer stall =
        ns -> {
          world.node(node).stallDisk(true);
          world.after(ns, () -> world.node(node).stallDisk(false));
        };
    return new Part("disk " + node, detourNs, ns -> world.node(node).slowSyncs(ns), stall);
  }

  private static Part process(World world, String node, long detourNs) {
    return new Part(
        "process " + node,
        detourNs,
        ns -> world.node(node).slowRounds(ns),
        ns -> world.node(node).pauseFor(ns));
  }
}
