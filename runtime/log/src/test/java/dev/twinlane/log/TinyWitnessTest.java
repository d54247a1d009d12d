package dev.twinlane.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.fakes.FakeNode;
import dev.twinlane.io.Site;
import org.junit.jupiter.api.Test;

class TinyWitnessTest {
  @Test
  void witnessThatStartedOnADiskOfNoSizeServesOnceThatGrows() {
    Cluster cluster = Cluster.running(1);
    FakeNode witness = cluster.world.node(Cluster.WITNESS);
    witness.crashSilently();
    witness.data().wipe();
    witness.data().setCapacityBytes(1);
    witness.restart();
    cluster.runMs(100);
    witness.data().setCapacityBytes(Long.MAX_VALUE);
    cluster.runMs(3_000);

    cluster.node(Site.NORTH).crashSilently();
    long committed = cluster.committed();
    cluster.await(() -> cluster.committed() > committed + 100);
    assertThat(witness.failure()).isEmpty();
  }
}
