package dev.twinlane.state.snapshot;

import static dev.twinlane.state.snapshot.Owner.STRATEGY;
import static dev.twinlane.state.snapshot.Twins.LIMIT_NS;
import static dev.twinlane.state.snapshot.Twins.NORTH;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.FakeEndpoint;
import dev.twinlane.fakes.World;
import dev.twinlane.io.Disk;
import dev.twinlane.state.Memory;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class SnapshotsTest {
  private static final long BYTES = (3 << 20) + 1000;

  private final Twins twins = new Twins(1, BYTES);
  private final World world = twins.world;

  @Test
  void keepsTheLatestTwoInTwoFiles() {
    FakeEndpoint<Owner> north = twins.startWith(NORTH, 100, 5000, 9000);
    assertThat(north.agent().held)
        .containsExactly(
            List.of(0L, 0L), List.of(0L, 100L), List.of(100L, 5000L), List.of(5000L, 9000L));
    assertThat(north.disk().sizes()).containsOnlyKeys(Twins.SLOT_A, Twins.SLOT_B);
    assertThat(north.node().data().usedBytes()).isLessThan(2 * (BYTES + 2 * Disk.BLOCK_BYTES));
    assertThat(twins.rebootAndRestore(north)).isEqualTo(9000);
    world.runUntil(() -> north.agent().lastHeld().equals(List.of(5000L, 9000L)), LIMIT_NS);
    assertThat(north.node().alarms()).isEmpty();
  }

  @Test
  void laneOfThousandsRestsBetweenWalksAndStillTellsOfTrust() {
    FakeEndpoint<Owner> north = twins.startWith(NORTH);
    north.call(owner -> IntStream.range(0, 4096).forEach(owner.snapshots::refused));
    twins.snapshotAt(north, 20_000);
    north.call(owner -> owner.snapshots.trust(Owner.STRATEGY, owner.position, Proof.TWINS));
    world.runFor(30 * World.MILLISECOND_NS);
    assertThat(north.agent().trusted).isZero();
    world.runFor(70 * World.MILLISECOND_NS);
    assertThat(north.agent().trusted).isEqualTo(20_000);
  }

  @Test
  void showsTheInstantOfItsPositionWhileWritesGoOn() {
    FakeEndpoint<Owner> north = twins.startWith(NORTH);
    north.agent().entriesPerPoll = 5000;
    twins.snapshotAt(north, 20_000);
    long position = north.agent().lastHeld().get(1);
    assertThat(north.agent().position).isGreaterThan(position + 10_000);
    assertThat(twins.rebootAndRestore(north)).isEqualTo(position);
  }

  @Test
  void writesOnlyChangedPagesEvenAfterARestart() {
    FakeEndpoint<Owner> north = twins.startWith(NORTH, 20_000, 20_001);
    twins.rebootAndRestore(north);
    twins.snapshotAt(north, 20_002);
    assertThat(north.agent().snapshots.counts().bytesWritten()).isEqualTo(2 * Disk.BLOCK_BYTES);
    assertThat(twins.rebootAndRestore(north)).isEqualTo(20_002);
  }

  @Test
  void fullDiskCostsASnapshotButNotTheWorker() {
    FakeEndpoint<Owner> north = twins.startWith(NORTH, 20_000);
    north.node().data().setCapacityBytes(north.node().data().usedBytes() + BYTES / 2);
    twins.beginSnapshotAt(north, 40_000);
    world.runUntil(() -> !north.node().alarms().isEmpty(), LIMIT_NS);
    assertThat(north.node().alarms()).singleElement().asString().contains("failed");
    assertThat(north.disk().sizes()).containsOnlyKeys(Twins.SLOT_A);

    north.node().data().setCapacityBytes(Long.MAX_VALUE);
    twins.snapshotAt(north, 50_000);
    assertThat(twins.rebootAndRestore(north)).isEqualTo(50_000);
  }

  @Test
  void fullDiskThatCopiesOnWriteDelaysAMarkOfTrustButStopsNoWorker() {
    FakeEndpoint<Owner> north = twins.startWith(NORTH, 20_000);
    north.node().data().setCopyOnWrite(true);
    north.node().data().setCapacityBytes(north.node().data().usedBytes());
    north.call(owner -> owner.snapshots.trust(Owner.STRATEGY, owner.position, Proof.TWINS));
    world.runFor(World.SECOND_NS);

    north.node().data().setCapacityBytes(Long.MAX_VALUE);
    world.runFor(10 * World.SECOND_NS);
    assertThat(north.agent().trusted).isEqualTo(20_000);
  }

  @Test
  void snapshotThatFailedIsTakenSoonAfterThereIsRoom() {
    FakeEndpoint<Owner> north = twins.startWith(NORTH, 20_000);
    north.node().data().setCapacityBytes(north.node().data().usedBytes() + BYTES / 2);
    twins.beginSnapshotAt(north, 40_000);
    world.runFor(LIMIT_NS);
    assertThat(north.node().alarms()).hasSize(1);

    north.node().data().setCapacityBytes(Long.MAX_VALUE);
    world.runFor(10 * World.SECOND_NS);
    assertThat(north.agent().lastHeld()).containsExactly(20_000L, 40_000L);
  }

  @Test
  void stateThatIsKnownToBeDamagedIsNotSaved() {
    FakeEndpoint<Owner> north = twins.startWith(NORTH, 100);
    north.agent().memory.distrust("the heap was full");
    twins.beginSnapshotAt(north, 200);
    world.runFor(LIMIT_NS);
    assertThat(north.agent().lastHeld()).containsExactly(0L, 100L);
    assertThat(north.agent().damages).isOne();
  }

  @Test
  void fullDiskEndsAFetchButNotTheWorker() {
    twins.startTrusting(NORTH, 20_000);
    FakeEndpoint<Owner> south = twins.start(Twins.SOUTH);
    south.node().data().setCapacityBytes(BYTES / 2);
    twins.restore(south, true);
    assertThat(south.node().alarms()).singleElement().asString().contains("is not fetched");

    south.node().data().setCapacityBytes(Long.MAX_VALUE);
    assertThat(twins.restore(south, true)).isEqualTo(20_000);
  }

  @Test
  void keepsToThePace() {
    twins.startWith(NORTH, 20_000);
    assertThat(world.nowNs() / 1e9).isBetween(0.28, 0.35);
  }

  @Test
  void writerThatOutrunsTheDiskSpoilsASnapshotButIsNotTakenForDamaged() {
    Twins large = new Twins(1, 32 << 20);
    FakeEndpoint<Owner> north = large.startWith(NORTH);
    large.beginSnapshotAt(north, 100);
    large.world.runUntil(() -> north.agent().snapshots.counts().bytesWritten() > 0, LIMIT_NS);
    north.call(owner -> owner.advance(3_000_000));

    large.world.runUntil(() -> north.agent().lastHeld().get(1) > 0, LIMIT_NS);
    assertThat(large.rebootAndRestore(north)).isEqualTo(3_000_100);
    assertThat(north.node().alarms()).isEmpty();
  }

  @Test
  void hurriesWhenSavedLinesPassTheBudget() {
    Twins large = new Twins(1, 32 << 20);
    FakeEndpoint<Owner> north = large.startWith(NORTH);
    north.agent().entriesPerPoll = 100_000;
    large.snapshotAt(north, 100_000);
    double pacedSeconds = (double) large.bytes / Twins.BYTES_PER_SECOND;
    assertThat(large.world.nowNs() / 1e9).isLessThan(pacedSeconds / 3);
  }

  @Test
  void takesTheSnapshotThatAnOperatorAskedForWhileTheStrategyWasLoading() {
    FakeEndpoint<Owner> north = twins.start(NORTH);
    twins.beginRestore(north, 0, false, false);
    north.call(owner -> owner.snapshots.takeAll());
    world.runUntil(() -> !north.agent().restored.isEmpty(), LIMIT_NS);
    north.call(
        owner -> {
          owner.advance(100);
          owner.snapshots.track(owner);
        });
    world.runFor(LIMIT_NS);

    assertThat(north.agent().lastHeld()).contains(100L);
  }

  @Test
  void keepsTheOlderUntilTheNewerIsTrustedIfNoLogRunsOnFromIt() {
    FakeEndpoint<Owner> north = twins.startWith(NORTH, 100, 200);
    north.call(
        owner -> {
          owner.advance(100);
          owner.snapshots.logStartsAt(150);
          owner.snapshots.trust(STRATEGY, 199, Proof.TWINS);
          owner.snapshots.takeAll();
        });
    world.runFor(LIMIT_NS);
    assertThat(north.agent().lastHeld()).containsExactly(100L, 200L);
    assertThat(north.agent().snapshots.counts().pending()).isOne();
    north.call(owner -> owner.snapshots.trust(STRATEGY, 200, Proof.TWINS));
    world.runFor(LIMIT_NS);
    assertThat(north.agent().lastHeld()).containsExactly(200L, 300L);
    assertThat(north.agent().snapshots.counts().pending()).isZero();
  }

  @Test
  void goesOnSavingWithNoTwinAndKeepsTheTrustedOne() {
    FakeEndpoint<Owner> north = twins.startWith(NORTH, 100, 200);
    for (long position = 300; position <= 400; position += 100) {
      north.call(
          owner -> {
            owner.advance(100);
            owner.snapshots.takeAll();
          });
      world.runFor(4 * World.SECOND_NS);
      assertThat(north.agent().lastHeld()).containsExactly(100L, position);
    }
    assertThat(twins.rebootAndRestore(north)).isEqualTo(400);
    twins.beginRestore(north, 0, true, false);
    assertThat(twins.awaitRestore(north)).isEqualTo(100);
  }

  @Test
  void snapshotThatIsDueWaitsForATwinThatLagsButNotForEver() {
    FakeEndpoint<Owner> north = twins.startWith(NORTH, 100, 200);
    north.call(
        owner -> {
          owner.advance(100);
          owner.snapshots.take(STRATEGY);
        });
    world.runFor(32 * World.SECOND_NS);
    assertThat(north.agent().lastHeld()).containsExactly(100L, 200L);
    world.runFor(LIMIT_NS);
    assertThat(north.agent().lastHeld()).containsExactly(100L, 300L);
  }

  @Test
  void untrustedSnapshotIsDeletedOnlyOnceAnotherStateReplacesIt() {
    FakeEndpoint<Owner> north = twins.startWith(NORTH, 100, 200);
    twins.beginRestore(north, 101, true, false);
    assertThat(twins.awaitRestore(north)).isZero();
    assertThat(twins.rebootAndRestore(north)).isEqualTo(200);
    twins.beginRestore(north, 0, true, false);
    assertThat(twins.awaitRestore(north)).isEqualTo(100);
    world.runUntil(() -> north.agent().lastHeld().equals(List.of(0L, 100L)), LIMIT_NS);
    assertThat(twins.rebootAndRestore(north)).isEqualTo(100);
  }

  @Test
  void untrackingAtAnyMomentKeepsTheLastTrustedSnapshot() {
    int steps = 0;
    for (boolean finished = false; !finished; steps++) {
      Twins small = new Twins(steps, 20_000);
      FakeEndpoint<Owner> north = small.startWith(NORTH, 100, 200);
      north.call(owner -> owner.snapshots.trust(STRATEGY, 200, Proof.TWINS));
      small.world.runUntil(() -> north.agent().trusted == 200, LIMIT_NS);
      small.beginSnapshotAt(north, 300);
      int[] left = {steps};
      small.world.tryRunUntil(() -> left[0]-- == 0, LIMIT_NS);
      finished = north.agent().lastHeld().get(1) == 300;
      north.call(
          owner -> {
            owner.snapshots.untrack(STRATEGY);
            owner.memory.free();
            owner.memory = new Memory(small.bytes);
            owner.position = 0;
            owner.advance(400);
            owner.snapshots.track(owner);
            owner.snapshots.takeAll();
          });
      small.world.runFor(LIMIT_NS);
      assertThat(north.agent().lastHeld()).containsExactly(200L, 400L);
      small.beginRestore(north, 0, true, false);
      assertThat(small.awaitRestore(north)).isEqualTo(200);
    }
    assertThat(steps).isGreaterThan(5);
  }

  @Test
  void staggersManyStrategiesAndRestoresThemAllAtOnce() {
    Twins small = new Twins(1, 20_000);
    small.intervalNs = 10 * World.SECOND_NS;
    FakeEndpoint<Owner> north = small.start(NORTH);
    for (int strategy = 1; strategy <= 50; strategy++) {
      Stateful source = new Fixed(strategy, 10L * strategy, new Memory(small.bytes));
      Owner.apply(source.memory(), 0, source.position());
      north.call(owner -> owner.snapshots.track(source));
    }
    for (int second = 1; second <= 10; second++) {
      small.world.runFor(World.SECOND_NS);
      assertThat(north.agent().snapshots.counts().taken())
          .isBetween(5L * second - 2, 5L * second + 2);
    }
    small.world.runFor(LIMIT_NS);
    assertThat(north.agent().snapshots.counts().taken()).as("idle ones need no more").isEqualTo(50);

    north.node().restart();
    for (int strategy = 1; strategy <= 50; strategy++) {
      Snapshots.Wanted wanted = new Snapshots.Wanted(strategy, 0, false, true);
      north.call(owner -> owner.snapshots.restore(wanted, owner.restored::add));
    }
    small.world.runFor(World.SECOND_NS);
    assertThat(north.agent().restored)
        .map(result -> result.orElseThrow().position())
        .isEqualTo(IntStream.rangeClosed(1, 50).mapToObj(strategy -> 10L * strategy).toList());
  }

  @Test
  void followsAStrategyWhoseMemoryChangesSize() {
    FakeEndpoint<Owner> north = twins.startWith(NORTH, 100, 200);
    north.agent().memory = new Memory(BYTES / 2);
    twins.snapshotAt(north, 300);
    assertThat(north.agent().lastHeld()).containsExactly(200L, 300L);
    Memory written = north.agent().memory;
    north.node().powerLoss();
    north.node().restart();
    twins.beginRestore(north, 0, false, false);
    twins.world.runUntil(() -> !north.agent().restored.isEmpty(), Twins.LIMIT_NS);
    Snapshots.Restored restored = north.agent().restored.remove(0).orElseThrow();
    assertThat(List.of(restored.position(), restored.memory().bytes()))
        .containsExactly(300L, BYTES / 2);
    assertThat(words(restored.memory())).isEqualTo(words(written));
    assertThat(restored.memory().hash()).isEqualTo(written.hash());

    twins.beginRestore(north, 0, true, false);
    assertThat(twins.awaitRestore(north)).as("the trusted one, of the old size").isEqualTo(200);
  }

  private static long[] words(Memory memory) {
    return LongStream.range(0, memory.bytes() / Long.BYTES)
        .map(word -> memory.getLong(word * Long.BYTES))
        .toArray();
  }

  private record Fixed(int strategy, long position, Memory memory) implements Stateful {}
}
