package dev.twinlane.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

/** A heap of 100 MB, in which whatever is not live is garbage until a collection. */
class HeapRoomTest {
  private long liveMb;
  private long usedMb = 100;
  private long nowMs;
  private int collections;

  private final HeapRoom room =
      new HeapRoom(100 << 20, () -> usedMb << 20, this::collect, () -> nowMs * 1_000_000);

  private void collect() {
    collections++;
    usedMb = liveMb;
  }

  @Test
  void inAHeapThatIsHalfFullATrialWaitsForTheOthers() throws InterruptedException {
    usedMb = 50;
    assertThat(besideATrial()).isEqualTo(Thread.State.TERMINATED);
    usedMb = 51;
    assertThat(besideATrial()).isEqualTo(Thread.State.WAITING);
  }

  /** Returns how far a second lane's trial gets while the first lane's runs. */
  private Thread.State besideATrial() throws InterruptedException {
    Thread second = new Thread(() -> room.runTrial(() -> "tried"));
    Thread.State reached =
        room.runTrial(
            () -> {
              second.start();
              while (second.isAlive() && second.getState() != Thread.State.WAITING) {
                Thread.onSpinWait();
              }
              return second.getState();
            });
    second.join();
    return reached;
  }

  @Test
  void aMeasureThatPassedRefusesNothingLater() {
    liveMb = 64;
    room.require(80, false);
    liveMb = 5;
    room.require(50, false);
    assertThat(collections).isEqualTo(2);
  }

  @Test
  void aRefusalStandsForItsCommandButNotForTheNext() {
    liveMb = 75;
    for (int step = 0; step < 100; step++) {
      nowMs += 100;
      assertRefused(70, false);
    }
    assertThat(collections).isOne();

    liveMb = 60;
    nowMs += 1000;
    room.require(70, false);
  }

  @Test
  void aRefusedTrialKeepsNoReplicaFromLoading() {
    liveMb = 95;
    assertRefused(70, false);
    liveMb = 50;
    room.require(90, true);
  }

  @Test
  void aWorkersOwnRetriesCostOneCollectionAMinute() {
    liveMb = 95;
    for (; nowMs < 60_000; nowMs += 8000) {
      assertRefused(90, true);
    }
    assertThat(collections).isOne();
    liveMb = 50;
    room.require(90, true);
  }

  private void assertRefused(int percent, boolean retried) {
    assertThatThrownBy(() -> room.require(percent, retried)).isInstanceOf(OutOfMemoryError.class);
  }
}
