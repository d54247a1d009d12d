package dev.twinlane.log;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.FakeNode;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Whatever ails one member for good, the two others go on committing, and settle on a leader. */
class AilingMemberTest {
  private static final List<String> NODES = List.of(Cluster.NORTH, Cluster.SOUTH, Cluster.WITNESS);

  private final Cluster cluster = Cluster.running(1);
  private final List<String> story = new ArrayList<>();

  static LongStream seeds() {
    return LongStream.concat(
        LongStream.rangeClosed(Long.getLong("firstSeed", 1), Long.getLong("lastSeed", 100)),
        LongStream.of(3590));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void twoSoundMembersCommit(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int index = random.nextInt(3);
    String victim = NODES.get(index);
    List<String> sound = List.of(NODES.get((index + 1) % 3), NODES.get((index + 2) % 3));
    FakeNode restarted = cluster.world.node(sound.get(random.nextInt(2)));
    int crashAtStep = random.nextInt(5);
    for (int step = 0; step < 3; step++) {
      if (step == crashAtStep) {
        story.add("crash " + restarted.name());
        restarted.crash();
        cluster.runMs(random.nextInt(2_000));
      }
      if (step == 0 || random.nextBoolean()) {
        afflict(victim, sound.get(random.nextInt(2)), random);
      }
      cluster.runMs(random.nextInt(random.nextBoolean() ? 50 : 2_000));
    }
    if (!restarted.up()) {
      restarted.restart();
    }
    cluster.runMs(10_000);

    long terms = highestTerm();
    for (int second = 0; second < 4; second++) {
      long before = cluster.committed();
      cluster.runMs(1_000);
      assertThat(cluster.committed()).as("seed %d: %s", seed, story).isGreaterThan(before + 100);
    }
    assertThat(highestTerm() - terms).as("new terms, seed %d: %s", seed, story).isLessThan(3);
  }

  private void afflict(String victim, String peer, SplittableRandom random) {
    FakeNode node = cluster.world.node(victim);
    long ms = 1L << random.nextInt(3, 11);
    long ns = (ms + random.nextLong(ms)) * MILLISECOND_NS;
    String by = " of " + victim + " by " + ns / MILLISECOND_NS + " ms";
    switch (random.nextInt(8)) {
      case 0 -> play("hang the disk of " + victim, () -> node.stallDisk(true));
      case 1 -> play("slow the disk" + by, () -> node.slowSyncs(ns));
      case 2 -> play("slow the rounds" + by, () -> node.slowRounds(ns));
      case 3 -> play("cut " + victim + " from " + peer, () -> cluster.network.cut(victim, peer));
      case 4 ->
          play("deafen " + victim + " to " + peer, () -> cluster.network.cutOneWay(peer, victim));
      case 5 ->
          play("slow the link to " + peer + by, () -> cluster.network.delay(victim, peer, ns, 0));
      case 6 -> play("fill the disk of " + victim, () -> keepFull(node));
      default ->
          Names.siteOf(victim)
              .ifPresent(site -> play("unfit " + victim, () -> cluster.setFit(site, false)));
    }
  }

  private void play(String text, Runnable fault) {
    story.add(text);
    cluster.trace("> " + text);
    fault.run();
  }

  private void keepFull(FakeNode node) {
    node.data().setCapacityBytes(64 << 20);
    node.data().setForeignBytes(64 << 20);
  }

  private long highestTerm() {
    return Math.max(cluster.log(Site.NORTH).term(), cluster.log(Site.SOUTH).term());
  }
}
