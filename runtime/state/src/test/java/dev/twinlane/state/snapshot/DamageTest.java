package dev.twinlane.state.snapshot;

import static dev.twinlane.state.snapshot.Twins.LIMIT_NS;
import static dev.twinlane.state.snapshot.Twins.NORTH;
import static dev.twinlane.state.snapshot.Twins.SLOT_A;
import static dev.twinlane.state.snapshot.Twins.SLOT_B;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.FakeEndpoint;
import dev.twinlane.fakes.World;
import dev.twinlane.state.Lines;
import dev.twinlane.state.Memory;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class DamageTest {
  private static final int BYTES = 120_000;

  private final Twins twins = new Twins(1, BYTES);

  @Test
  void h6PowerLossAtEveryStepLeavesTheLastSnapshotOrTheNew() {
    for (int before = 0; before <= 2; before++) {
      Set<Long> outcomes = new TreeSet<>();
      for (int seed = 0; seed < 20; seed++) {
        for (int calls = 0; interruptSnapshot(seed, before, calls, outcomes); calls++) {}
      }
      assertThat(outcomes).containsExactly(10L * before, 10L * before + 10);
    }
  }

  /** Returns whether the fault struck before the snapshot was reported. */
  private static boolean interruptSnapshot(int seed, int before, int calls, Set<Long> outcomes) {
    Twins twins = new Twins(1000L * seed + calls, BYTES);
    FakeEndpoint<Owner> north = twins.startWith(NORTH, Arrays.copyOf(new long[] {10, 20}, before));
    long next = 10L * before + 10;
    // A crash keeps unsynced writes, which the next life must not mistake for durable ones.
    north
        .node()
        .afterDiskCalls(calls, seed % 2 == 0 ? north.node()::powerLoss : north.node()::crash);
    twins.beginSnapshotAt(north, next);
    twins.world.runFor(World.SECOND_NS);
    long reported = north.agent().lastHeld().get(1);

    north.node().restart();
    long restored = twins.restore(north, false);
    outcomes.add(restored);
    assertThat(restored).isBetween(reported, next);
    assertThat(twins.rebootAndRestore(north)).isEqualTo(restored);

    north.call(owner -> owner.snapshots.track(owner));
    twins.snapshotAt(north, 40);
    assertThat(twins.rebootAndRestore(north)).isEqualTo(40);
    assertThat(north.node().alarms()).as("no header ever vouches for a torn image").isEmpty();
    return reported < next;
  }

  @Property(seed = "4", tries = 200)
  void flippedBitFallsBackToTheOlder(
      @ForAll boolean inHeader,
      @ForAll @IntRange(max = BYTES - 1) int place,
      @ForAll @IntRange(max = 7) int bit) {
    Twins fresh = new Twins(place, BYTES);
    FakeEndpoint<Owner> north = fresh.startWith(NORTH, 1000, 2000);
    north.disk().flipBit(SLOT_B, inHeader ? place % 48 : Header.BYTES + place, bit);
    assertThat(fresh.rebootAndRestore(north)).isEqualTo(1000);
    assertThat(north.node().alarms()).singleElement().asString().contains(SLOT_B);
    fresh.snapshotAt(north, 3000);
    assertThat(north.agent().held).containsExactly(List.of(0L, 1000L), List.of(1000L, 3000L));
    assertThat(fresh.rebootAndRestore(north)).isEqualTo(3000);
  }

  @Test
  void damagedOlderSnapshotIsNeverReportedHeld() {
    FakeEndpoint<Owner> north = twins.startWith(NORTH, 1000, 2000);
    north.disk().flipBit(SLOT_A, 9000, 1);
    assertThat(twins.rebootAndRestore(north)).isEqualTo(2000);
    twins.world.runFor(LIMIT_NS);
    assertThat(north.agent().held).containsExactly(List.of(0L, 2000L));
  }

  @Test
  void rotInPagesThatNeverChangeIsFoundAndRepaired() {
    FakeEndpoint<Owner> north = twins.startWith(NORTH, 1000, 2000);
    for (int i = 0; i < 2 * SnapshotSlot.WRITES_BETWEEN_CHECKS; i++) {
      if (i == 1) { // both slots now have the final content
        north.disk().flipBit(SLOT_A, 9000, 1);
        north.disk().flipBit(SLOT_B, 9000, 1);
      }
      north.agent().position++;
      twins.snapshotAt(north, north.agent().position);
    }
    assertThat(north.node().alarms()).hasSize(2);
    long hash = north.agent().memory.hash();
    north.node().restart();
    twins.beginRestore(north, 0, false, false);
    twins.world.runFor(LIMIT_NS);
    assertThat(north.agent().restored.get(0).orElseThrow().memory().hash()).isEqualTo(hash);
    assertThat(north.node().alarms()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 20, 9000})
  void readingBackFindsLostSlotsAndWritesOneAgain(int rotAt) throws IOException {
    FakeEndpoint<Owner> north = twins.startTrusting(NORTH, 1000, 2000);
    for (String slot : List.of(SLOT_A, SLOT_B)) {
      if (rotAt < 0) {
        north.disk().delete(slot);
      } else {
        north.disk().flipBit(slot, rotAt, 1);
      }
    }
    north.call(owner -> owner.snapshots.readBack());
    twins.world.runUntil(() -> north.agent().snapshots.counts().unread() == 0, LIMIT_NS);
    assertThat(north.agent().trusted).as("what the owner has heard by then").isZero();
    twins.world.runFor(LIMIT_NS);
    assertThat(twins.rebootAndRestore(north)).isEqualTo(2000);
  }

  @Test
  void readingBackIsNotBegunAgainByARepeatThatFollowsAtOnce() {
    FakeEndpoint<Owner> north = twins.startTrusting(NORTH, 1000, 2000);
    Snapshots snapshots = north.agent().snapshots;
    north.call(owner -> snapshots.readBack());
    twins.world.runUntil(() -> snapshots.counts().unread() == 0, LIMIT_NS);
    north.call(owner -> {});
    north.call(owner -> snapshots.readBack());
    assertThat(snapshots.counts().unread()).isZero();
    twins.world.runFor(LIMIT_NS);
    north.call(owner -> snapshots.readBack());
    assertThat(snapshots.counts().unread()).isOne();
  }

  @Test
  void snapshotIntoALostFileIsWhole() throws IOException {
    FakeEndpoint<Owner> north = twins.startWith(NORTH, 1000, 2000);
    north.disk().delete(SLOT_A);
    north.disk().delete(SLOT_B);
    twins.snapshotAt(north, 2001);
    assertThat(twins.rebootAndRestore(north)).isEqualTo(2001);
  }

  @Test
  void donorWhoseSnapshotsFailTheAskersCheckWritesOneAgain() {
    FakeEndpoint<Owner> north = twins.startTrusting(NORTH, 1000, 2000);
    north.disk().flipBit(SLOT_A, 9000, 1);
    north.disk().flipBit(SLOT_B, 9000, 1);
    FakeEndpoint<Owner> south = twins.start(Twins.SOUTH);
    assertThat(twins.restore(south, true)).isZero();
    twins.world.runFor(LIMIT_NS);
    assertThat(twins.restore(south, true)).isEqualTo(2000);
  }

  @Test
  void damagedMemoryIsReportedAndNeverHeld() {
    FakeEndpoint<Owner> north = twins.startWith(NORTH, 1000, 2000);
    flipBit(north.agent().memory);
    twins.beginSnapshotAt(north, 30_000); // overwrites the damaged word too, most likely
    twins.world.runFor(LIMIT_NS);
    assertThat(north.agent().damages).isOne();
    assertThat(north.agent().lastHeld()).containsExactly(0L, 2000L);
    assertThat(twins.rebootAndRestore(north)).isEqualTo(2000);
  }

  @Test
  void scanFindsDamageWhileNoSnapshotMayBeTaken() {
    twins.intervalNs = World.SECOND_NS;
    FakeEndpoint<Owner> north = twins.startWith(NORTH, 1000, 2000);
    north.agent().advance(1);
    twins.world.runFor(5 * World.SECOND_NS);
    assertThat(north.agent().damages).isZero();
    flipBit(north.agent().memory);
    twins.world.runFor(5 * World.SECOND_NS);
    assertThat(north.agent().damages).isOne();
    assertThat(north.agent().lastHeld()).containsExactly(1000L, 2000L);
  }

  @Test
  void snapshotOfAnotherClusterIsNotUsed() {
    FakeEndpoint<Owner> north = twins.startWith(NORTH, 1000);
    twins.clusterId++;
    assertThat(twins.rebootAndRestore(north)).isZero();
    assertThat(north.node().alarms()).singleElement().asString().contains("another cluster");
  }

  @Test
  void snapshotOfAnotherStrategyIsNotUsed() throws IOException {
    FakeEndpoint<Owner> north = twins.startWith(NORTH, 1000);
    north.disk().rename(SLOT_A, "strategy-8-a.snapshot");
    Snapshots.Wanted wanted = new Snapshots.Wanted(8, 0, false, false);
    north.call(owner -> owner.snapshots.restore(wanted, owner.restored::add));
    twins.world.runFor(LIMIT_NS);
    assertThat(north.agent().restored).containsExactly(Optional.empty());
  }

  private static void flipBit(Memory memory) {
    Lines lines = memory.retain();
    lines.put(800, lines.get(800) ^ 16);
    lines.release();
  }
}
