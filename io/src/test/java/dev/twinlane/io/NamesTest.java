package dev.twinlane.io;

import static org.assertj.core.api.Assertions.assertThat;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class NamesTest {
  @Property(seed = "1", tries = 100)
  void aWorkersEndpointGivesBackItsParts(
      @ForAll Site site,
      @ForAll @IntRange(min = 1, max = 1000) int worker,
      @ForAll @IntRange(max = 61) int lane) {
    String node = Names.nodeOf(Names.endpoint(Names.worker(site, worker), lane));
    assertThat(Names.siteOf(node)).contains(site);
    assertThat(Names.workerOf(node)).isEqualTo(worker);
  }

  @Test
  void otherNodesAreNoWorkers() {
    assertThat(Names.workerOf(Names.logNode(Site.SOUTH))).isZero();
    assertThat(Names.siteOf(Names.nodeOf(Names.WITNESS))).isEmpty();
  }
}
