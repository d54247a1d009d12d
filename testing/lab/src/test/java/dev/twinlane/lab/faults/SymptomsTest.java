package dev.twinlane.lab.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.lab.scenario.Action;
import dev.twinlane.lab.scenario.PlannedFault;
import dev.twinlane.lab.shaper.Hiccups;
import dev.twinlane.lab.shaper.Hop;
import dev.twinlane.lab.shaper.Trouble;
import java.util.List;
import org.junit.jupiter.api.Test;

class SymptomsTest {
  private static final Hop INSIDE = new Hop("north.worker1", "north.log");
  private static final Hop ACROSS = new Hop("north.log", "south.log");

  @Test
  void aNodeStaysDownWhileAnyFaultHoldsIt() {
    PlannedFault site = fault(Action.KILL, "north", "", 0);
    PlannedFault node = fault(Action.WIPE, "north.worker1", "", 0);

    assertThat(Symptoms.of(List.of(site, node), "north.worker10").down()).isTrue();
    assertThat(Symptoms.of(List.of(node), "north.worker1").down()).isTrue();
    assertThat(Symptoms.of(List.of(node), "north.worker10").down()).isFalse();
  }

  @Test
  void aKilledNodeHearsNothingAndItsCloseIsHeld() {
    List<PlannedFault> kill = List.of(fault(Action.KILL, "north", "", 0));

    assertThat(Symptoms.of(kill, ACROSS)).isEqualTo(new Trouble(false, true, 0, List.of()));
    assertThat(Symptoms.of(kill, ACROSS.reversed()))
        .isEqualTo(new Trouble(true, false, 0, List.of()));
  }

  @Test
  void onlyFaultsThatPartASiteNeedItsInnerLinksShaped() {
    assertThat(Symptoms.touches(fault(Action.KILL, "north", "", 0), INSIDE)).isFalse();
    assertThat(Symptoms.touches(fault(Action.ISOLATE, "north", "", 0), INSIDE)).isFalse();
    assertThat(Symptoms.touches(fault(Action.KILL, "north.log", "", 0), INSIDE)).isTrue();
    assertThat(Symptoms.touches(fault(Action.CUT, "north.log", "north", 0), INSIDE)).isTrue();
  }

  @Test
  void delaysAndClockJumpsAddUp() {
    List<PlannedFault> active =
        List.of(
            fault(Action.DELAY, "north", "south", 3),
            fault(Action.DELAY, "north.log", "south.log", 4),
            fault(Action.CLOCK_JUMP, "north", "", 5_000_000),
            fault(Action.CLOCK_JUMP, "north.log", "", -7_000_000));

    assertThat(Symptoms.of(active, ACROSS).addedDelayNs()).isEqualTo(7);
    assertThat(Symptoms.of(active, ACROSS.reversed())).isEqualTo(Trouble.NONE);
    assertThat(Symptoms.of(active, "north.log").ailments().clockOffsetMs()).isEqualTo(-2);
  }

  @Test
  void aHiccupHoldsBothWaysAndSlowDisksAddUp() {
    List<PlannedFault> active =
        List.of(
            fault(Action.HICCUP, "north", "south", 5),
            fault(Action.SLOW_DISK, "north", "", 3),
            fault(Action.SLOW_DISK, "north.log", "", 4));

    assertThat(Symptoms.of(active, ACROSS).hiccups()).containsExactly(new Hiccups(5, 50, 0));
    assertThat(Symptoms.of(active, ACROSS.reversed())).isEqualTo(Symptoms.of(active, ACROSS));
    assertThat(Symptoms.of(active, "north.log").ailments().addedToSyncNs()).isEqualTo(7);
    assertThat(Symptoms.of(active, "south.log").ailments().addedToSyncNs()).isZero();
  }

  private static PlannedFault fault(Action action, String target, String peer, long amountNs) {
    return new PlannedFault(0, action, target, 1, peer, List.of(), false, amountNs, 0, 50, 0);
  }
}
