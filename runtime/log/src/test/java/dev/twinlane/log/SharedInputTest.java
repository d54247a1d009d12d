package dev.twinlane.log;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.io.Site.NORTH;
import static dev.twinlane.io.Site.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** South leads, and names its input to North. The ledger checks that both read the same bytes. */
class SharedInputTest {
  private final Cluster cluster = Cluster.running(1);
  private final SharedInput north = cluster.endpoint(NORTH, 0).agent().input;

  @Test
  void lateInputCostsOneRoundTripOnceAndIsNamedAgainWhenItIsInTime() {
    assertThat(north.named).isPositive();

    north.late = true;
    assertThat(commitMs()).isLessThan(4);
    int missed = north.missed;
    cluster.runMs(1_000);
    assertThat(commitMs()).isLessThan(2);
    assertThat(north.missed).isEqualTo(missed).isPositive();

    int named = north.named;
    north.late = false;
    cluster.runMs(200);
    assertThat(north.named).isGreaterThan(named);
    cluster.checkHistory();
  }

  @Test
  void inputThatDiffersIsNeverLoggedAndIsTriedEverLessOften() {
    north.different = true;

    cluster.runMs(10_000);

    assertThat(north.missed).isBetween(1, 40);
    assertThat(cluster.node(NORTH).alarms()).isEmpty();
    cluster.awaitProgress();
    cluster.checkHistory();
  }

  @Test
  void witnessStoresBatchesPackedAndGivesThemBackWhole() {
    cluster.node(NORTH).crashSilently();
    long before = cluster.log(SOUTH).status().storedBytes();
    cluster.runMs(2_000);
    long logged = cluster.log(SOUTH).status().storedBytes() - before;
    assertThat(cluster.witnessStatus().storedBytes()).isLessThan(logged * 9 / 10);
    assertThat(cluster.log(SOUTH).status().growth().bytesPerSecond())
        .isLessThan(logged / 2 * 9 / 10);
    long saved = cluster.committed();

    cluster.node(SOUTH).powerLoss();
    cluster.node(NORTH).restart();

    cluster.await(() -> cluster.endpoint(NORTH, 0).agent().position > saved);
    cluster.checkHistory();
  }

  @Test
  void largeBatchesArePackedOnAnotherThreadOnceEachAndInOrder() {
    north.late = true;
    cluster.runMs(100);
    cluster.appendGapNs = 0;
    cluster.runMs(20);
    SharedInput south = cluster.endpoint(SOUTH, 0).agent().input;
    south.packedAside = 0;

    cluster
        .endpoint(SOUTH, 0)
        .call(
            driver -> {
              driver.append(10_000);
              driver.append(10_001);
            });
    cluster.runMs(20);

    assertThat(cluster.log(NORTH).commitPosition()).isEqualTo(cluster.log(SOUTH).lastPosition());
    assertThat(south.packedAside).as("a refusal would have them packed again").isEqualTo(2);
  }

  private double commitMs() {
    cluster.appendGapNs = 0;
    cluster.runMs(20);
    cluster.endpoint(SOUTH, 0).call(driver -> driver.append(100));
    long last = cluster.log(SOUTH).lastPosition();
    cluster.appendGapNs = 2 * MILLISECOND_NS;
    return cluster.await(() -> cluster.log(NORTH).commitPosition() >= last);
  }
}
