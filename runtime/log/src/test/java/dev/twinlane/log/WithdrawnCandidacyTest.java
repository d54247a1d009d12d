package dev.twinlane.log;

import static dev.twinlane.fakes.World.MILLISECOND_NS;
import static dev.twinlane.io.Site.NORTH;
import static dev.twinlane.io.Site.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The preferred site keeps coming back while the other waits for the witness's vote. */
class WithdrawnCandidacyTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 4})
  void candidateThatGaveWayInVainTakesTheNextVote(long awayMs) {
    Cluster cluster = Cluster.running(1);
    cluster.appendGapNs = 0; // With equal logs, only the preference tells the sites apart.
    cluster.runMs(200);

    for (int lapse = 0; lapse < 2; lapse++) {
      cluster.node(SOUTH).pause();
      cluster.await(() -> stands(cluster));
      cluster.runMs(awayMs);
      cluster.node(SOUTH).resume();
      cluster.await(() -> !stands(cluster));
    }

    assertThat(cluster.log(NORTH).status().role()).isEqualTo("leader");
    cluster.appendGapNs = MILLISECOND_NS;
    cluster.awaitProgress();
    cluster.checkHistory();
  }

  private static boolean stands(Cluster cluster) {
    return cluster.log(NORTH).status().role().equals("candidate");
  }
}
