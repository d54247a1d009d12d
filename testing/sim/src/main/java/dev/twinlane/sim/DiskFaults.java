package dev.twinlane.sim;

import dev.twinlane.fakes.FakeDisk;
import dev.twinlane.fakes.FakeEndpoint;
import dev.twinlane.fakes.FakeNode;
import dev.twinlane.fakes.FakeVolume;
import dev.twinlane.fakes.World;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.sim.check.LogCheck;
import dev.twinlane.wire.Topology;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Faults of disks. Those that lose data keep within the {@link LossBudget}. */
final class DiskFaults {
  private static final long UPLOADS_BYTES = 4 << 20;

  /** An eighth of a disk is its reserve, which must hold the gateway's summary of 200 KB or so. */
  private static final long GATEWAYS_DISK_BYTES = 2 << 20;

  private final LongSupplier endNs;
  private final Stage stage;
  private final Dice dice;
  private final LossBudget budget;

  /** The disks that are not endless. */
  private final Map<FakeVolume, Long> sizes = new HashMap<>();

  private @Nullable FakeNode rotten;

  DiskFaults(Stage stage, LossBudget budget, LongSupplier endNs) {
    this.endNs = endNs;
    this.stage = stage;
    this.budget = budget;
    dice = stage.dice;
  }

  List<Fault> all() {
    return List.of(
        new Fault(
            "wiped disk",
            (node, ns) -> budget.spendOpenly(List.of(node)) && stop(node, ns, () -> wipe(node))),
        new Fault("old disk", this::rollBack),
        new Fault(
            "flipped bits", (node, ns) -> lose(node, ns, () -> flipBits(node, FakeEndpoint::disk))),
        new Fault(
            "read errors",
            (node, ns) -> lose(node, ns, () -> spoilBlocks(node, FakeEndpoint::disk))),
        new Fault("stalled disk", (node, ns) -> toggle(ns, "stall", node::stallDisk)),
        new Fault("slow disk", this::slow),
        new Fault("failing sync", (node, ns) -> toggle(ns, "failing sync", node.data()::failSyncs)),
        new Fault("full disk", this::fill),
        new Fault("disk that stays full", (node, ns) -> fillByAnother(node)),
        new Fault("archives that stay full", (node, ns) -> shrinkArchives()),
        new Fault("read-only archive", (node, ns) -> ail(node, ns, FakeVolume::setReadOnly)),
        new Fault("archive out of reach", this::hideArchive),
        new Fault("rotting archive", (node, ns) -> rot(logNodeNear(node))));
  }

  /** Gives each log member a data disk that a few seconds of log would fill. */
  void shrinkLogDisks() {
    Topology topology = stage.plan.topology();
    long leastBytes =
        Math.max(
            topology.hasGateway() ? GATEWAYS_DISK_BYTES : 300 << 10,
            6L * topology.lanes() * topology.settings().segmentBytes());
    for (FakeNode node : stage.cluster.nodes()) {
      if (Cluster.isLogMember(node.name())) {
        long bytes = dice.anyScale(leastBytes, 3 * leastBytes);
        stage.events.log(node.name(), "small disk", bytes);
        sizes.put(node.data(), bytes);
        node.data().setCapacityBytes(bytes);
      }
    }
  }

  /** Has another program take all the room on a data disk, or give it all back. */
  void keepFull(FakeNode node, boolean full) {
    FakeVolume data = node.data();
    long bytes = sizes.computeIfAbsent(data, any -> data.usedBytes() + (64 << 20));
    data.setCapacityBytes(bytes);
    data.setForeignBytes(full ? bytes : 0);
  }

  private FakeNode logNodeNear(FakeNode node) {
    return stage.world.node(Names.logNode(stage.siteNear(node)));
  }

  /** Returns a node's archive, which need no longer keep all that it took. */
  private FakeVolume ailingArchive(FakeNode node) {
    stage.tellLanes(node, LogCheck::onArchiveAils);
    return node.archive();
  }

  private boolean hideArchive(FakeNode node, long durationNs) {
    stage.operator.onArchiveSpoiled();
    return ail(node, durationNs, FakeVolume::failReads);
  }

  private boolean ail(FakeNode node, long durationNs, BiConsumer<FakeVolume, Boolean> setting) {
    FakeVolume archive = ailingArchive(logNodeNear(node));
    long ailsNs = dice.oneIn(2) ? durationNs : untilFaultsEndNs();
    return toggle(ailsNs, "ailing archive", on -> setting.accept(archive, on));
  }

  /** Nothing mends an archived segment, so the node's disk counts as lost for good. */
  private boolean rot(FakeNode node) {
    if (!node.equals(rotten)) {
      if (!budget.spend(List.of(node))) {
        return false;
      }
      budget.pin(List.of(node), true);
      rotten = node;
    }
    stage.tellLanes(node, LogCheck::onArchiveAils);
    stage.operator.onArchiveSpoiled();
    if (dice.oneIn(2)) {
      flipBits(node, FakeEndpoint::archive);
    } else {
      spoilBlocks(node, FakeEndpoint::archive);
    }
    return true;
  }

  private boolean slow(FakeNode node, long durationNs) {
    node.slowSyncs(stage.dice.anyScale(stage.plan.timeoutNs() / 20, 5 * stage.plan.timeoutNs()));
    return stage.mendAfter(durationNs, "slow disk", () -> node.slowSyncs(0));
  }

  private boolean lose(FakeNode node, long durationNs, Runnable damage) {
    return budget.spend(List.of(node)) && stop(node, durationNs, damage);
  }

  private boolean stop(FakeNode node, long durationNs, Runnable damage) {
    stage.keepDown(node, durationNs);
    if (dice.oneIn(2)) {
      node.powerLoss();
    } else {
      node.crashSilently();
    }
    damage.run();
    return true;
  }

  /** A log node may lose its archive too, and must then get its files from the other site. */
  private void wipe(FakeNode node) {
    node.data().wipe();
    if (Cluster.isLogMember(node.name()) && dice.oneIn(2)) {
      stage.wipeArchive(node);
    }
  }

  private boolean rollBack(FakeNode node, long durationNs) {
    FakeVolume backup = node.data().copy();
    return stage.mendAfter(
        dice.anyScale(World.MILLISECOND_NS, 2 * World.SECOND_NS),
        "the ageing of a backup",
        () -> {
          if (lose(node, durationNs, () -> node.data().restore(backup))) {
            stage.events.log(node.name(), "old disk put back");
          }
        });
  }

  private void flipBits(FakeNode node, Function<FakeEndpoint<?>, FakeDisk> which) {
    damage(
        node,
        which,
        "a bit flips in",
        (disk, name, at) -> disk.flipBit(name, at, dice.between(0, 7)));
  }

  private void spoilBlocks(FakeNode node, Function<FakeEndpoint<?>, FakeDisk> which) {
    damage(node, which, "reads fail in", FakeDisk::makeUnreadable);
  }

  /** Favours the start of a file, where headers lie and where a preallocated file has data. */
  private void damage(
      FakeNode node, Function<FakeEndpoint<?>, FakeDisk> which, String what, Harm harm) {
    for (int places = (int) dice.anyScale(1, 20); places > 0; places--) {
      FakeEndpoint<?> endpoint = dice.pick(stage.cluster.endpoints(node));
      List<Map.Entry<String, Integer>> files =
          which.apply(endpoint).sizes().entrySet().stream().filter(f -> f.getValue() > 0).toList();
      if (!files.isEmpty()) {
        Map.Entry<String, Integer> file = dice.pick(files);
        int size = file.getValue();
        int at = dice.oneIn(2) ? dice.between(0, size - 1) : (int) dice.anyScale(1, size) - 1;
        harm.at(which.apply(endpoint), file.getKey(), at);
        stage.events.trace(endpoint.name(), what, file.getKey(), "at", at);
      }
    }
  }

  private interface Harm {
    void at(FakeDisk disk, String name, int position);
  }

  private boolean fill(FakeNode node, long durationNs) {
    FakeVolume volume = dice.oneIn(4) ? ailingArchive(node) : node.data();
    long bytes = volume.usedBytes() + dice.anyScale(1, 64 << 10);
    return toggle(
        durationNs,
        "full disk",
        full -> volume.setCapacityBytes(full ? bytes : sizes.getOrDefault(volume, Long.MAX_VALUE)));
  }

  /** Another program takes the last byte. Only when the faults end does it give some back. */
  private boolean fillByAnother(FakeNode node) {
    FakeVolume data = node.data();
    long bytes = sizes.getOrDefault(data, data.usedBytes() + dice.anyScale(2 << 20, 8 << 20));
    data.setCapacityBytes(bytes);
    data.setForeignBytes(Math.max(0, bytes - data.usedBytes()));
    return stage.mendAfter(
        untilFaultsEndNs(), "the other program's files", () -> data.setForeignBytes(0));
  }

  /** Both sites' archives fill together. Later each gets room for a few uploads, and no more. */
  private boolean shrinkArchives() {
    for (Site site : Site.values()) {
      FakeVolume archive = ailingArchive(stage.world.node(Names.logNode(site)));
      archive.setCapacityBytes(archive.usedBytes() + dice.anyScale(1, 256 << 10));
      stage.mendAfter(
          untilFaultsEndNs(),
          "the worst of a full archive",
          () -> archive.setCapacityBytes(archive.usedBytes() + UPLOADS_BYTES));
    }
    return true;
  }

  private long untilFaultsEndNs() {
    return Math.max(1, endNs.getAsLong() + World.SECOND_NS - stage.world.nowNs());
  }

  private boolean toggle(long durationNs, String what, Consumer<Boolean> setting) {
    setting.accept(true);
    return stage.mendAfter(durationNs, what, () -> setting.accept(false));
  }
}
