package dev.twinlane.node.lane;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.Site;
import dev.twinlane.node.lane.state.Agreement;
import dev.twinlane.node.lane.state.Suspension;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class AgreementTest {
  private static Agreement publish(Agreement before, Site site, long checkpoint, long hash) {
    return before.with(
        checkpoint + 1_000, new Agreement.Published(site, checkpoint, hash), false, 3);
  }

  @Test
  void equalHashesMoveTheAgreedCheckpoint() {
    Agreement one = publish(Agreement.NONE, Site.NORTH, 10, 7);
    Agreement both = publish(one, Site.SOUTH, 10, 7);

    assertThat(one.agreed()).isZero();
    assertThat(both)
        .isEqualTo(new Agreement(10, 7, 0, Suspension.NONE, 0, List.of(), Optional.empty()));
  }

  @Test
  void aReplicaNeverAgreesWithItself() {
    Agreement twice = publish(publish(Agreement.NONE, Site.NORTH, 10, 7), Site.NORTH, 10, 7);

    assertThat(twice.agreed()).isZero();
    assertThat(twice.waiting()).hasSize(1);
  }

  @Test
  void h6DivergenceIsSeenHoweverFarAReplicaLags() {
    Agreement agreement = Agreement.NONE;
    for (int checkpoint = 1; checkpoint <= 500; checkpoint++) {
      agreement = publish(agreement, Site.NORTH, checkpoint, checkpoint);
    }
    assertThat(agreement.waiting()).hasSizeLessThan(10);

    agreement = publish(agreement, Site.SOUTH, 1, 1);
    agreement = publish(agreement, Site.SOUTH, 2, -1);

    assertThat(agreement.agreed()).isEqualTo(1);
    assertThat(agreement.suspended()).contains("differed at position 2");
    assertThat(agreement.rebuild()).isEqualTo(1_002);
  }

  @Test
  void aSuspensionEndsOnlyWithAgreementPastTheOrderToRebuild() {
    Agreement suspended = Agreement.NONE.rebuilding(100, Suspension.DIFFERED);

    Agreement early = publish(publish(suspended, Site.NORTH, 90, 1), Site.SOUTH, 90, 1);
    Agreement late = publish(publish(early, Site.NORTH, 110, 2), Site.SOUTH, 110, 2);

    assertThat(early.suspended()).isNotEmpty();
    assertThat(late.suspended()).isEmpty();
  }

  @Test
  void replicasThatDifferWhenRebuiltAreNotRebuiltForEver() {
    Agreement suspended = Agreement.NONE.rebuilding(100, Suspension.DIFFERED);

    Agreement again = publish(publish(suspended, Site.NORTH, 110, 1), Site.SOUTH, 110, 2);

    assertThat(again.rebuild()).isEqualTo(100);
    assertThat(again.suspended()).contains("not deterministic");
  }

  @Test
  void aRecheckResumesNoTradingAndUndoesNoLaterRebuild() {
    Agreement rebuilt = Agreement.NONE.rebuilding(100, Suspension.DIFFERED);
    Agreement failed = publish(publish(rebuilt, Site.NORTH, 110, 1), Site.SOUTH, 110, 2);

    Agreement agreeing = failed.rechecking(200, 100);
    for (long checkpoint : new long[] {210, 220}) {
      agreeing = publish(publish(agreeing, Site.NORTH, checkpoint, 3), Site.SOUTH, checkpoint, 3);
      assertThat(agreeing.agreed()).isEqualTo(checkpoint);
      assertThat(agreeing.suspended()).contains("agree again");
    }
    assertThat(failed.rechecking(200, 50)).isEqualTo(failed);
    assertThat(rebuilt.rechecking(200, 100)).isEqualTo(rebuilt);
  }

  @Test
  void theSurvivorOfASiteThatIsGoneAgreesAlone() {
    var published = new Agreement.Published(Site.SOUTH, 10, 7);

    assertThat(Agreement.NONE.with(11, published, true, 3).agreed()).isEqualTo(10);
  }

  @Test
  void onlyAnOperatorEndsASuspensionAsNotDeterministic() {
    Agreement rebuilt = Agreement.NONE.rebuilding(100, Suspension.DIFFERED);
    Agreement failed = publish(publish(rebuilt, Site.NORTH, 110, 1), Site.SOUTH, 110, 2);
    var lone = new Agreement.Published(Site.SOUTH, 120, 7);

    Agreement alone = failed.with(121, lone, true, 3);
    assertThat(alone.suspension()).isEqualTo(Suspension.LEFT_ALONE);
    assertThat(alone.settled()).as("its snapshots may free the log").isTrue();
    for (Agreement before : List.of(failed, alone)) {
      assertThat(publish(publish(before, Site.NORTH, 130, 3), Site.SOUTH, 130, 3).suspension())
          .isEqualTo(Suspension.AGREED_AGAIN);
    }
    Agreement asked = alone.rebuilding(140, Suspension.ASKED);
    assertThat(asked.with(151, new Agreement.Published(Site.SOUTH, 150, 8), true, 3).suspended())
        .isEmpty();
    assertThat(failed.with(121, lone, true, 2).suspended()).as("in an old log").isEmpty();
  }
}
