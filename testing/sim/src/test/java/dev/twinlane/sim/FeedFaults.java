package dev.twinlane.sim;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.fakes.World.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.FakeNode;
import dev.twinlane.fakes.World;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Draws faults of nodes, links and sources for a {@link FeedsCluster}. They may overlap. */
final class FeedFaults {
  private static final int FAULTS = 8;

  private final FeedsCluster cluster;
  private final World world;
  private final SplittableRandom random;
  private final List<String> logNodes;

  FeedFaults(FeedsCluster cluster, SplittableRandom random) {
    this.cluster = cluster;
    this.random = random;
    world = cluster.world;
    logNodes = Stream.of(Site.values()).flatMap(site -> cluster.logNodes(site).stream()).toList();
  }

  /** Expects no wrong tick at any time, and each feed to be followed again once all is mended. */
  void play() {
    world.datagrams().disturb(random.nextInt(3) * 0.02, 0.02, random.nextInt(3) * MILLISECOND_NS);
    cluster.open();
    for (int i = 0; i < FAULTS; i++) {
      cluster.runMs(random.nextInt(1000));
      strike(random.nextLong(random.nextBoolean() ? 200 * MILLISECOND_NS : 2 * SECOND_NS));
    }
    cluster.runMs(2000);
    world.datagrams().disturb(0, 0, 0);
    cluster.feeds.forEach(feed -> feed.busy = true);
    cluster.runMs(3000);
    cluster.judge();
    for (TrueFeed feed : cluster.feeds) {
      assertThat(cluster.of(feed).lastTrade(feed))
          .as("the last trade of " + feed.name)
          .isGreaterThan(feed.events.size() - 50);
    }
  }

  private void strike(long forNs) {
    FakeNode node = world.node(any(logNodes));
    TrueFeed feed = any(cluster.feeds);
    switch (random.nextInt(8)) {
      case 0 -> stop(node, forNs, FakeNode::crash);
      case 1 -> stop(node, forNs, FakeNode::powerLoss);
      case 2 -> {
        if (node.up() && !node.paused()) {
          node.pauseFor(forNs);
        }
      }
      case 3 -> cut(node.name(), any(logNodes), forNs);
      case 4 ->
          cut(node.name(), random.nextBoolean() ? FeedsCluster.SOURCES : Names.WITNESS, forNs);
      case 5 -> {
        feed.heard = false;
        world.after(forNs, () -> feed.heard = true);
      }
      case 6 -> feed.busy = !feed.busy;
      default -> {
        cluster.close();
        cluster.runMs(forNs / MILLISECOND_NS);
        cluster.open();
      }
    }
  }

  private void stop(FakeNode node, long forNs, Consumer<FakeNode> how) {
    if (node.up() && !node.paused()) {
      how.accept(node);
      world.after(forNs, node::restart);
    }
  }

  private void cut(String one, String other, long forNs) {
    if (!one.equals(other)) {
      world.network().cut(one, other);
      world.after(forNs, () -> world.network().heal(one, other));
    }
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
