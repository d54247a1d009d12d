package dev.twinlane.log;

import static dev.twinlane.io.Site.NORTH;
import static dev.twinlane.io.Site.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The tie-break, with lane 0 on each site's first log node and lane 1 on its second. */
class SeveralLogNodesTest {
  private final Cluster cluster = new Cluster(1, 2, 2, 1L << 30, Cluster.NEVER_MS);

  @BeforeEach
  void settle() {
    cluster.awaitHome();
    cluster.runMs(200);
  }

  @Test
  void theChoiceForOnePairHoldsForTheNextThatSplits() {
    cluster.network.cut("north.log2", "south.log2");
    cluster.runMs(1000);
    assertThat(cluster.witnessStatus().troubles())
        .extracting(Trouble::text)
        .containsExactly("the tie-break has chosen north");
    assertThat(cluster.leads(SOUTH, 0)).as("a lane that is not split keeps its leader").isTrue();

    cluster.network.cut("north.log", "south.log");
    cluster.await(() -> cluster.leadsAll(NORTH));
    cluster.network.healAll();
    cluster.awaitHome();
    cluster.checkHistory();
  }

  @Test
  void theChoiceMovesWhenOneOfTheChosenLogNodesFails() {
    split();
    cluster.world.node("north.log2").crashSilently();

    cluster.await(() -> cluster.leadsAll(SOUTH));
    cluster.runMs(2000);
    assertThat(cluster.leadsAll(SOUTH)).isTrue();
    cluster.checkHistory();
  }

  @Test
  void theChoiceEndsWithTheSplitThoughOneOfTheOtherLogNodesIsDown() {
    split();
    cluster.world.node("south.log2").crashSilently();
    cluster.runMs(2000);
    assertThat(cluster.leadsAll(NORTH)).isTrue();
    cluster.network.healAll();

    cluster.await(() -> cluster.leads(SOUTH, 0) && cluster.leads(NORTH, 1));
    assertThat(cluster.witnessStatus().troubles()).isEmpty();
    cluster.checkHistory();
  }

  @Test
  void theChoiceShutsOutNoLaneWhenEachSiteHasLostALogNode() {
    cluster.world.node("south.log").crashSilently();
    cluster.network.cut("north.log2", "south.log2");
    cluster.await(() -> cluster.leadsAll(NORTH));
    cluster.world.node("north.log2").crashSilently();

    cluster.await(() -> cluster.leads(NORTH, 0) && cluster.leads(SOUTH, 1));
    cluster.checkHistory();
  }

  @Test
  void eachSiteKeepsItsLanesWhileTheLogNodesThatAreLeftHearEachOther() {
    loseALogNodeAtEachSite();

    assertThat(lanesThatCommitIn(5000)).hasSize(2);
    assertThat(cluster.witnessStatus().troubles())
        .extracting(Trouble::kind)
        .doesNotContain(Trouble.Kind.TIE_BROKEN);
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true"})
  void onlyOneSiteCommitsInASplitThatLeavesNoLaneWithBothLogNodes(
      boolean muteNorth, boolean muteSouth) {
    loseALogNodeAtEachSite();
    if (muteNorth) {
      cluster.network.cutOneWay("north.log", "south.log2");
    }
    if (muteSouth) {
      cluster.network.cutOneWay("south.log2", "north.log");
    }
    cluster.runMs(800);
    assertThat(lanesThatCommitIn(15_000)).hasSize(1);

    cluster.network.healAll();
    cluster.await(() -> cluster.leads(NORTH, 0) && cluster.leads(SOUTH, 1));
    assertThat(lanesThatCommitIn(100)).hasSize(2);
    cluster.checkHistory();
  }

  @Test
  void onlyOneSiteCommitsWhenEachLosesALogNodeInASplit() {
    split();
    cluster.network.cut("north.log", "south.log2");
    cluster.network.cut("north.log2", "south.log");
    loseALogNodeAtEachSite();

    assertThat(lanesThatCommitIn(15_000)).hasSize(1);
  }

  @Test
  void theOtherSiteLeadsWhatItCanOnceTheChosenOneIsGone() {
    loseALogNodeAtEachSite();
    cluster.network.cut("north.log", "south.log2");
    cluster.runMs(800);
    assertThat(lanesThatCommitIn(1000)).containsExactly(0);
    cluster.world.node("north.log").crashSilently();

    cluster.await(() -> cluster.leads(SOUTH, 1));
  }

  /** Leaves lane 0 to North and lane 1 to South. */
  private void loseALogNodeAtEachSite() {
    cluster.world.node("south.log").crashSilently();
    cluster.world.node("north.log2").crashSilently();
    cluster.runMs(1000);
  }

  private List<Integer> lanesThatCommitIn(long durationMs) {
    long[] before = cluster.ledgers.stream().mapToLong(Ledger::last).toArray();
    cluster.runMs(durationMs);
    return cluster.lanes().filter(i -> cluster.ledgers.get(i).last() > before[i]).boxed().toList();
  }

  private void split() {
    cluster.network.cut("north.log", "south.log");
    cluster.network.cut("north.log2", "south.log2");
    cluster.await(() -> cluster.leadsAll(NORTH));
  }
}
