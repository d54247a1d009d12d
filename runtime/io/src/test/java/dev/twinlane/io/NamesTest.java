package dev.twinlane.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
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

  @Property(seed = "1", tries = 300)
  void everyLogNodeGetsAFairRunOfLanes(
      @ForAll @IntRange(min = 1, max = 62) int lanes, @ForAll @IntRange(max = 61) int draw) {
    LogNodes logNodes = new LogNodes(lanes, 1 + draw % lanes);
    List<String> holders =
        IntStream.range(0, lanes).mapToObj(lane -> logNodes.name(Site.NORTH, lane)).toList();
    assertThat(holders).startsWith("north.log").allMatch(Names::isLogNode);
    for (int number = 1; number <= logNodes.perSite(); number++) {
      int share = lanes / logNodes.perSite();
      assertThat(Collections.frequency(holders, Names.logNode(Site.NORTH, number)))
          .isBetween(share, share + 1);
    }
  }

  @Test
  void otherNodesAreNoWorkers() {
    assertThat(Names.workerOf(Names.logNode(Site.SOUTH))).isZero();
    assertThat(Names.siteOf(Names.nodeOf(Names.WITNESS))).isEmpty();
  }
}
