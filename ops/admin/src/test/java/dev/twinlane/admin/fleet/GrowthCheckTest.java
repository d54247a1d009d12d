package dev.twinlane.admin.fleet;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.twinlane.admin.placement.Layout;
import dev.twinlane.engine.SavedState;
import dev.twinlane.io.Site;
import dev.twinlane.node.admin.DeployMessage;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class GrowthCheckTest {
  private static final long STATE_BYTES = 8 << 20;

  @Test
  void aDataSetMustLeaveRoomForTheStates() {
    assertThatCode(() -> deploy("weights", STATE_BYTES)).doesNotThrowAnyException();
    assertThatThrownBy(() -> deploy("weights", STATE_BYTES - 1))
        .hasMessageContaining("the data sets of s leave worker 1 too little room");
  }

  @Test
  void aDataSetThatReplacesOneOfItsNameMustLeaveRoomToo() {
    Deployment first = deployment("weights");
    var now = new DeployMessage.Description(first, 0, 1, "", false, "", Optional.empty(), false, 0);
    Deployment next = first.with(draft -> draft.data.put("weights", "b".repeat(64)));
    List<Step> steps = List.of(Step.changing(now, Entry.Change.Action.REVISE, next, 1, ""));
    Layout full =
        new Layout(
            1,
            List.of(new Layout.Pair(1, STATE_BYTES - 1, "", false)),
            List.of(new Layout.Tenant(0, "s", 0, 1, 0, STATE_BYTES, 0, false)));
    assertThatThrownBy(() -> GrowthCheck.checkRoom(full, steps))
        .hasMessageContaining("too little room");
  }

  @Test
  void aSavedStateHoldsUpNoRestore() {
    assertThatCode(() -> deploy(SavedState.DATA_SET, 0)).doesNotThrowAnyException();
  }

  @Test
  void aDeploymentNoLongerFitsIfAnotherHasTakenItsRoomMeanwhile() {
    Layout planned =
        new Layout(2, List.of(new Layout.Pair(1, STATE_BYTES + 1, "", false)), List.of());
    List<Step> steps = List.of(Step.deploying(deployment("weights"), "", false));

    GrowthCheck.checkAgain(
        planned, List.of(new Layout.Tenant(1, "t", 1, 1, 0, 1, 0, false)), steps);
    GrowthCheck.checkAgain(
        planned, List.of(new Layout.Tenant(0, "s", 0, 1, 0, STATE_BYTES, 0, false)), steps);
    assertThatThrownBy(
            () ->
                GrowthCheck.checkAgain(
                    planned, List.of(new Layout.Tenant(1, "t", 1, 1, 0, 2, 0, false)), steps))
        .hasMessageContaining("s needs 8 MB");
  }

  private static Deployment deployment(String dataSet) {
    return new Deployment(
            0,
            "s",
            0,
            Site.NORTH,
            1,
            "",
            "S",
            Map.of(),
            new int[0],
            STATE_BYTES,
            Deployment.Limits.DEFAULTS)
        .with(draft -> draft.data.put(dataSet, "a".repeat(64)));
  }

  private static void deploy(String dataSet, long roomLeftBytes) {
    Layout layout = new Layout(1, List.of(new Layout.Pair(1, roomLeftBytes, "", false)), List.of());
    GrowthCheck.checkRoom(layout, List.of(Step.deploying(deployment(dataSet), "", false)));
  }
}
