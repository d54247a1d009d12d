package dev.twinlane.log;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.FakeDisk;
import dev.twinlane.fakes.FakeNode;
import dev.twinlane.fakes.FakeVolume;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** One seeded run of overlapping faults, of which at most one at a time loses a disk's content. */
final class RandomFaults {
  private static final List<String> NODES = List.of(Cluster.NORTH, Cluster.SOUTH, Cluster.WITNESS);

  private final Cluster cluster;
  private final RandomGenerator random;
  private final Map<String, FakeVolume> backups = new TreeMap<>();
  private String badDisk;
  private long badDiskLife;
  private boolean flipped;

  RandomFaults(long seed) {
    random = new java.util.SplittableRandom(seed);
    long quotaBytes = random.nextInt(4) == 0 ? 200_000 : 1L << 30;
    cluster = new Cluster(seed, 1 + random.nextInt(2), quotaBytes, Cluster.NEVER_MS);
    cluster.appendGapNs = (1 + random.nextInt(10)) * MILLISECOND_NS;
    cluster.keptPositions = random.nextBoolean() ? 0 : 50 + random.nextInt(500);
    cluster.hugeBatches = random.nextBoolean();
  }

  void run() {
    cluster.runMs(random.nextInt(300));
    int gapMs = random.nextBoolean() ? 60 : 400;
    for (int i = 5 + random.nextInt(25); i > 0; i--) {
      strike();
      cluster.runMs(random.nextInt(gapMs));
    }
    cluster.runMs(1_000);
    cluster.trace("faults end");
    for (String name : NODES) {
      FakeNode node = cluster.world.node(name);
      node.afterDiskCalls(0, () -> {});
      if (!node.up()) {
        node.restart();
      }
    }
    cluster.await(() -> NODES.stream().allMatch(this::recovered));
    cluster.awaitProgress();
    cluster.runMs(1_500);
    cluster.awaitHome();
    long terms = cluster.ledgers.get(0).terms();
    cluster.runMs(300);
    cluster.awaitProgress();
    assertThat(cluster.ledgers.get(0).terms()).as("terms once calm").isEqualTo(terms);
    cluster.checkHistory();
  }

  private void strike() {
    int index = random.nextInt(3);
    String name = NODES.get(index);
    String peer = NODES.get((index + 1 + random.nextInt(2)) % 3);
    FakeNode node = cluster.world.node(name);
    Runnable restart =
        () -> {
          if (!node.up()) {
            node.restart();
          }
        };
    String pair = name + " " + peer;
    switch (random.nextInt(19)) {
      case 0 -> fault("crash " + name, node::crash, restart);
      case 1 -> fault("silent crash " + name, node::crashSilently, restart);
      case 2 -> fault("power loss " + name, node::powerLoss, restart);
      case 3 ->
          fault(
              "power loss in a write " + name,
              () -> node.afterDiskCalls(random.nextInt(30), node::powerLoss),
              restart);
      case 4 ->
          fault(
              "crash in a write " + name,
              () -> node.afterDiskCalls(random.nextInt(30), node::crash),
              restart);
      case 5 -> fault("pause " + name, node::pause, node::resume);
      case 6 -> fault("stall " + name, () -> node.stallDisk(true), () -> node.stallDisk(false));
      case 7 ->
          fault(
              "cut " + pair,
              () -> cluster.network.cut(name, peer),
              () -> cluster.network.heal(name, peer));
      case 8 ->
          fault(
              "cut one way " + pair,
              () -> cluster.network.cutOneWay(name, peer),
              () -> cluster.network.healOneWay(name, peer));
      case 9 ->
          fault(
              "delay " + pair,
              () ->
                  cluster.network.delay(
                      name, peer, random.nextInt(250) * MILLISECOND_NS, 20 * MILLISECOND_NS),
              cluster::resetDelays);
      case 10 -> fault("reset " + pair, () -> cluster.network.reset(name, peer), () -> {});
      case 11 ->
          fault(
              "slow disk " + name,
              () -> node.setSyncNs(random.nextInt(1, 40) * MILLISECOND_NS),
              () -> node.setSyncNs(MILLISECOND_NS / 5));
      case 12 -> {
        Site site = Site.values()[index % 2];
        fault("unfit " + site, () -> cluster.setFit(site, false), () -> cluster.setFit(site, true));
      }
      case 13 -> {
        Runnable all = () -> NODES.forEach(n -> cluster.world.node(n).powerLoss());
        fault("power loss at all", all, () -> NODES.forEach(n -> cluster.world.node(n).restart()));
      }
      case 15 ->
          fault(
              "throttle " + pair,
              () -> cluster.network.throttle(name, peer, 100_000),
              () -> cluster.network.throttle(name, peer, 0));
      case 16 -> {
        SharedInput input = cluster.endpoint(Site.values()[index % 2], 0).agent().input;
        fault("late input " + name, () -> input.late = true, () -> input.late = false);
      }
      case 14 -> backups.put(name, node.data().copy());
      default -> {
        if (badDisk == null || (!flipped && recovered(badDisk)) || badDisk.equals(name)) {
          badDisk = name;
          fault("spoil the disk of " + name, () -> spoil(node), restart);
        }
      }
    }
  }

  private void spoil(FakeNode node) {
    if (random.nextBoolean()) {
      node.powerLoss();
    }
    node.crashSilently();
    badDiskLife = node.lives();
    int kind = random.nextInt(3);
    if (kind == 0) {
      node.data().wipe();
    } else if (kind == 1 && backups.containsKey(node.name())) {
      node.data().restore(backups.get(node.name()));
    } else {
      // Damage can lie unseen in old segments, so no other disk may fail after this.
      flipped = true;
      int mostFlips = random.nextInt(4) == 0 ? 12 : 3;
      boolean isWitness = node.name().equals(Cluster.WITNESS);
      FakeDisk disk = node.data().directory(isWitness ? node.name() : node.name() + "/0");
      disk.sizes()
          .forEach(
              (file, size) -> {
                for (int flips = random.nextInt(-3, mostFlips); size > 0 && flips > 0; flips--) {
                  disk.flipBit(file, random.nextInt(size), random.nextInt(8));
                }
              });
    }
    cluster.trace("spoiled in way " + kind);
  }

  private boolean recovered(String name) {
    FakeNode node = cluster.world.node(name);
    if (!node.up() || (name.equals(badDisk) && node.lives() == badDiskLife)) {
      return false;
    }
    if (name.equals(Cluster.WITNESS)) {
      return cluster.witness.agent().status().stream().allMatch(lane -> lane.waiting().isEmpty());
    }
    Site site = Names.siteOf(name).orElseThrow();
    return cluster.lanes().allMatch(lane -> cluster.log(site, lane).serving());
  }

  private void fault(String text, Runnable start, Runnable end) {
    cluster.trace("> " + text);
    start.run();
    cluster.world.after(
        random.nextInt(random.nextBoolean() ? 50 : 900) * MILLISECOND_NS,
        () -> {
          cluster.trace("< " + text);
          end.run();
        });
  }
}
