package dev.twinlane.state.snapshot;

import static dev.twinlane.state.snapshot.Twins.LIMIT_NS;
import static dev.twinlane.state.snapshot.Twins.NORTH;
import static dev.twinlane.state.snapshot.Twins.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.FakeEndpoint;
import dev.twinlane.fakes.World;
import dev.twinlane.state.Memory;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

final class FetchTest {
  private static final long MS = World.MILLISECOND_NS;

  private final Twins twins = new Twins(1, (5 << 20) + 1000);
  private final World world = twins.world;
  private final FakeEndpoint<Owner> south = twins.startTrusting(SOUTH, 10_000, 20_000);
  private final FakeEndpoint<Owner> north = twins.start(NORTH);

  @Test
  void fetchesAtThePaceFromATwinThatTracksNothingAndKeepsItDurably() {
    south.node().restart();
    long startNs = world.nowNs();
    assertThat(twins.restore(north, true)).isEqualTo(20_000);
    assertThat((world.nowNs() - startNs) / 1e9).isBetween(0.48, 0.6);
    assertThat(north.agent().snapshots.counts().fetched()).isOne();
    assertThat(twins.rebootAndRestore(north)).isEqualTo(20_000);
  }

  @Test
  void asksOnlyWhenToldToAndOnlyForTheRange() {
    assertThat(twins.restore(north, false)).isZero();
    twins.beginRestore(north, 20_001, false, true);
    assertThat(twins.awaitRestore(north)).isZero();
    twins.beginRestore(north, 20_000, false, true);
    assertThat(twins.awaitRestore(north)).isEqualTo(20_000);
    assertThat(south.disk().sizes()).hasSize(2);
  }

  @Test
  void fallsBackToTheTwinsOlderSnapshot() {
    south.disk().flipBit(Twins.SLOT_B, 4_000_000, 3);
    assertThat(twins.restore(north, true)).isEqualTo(10_000);
    assertThat(north.node().alarms()).singleElement().asString().contains("twin's snapshot");
  }

  @Test
  void refusesAnotherCluster() {
    twins.clusterId++;
    north.node().restart();
    assertThat(twins.restore(north, true)).isZero();
  }

  @Test
  void resumesAfterResetsASilentCutAndTheTwinsRestart() {
    twins.beginRestore(north, 0, false, true);
    world.after(60 * MS, () -> world.network().reset(NORTH, SOUTH));
    world.after(170 * MS, south.node()::restart);
    world.after(300 * MS, () -> world.network().cut(NORTH, SOUTH));
    world.after(12_000 * MS, () -> world.network().healAll());
    long startNs = world.nowNs();
    assertThat(twins.awaitRestore(north)).isEqualTo(20_000);
    assertThat(world.nowNs() - startNs).isGreaterThan(12_000 * MS);
    assertThat(north.agent().snapshots.counts().bytesWritten())
        .isLessThanOrEqualTo(Memory.padded(twins.bytes));
  }

  @Test
  void endsWithNothingIfTheTwinDiesMidwayAndWorksLater() {
    world.after(200 * MS, south.node()::powerLoss);
    assertThat(twins.restore(north, true)).isZero();
    south.node().restart();
    assertThat(twins.restore(north, true)).isEqualTo(20_000);
  }

  @Test
  void manyRestoresShareOneWaitForASilentTwin() {
    south.node().pause();
    for (int strategy = 1; strategy <= 50; strategy++) {
      Snapshots.Wanted wanted = new Snapshots.Wanted(strategy, 0, false, true);
      north.call(owner -> owner.snapshots.restore(wanted, owner.restored::add));
    }
    world.runFor(Fetcher.ANSWER_LIMIT_NS + 100 * MS);
    assertThat(north.agent().restored).hasSize(50).containsOnly(Optional.empty());
  }

  @Test
  void twinDoesNotOverwriteWhatItServes() {
    world.network().throttle(NORTH, SOUTH, 1 << 20);
    twins.beginRestore(north, 0, false, true);
    world.runFor(100 * MS);
    twins.snapshotAt(south, 30_000);
    twins.beginSnapshotAt(south, 40_000);
    assertThat(twins.awaitRestore(north)).isEqualTo(20_000);
    world.runUntil(() -> south.agent().lastHeld().equals(List.of(30_000L, 40_000L)), LIMIT_NS);
  }

  @Test
  void startsAgainIfTheTwinLosesWhatItServes() {
    twins.beginRestore(north, 0, false, true);
    world.runFor(100 * MS);
    south.disk().flipBit(Twins.SLOT_B, 30, 1);
    south.node().restart();
    assertThat(twins.awaitRestore(north)).isEqualTo(10_000);
  }

  @Test
  void takesOnlyATrustedSnapshotAndTrustsItsCopy() {
    twins.snapshotAt(south, 30_000);
    assertThat(twins.restore(north, true)).isEqualTo(20_000);
    north.node().restart();
    twins.beginRestore(north, 0, true, false);
    assertThat(twins.awaitRestore(north)).isEqualTo(20_000);
  }

  @Test
  void h6PowerLossAtEveryStepOfAFetchLeavesAllOrNothing() {
    Set<Long> outcomes = new TreeSet<>();
    boolean struck = true;
    for (int calls = 0; struck; calls++) {
      Twins small = new Twins(calls, 300_000);
      small.startTrusting(SOUTH, 500);
      FakeEndpoint<Owner> empty = small.start(NORTH);
      empty.node().afterDiskCalls(calls, empty.node()::powerLoss);
      small.beginRestore(empty, 0, false, true);
      small.world.runFor(World.SECOND_NS);
      struck = !empty.node().up();
      long kept = small.rebootAndRestore(empty);
      outcomes.add(kept);
      assertThat(kept).isBetween(struck ? 0L : 500L, 500L);
      assertThat(small.restore(empty, true)).isEqualTo(500);
      assertThat(empty.node().alarms()).isEmpty();
    }
    assertThat(outcomes).containsExactly(0L, 500L);
  }
}
