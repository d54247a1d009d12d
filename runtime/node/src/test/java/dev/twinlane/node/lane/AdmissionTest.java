package dev.twinlane.node.lane;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.io.Site;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.lane.command.Commands;
import dev.twinlane.node.lane.command.LaneRoom;
import dev.twinlane.node.lane.command.NameClaims;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.node.lane.state.StrategyRecord;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Draft;
import dev.twinlane.wire.Entry;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a leader lets into a lane: only what fits, and each name and number once. */
class AdmissionTest {
  private static final int[] WIDE = IntStream.range(0, 100_000).toArray();

  private final SoloLog log = new SoloLog();

  @Test
  void fullLaneRefusesGrowthButNeverAPauseOrARetirement() {
    int fitting =
        (int) (LaneRoom.MAX_BYTES / SoloLog.deploy(10, WIDE).deployment().toBytes().length);
    for (int strategy = 0; strategy < fitting; strategy++) {
      Entry.Deploy deploy = SoloLog.deploy(strategy, WIDE);
      new LaneRoom(log.state).add(deploy.deployment());
      log.commit(deploy);
    }
    Deployment oneMore = SoloLog.deploy(fitting, WIDE).deployment();
    assertThatThrownBy(() -> new LaneRoom(log.state).add(oneMore))
        .hasMessageContaining("16 MiB in all");

    for (StrategyRecord strategy : log.state.strategies()) {
      LaneRoom room = new LaneRoom(log.state);
      assertThatCode(() -> room.change(strategy, strategy.current())).doesNotThrowAnyException();
      assertThatCode(() -> room.change(strategy, strategy.current().with(Draft::retire)))
          .doesNotThrowAnyException();
    }
  }

  @Test
  void oneCommandCannotPassTheLimitByItsSum() {
    LaneRoom room = new LaneRoom(log.state);
    assertThatThrownBy(
            () ->
                IntStream.range(0, 50).forEach(i -> room.add(SoloLog.deploy(i, WIDE).deployment())))
        .hasMessageContaining("s41 does not fit");
  }

  @Test
  void deploymentThatNoEntryCouldHoldIsRefused() {
    Deployment huge = SoloLog.deploy(0, IntStream.range(0, 140_000).toArray()).deployment();
    assertThatThrownBy(() -> new LaneRoom(log.state).add(huge))
        .hasMessageContaining("one strategy's may take");
  }

  @Test
  void aNodeCannotGoIntoMaintenanceWhileOneThatItCoversIs() {
    var northLog = new Entry.Maintenance(Site.NORTH, 0, true, "ann");
    log.commit(SoloLog.deploy(0), northLog);

    for (Entry order :
        List.of(
            new Entry.Maintenance(Site.SOUTH, 0, true, "bob"),
            new Entry.Maintenance(Site.SOUTH, 1, true, "bob"),
            Entry.Maintenance.ofWitness(true, "bob"))) {
      assertThatThrownBy(() -> check(order)).hasMessageContaining("is in maintenance");
    }
    assertThat(check(northLog)).hasSize(1);
    assertThat(check(new Entry.Maintenance(Site.NORTH, 1, true, "bob"))).hasSize(1);
  }

  private List<Entry> check(Entry entry) {
    return new Commands(1, 0, null, null)
        .check(
            new AdminMessage.Command(List.of(Entry.CODEC.toBytes(entry)), 0, Long.MAX_VALUE, false),
            log.state,
            Site.SOUTH);
  }

  @Test
  void retiredStrategyGetsNoTicks() {
    assertThat(SoloLog.deploy(0).deployment().with(Draft::retire).subscribed()).isEmpty();
  }

  @Test
  void claimsMadeFromOneViewGetDistinctNumbersAndOutliveTheSummary() {
    log.commit(SoloLog.deploy(4));
    log.commit(new NameClaims(log.state).grant(new Entry.Claim("a", 0, 0)).orElseThrow());
    log.commit(new NameClaims(log.state).grant(new Entry.Claim("b", 0, 1)).orElseThrow());
    LaneState restored = new LaneState(log.state.summary().get(), log.listener);
    assertThat(restored.claims.values())
        .containsExactly(new Entry.Claim("a", 5, 0), new Entry.Claim("b", 6, 1));
    assertThat(new NameClaims(restored).grant(new Entry.Claim("b", 9, 1))).isEmpty();
  }

  @Test
  void nameThatIsDeployedOrClaimedForAnotherNumberIsRefused() {
    log.commit(SoloLog.deploy(1), new Entry.Claim("s2", 7, 1));
    NameClaims names = new NameClaims(log.state);
    assertThatThrownBy(() -> names.grant(new Entry.Claim("s1", 0, 1)))
        .hasMessage("another strategy is named s1");
    assertThatThrownBy(() -> names.take(SoloLog.deploy(2).deployment()))
        .hasMessage("another strategy is named s2");
    assertThatThrownBy(() -> names.grant(new Entry.Claim("*", 0, 1)))
        .hasMessageContaining("1 to 64 letters");
  }

  @Test
  void nameThatWasOnlyClaimedCanGoToAnotherLaneUnderANewNumber() {
    log.commit(new Entry.Claim("a", 5, 0));

    assertThat(new NameClaims(log.state).grant(new Entry.Claim("a", 0, 1)))
        .contains(new Entry.Claim("a", 6, 1, true));
  }

  @Test
  void supersedingClaimAndAnEarlierOnesDeploymentExcludeEachOther() {
    log.commit(SoloLog.deploy(1));
    log.commit(new NameClaims(log.state).copy(new Entry.Claim("s2", 9, 0, true)).orElseThrow());
    NameClaims names = new NameClaims(log.state);

    assertThatThrownBy(() -> names.copy(new Entry.Claim("s1", 8, 0, true)))
        .hasMessage("another strategy is named s1");
    assertThatThrownBy(() -> names.take(SoloLog.deploy(2).deployment()))
        .hasMessage("another strategy is named s2");
    assertThatThrownBy(() -> names.copy(new Entry.Claim("s2", 7, 1, true)))
        .hasMessage("another strategy is named s2");
    assertThat(names.copy(new Entry.Claim("s2", 9, 0, true))).isEmpty();
  }
}
