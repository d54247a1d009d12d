package dev.twinlane.log;

import static dev.twinlane.io.Site.NORTH;
import static dev.twinlane.io.Site.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StaleTailTest {
  @Test
  void choiceDoesNotPassToASiteWhoseOldTailHidesWhatItLacks() {
    Cluster cluster = new Cluster(1, 1, 200_000, Cluster.NEVER_MS);
    cluster.awaitHome();
    cluster.setFit(NORTH, false);
    cluster.await(() -> cluster.leadsAll(SOUTH));
    cluster.network.cut(Cluster.SOUTH, Cluster.NORTH);
    cluster.network.cut(Cluster.SOUTH, Cluster.WITNESS);
    cluster.setFit(NORTH, true);
    // South appends what never commits. North leads, and has the witness drop the little it adds.
    cluster.endpoint(SOUTH, 0).call(driver -> appendMany(driver, 2_000, 1));
    cluster.await(() -> cluster.leadsAll(NORTH));
    cluster.appendGapNs = 0;
    long takenOver = cluster.log(NORTH).lastPosition();
    cluster.endpoint(NORTH, 0).call(driver -> driver.log.setPeerGoneThrough(Long.MAX_VALUE));
    while (cluster.witnessStatus().firstPosition() <= takenOver + 1) {
      cluster.endpoint(NORTH, 0).call(driver -> appendMany(driver, 10, 500));
      cluster.runMs(50);
    }
    assertThat(cluster.log(SOUTH).lastPosition())
        .isGreaterThan(cluster.witnessStatus().firstPosition());

    cluster.network.heal(Cluster.SOUTH, Cluster.WITNESS);
    cluster.setFit(NORTH, false);
    cluster.runMs(3_000);

    cluster.appendGapNs = Cluster.TIMEOUT_NS / 50;
    long before = cluster.committed();
    cluster.await(() -> cluster.committed() > before + 100);
    cluster.checkHistory();
  }

  private static void appendMany(Driver driver, int entries, int bytes) {
    for (int i = 0; i < entries; i++) {
      driver.append(bytes);
    }
  }
}
