package dev.twinlane.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.wire.AuditEntry.Rebooked;
import dev.twinlane.wire.ManualEntry;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The audit trail has each change of a position that is no fill. */
class RebookingRecordTest {
  private final Script script = new Script(Setting.northTrades(1));

  @Test
  void anAdjustmentIsLoggedOnceAndARefusedOneNever() throws IOException {
    adjust(1, symbol(), 30);
    adjust(2, symbol() + 999, 40);
    adjust(1, symbol(), 30);
    adjust(3, symbol(), -5);
    script.runMs(3000);

    assertThat(loggedShares()).containsExactly(30L, -5L);
  }

  @Test
  void anAdjustmentOutlastsBothTwinsThoughNoProposalGotThrough() throws IOException {
    List<String> workers = List.of(Script.NORTH_WORKER, Script.SOUTH_WORKER);
    for (String worker : workers) {
      SmallDisks.LOGS.forEach(log -> script.network.cutOneWay(worker, log));
    }
    adjust(1, symbol(), 30);
    // Twins that cannot be compared take their next snapshot only after 40 s.
    script.runMs(45_000);
    assertThat(loggedShares()).isEmpty();

    script.powerOff(100, Script.NORTH_WORKER, Script.SOUTH_WORKER);
    script.network.healAll();
    script.runMs(5000);

    assertThat(loggedShares()).containsExactly(30L);
  }

  private int symbol() {
    return script.stage.plan.deployments().get(0).symbols()[0];
  }

  private void adjust(long key, int symbol, long shares) {
    long timeNs = script.stage.checks.facts().manual().clockNs(0);
    var request = new ManualEntry.Request(0, "kim", "a break", timeNs, key, 0);
    script.command(new ManualEntry.Adjust(request, symbol, shares, 1));
  }

  private List<Long> loggedShares() throws IOException {
    return DenialRecordTest.entriesIn(script.firstLane(Script.NORTH_LOG)).stream()
        .filter(Rebooked.class::isInstance)
        .flatMap(entry -> ((Rebooked) entry).lines().stream())
        .map(Rebooked.Line::shares)
        .toList();
  }
}
