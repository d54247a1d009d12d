package dev.twinlane.log;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.io.Site.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.FakeDisk;
import java.util.List;
import org.junit.jupiter.api.Test;

class SpareSegmentsTest {
  private static final int STOCK = 200;

  private final Cluster cluster = Cluster.running(1);
  private final FakeDisk disk = cluster.endpoint(SOUTH, 0).disk();

  @Test
  void theStockIsKeptUpWhileTheLogIsQuietAndSpentWhileItIsBusy() {
    stockUp();
    prepare(false);
    cluster.runMs(2_000);
    assertThat(spares()).hasSizeBetween(STOCK - 2, STOCK);

    cluster.appendGapNs = MILLISECOND_NS / 50;
    cluster.runMs(100);
    List<String> before = spares();
    cluster.runMs(100);
    assertThat(spares()).isSubsetOf(before).hasSizeLessThan(before.size() - 30);

    cluster.runMs(300);
    cluster.appendGapNs = MILLISECOND_NS;
    int left = spares().size();
    cluster.runMs(2_000);
    assertThat(spares()).hasSizeGreaterThan(left + 5);
    cluster.checkHistory();
  }

  @Test
  void aRestartKeepsTheStockButForASpareThatIsNotBlank() {
    stockUp();
    cluster.node(SOUTH).crash();
    String spoiled = spares().get(STOCK / 2);
    disk.flipBit(spoiled, 9, 1);
    cluster.node(SOUTH).restart();
    assertThat(spares()).hasSizeBetween(STOCK - 3, STOCK).doesNotContain(spoiled);
    cluster.awaitProgress();
    cluster.checkHistory();
  }

  @Test
  void theStockGivesWayWhenTheDiskRunsShort() {
    stockUp();
    cluster.node(SOUTH).data().setCapacityBytes(cluster.node(SOUTH).data().usedBytes());
    cluster.runMs(1_000);
    assertThat(spares()).hasSizeLessThan(STOCK / 2);
    assertThat(cluster.log(SOUTH).dataRoomBytes()).isPositive();
  }

  private void stockUp() {
    prepare(true);
    cluster.await(() -> spares().size() == STOCK);
  }

  private void prepare(boolean noOrderWaits) {
    cluster.endpoint(SOUTH, 0).call(driver -> driver.log.prepare(STOCK, noOrderWaits));
  }

  private List<String> spares() {
    return disk.sizes().keySet().stream().filter(name -> name.contains(".spare-")).toList();
  }
}
