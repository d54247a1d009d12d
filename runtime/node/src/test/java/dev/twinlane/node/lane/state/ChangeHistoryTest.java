package dev.twinlane.node.lane.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.Site;
import dev.twinlane.wire.ChangeEntry;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Draft;
import dev.twinlane.wire.Entry;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A strategy is upgraded from jar a to b, and then to c, which fails. */
class ChangeHistoryTest {
  private static final Deployment A = running("a");
  private static final Deployment B = running("b");
  private static final Deployment C = running("c");
  private static final Entry.Change TO_B =
      new Entry.Change(Entry.Change.Action.UPGRADE, B, 1, "kim");
  private static final Entry.Change TO_C =
      new Entry.Change(Entry.Change.Action.UPGRADE, C, 2, "kim");
  private static final ChangeEntry.Outcome FAILED =
      new ChangeEntry.Outcome(1, 50, 1, Optional.of(B));

  @Test
  void aNodeThatReplaysAnOlderLogAgreesWithOneThatHasItsSummary() {
    var summary =
        new ChangeHistory(
            List.of(TO_C),
            20,
            "kim",
            false,
            List.of("b"),
            Optional.of(B.code()),
            false,
            Optional.empty(),
            Optional.empty(),
            0,
            Optional.empty());

    assertThat(replayed(2)).usingRecursiveComparison().isEqualTo(summary.with(FAILED, C));
  }

  @Test
  void aFailedUpgradeLeavesWhatARollbackReturnsTo() {
    assertThat(replayed(3).formerCode()).contains(A.code());
  }

  @Test
  void aChangeThatFailsJustBeforeARetirementIsKnownToHaveFailed() {
    Deployment retired = B.with(Draft::retire);
    ChangeHistory history =
        ChangeHistory.none(1, "kim")
            .with(TO_B, 10, A, Entry.Rules.LATEST)
            .with(
                new Entry.Change(Entry.Change.Action.REVISE, retired, 2, "kim"),
                20,
                B,
                Entry.Rules.LATEST)
            .with(new ChangeEntry.Outcome(1, 10, 1, Optional.of(A)), retired);

    assertThat(history.failedAt()).isEqualTo(10);
    assertThat(history.outcomeWantedAt()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void theOutcomeThatTheTwinsAgreeOnReplacesTheFirst(boolean first, boolean agreed) {
    ChangeHistory pending = replayed(Entry.Rules.LATEST).with(TO_C, 60, B, Entry.Rules.LATEST);

    ChangeHistory corrected = tell(paused(tell(pending, 60, first)).onAgreed(70, 80), 80, agreed);

    ChangeHistory right = paused(tell(pending, 60, agreed));
    assertThat(corrected.deployment(A).code()).isEqualTo((agreed ? B : C).code());
    assertThat(corrected.formerCode()).isEqualTo(right.formerCode());
    assertThat(corrected.failedAt()).isEqualTo(right.failedAt());
    assertThat(corrected.paused()).isTrue();
    assertThat(corrected.unconfirmed()).isEmpty();
  }

  private static ChangeHistory paused(ChangeHistory history) {
    Deployment now = history.deployment(A);
    var pause = new Entry.Change(Entry.Change.Action.PAUSE, now, 4, "kim");
    return history.with(pause, 65, now, Entry.Rules.LATEST);
  }

  private static ChangeHistory tell(ChangeHistory history, long through, boolean failed) {
    var outcome =
        new ChangeEntry.Outcome(1, through, failed ? 1 : 0, Optional.of(B).filter(any -> failed));
    return history.with(outcome, history.deployment(A));
  }

  private static ChangeHistory replayed(int version) {
    return ChangeHistory.none(1, "kim")
        .with(TO_B, 10, A, version)
        .with(TO_C, 20, B, version)
        .with(FAILED, C);
  }

  private static Deployment running(String jar) {
    return new Deployment(
        1,
        "s",
        0,
        Site.NORTH,
        1,
        jar,
        "C",
        Map.of(),
        new int[] {1},
        4096,
        Deployment.Limits.DEFAULTS);
  }
}
