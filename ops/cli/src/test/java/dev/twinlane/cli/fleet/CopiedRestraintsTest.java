package dev.twinlane.cli.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.admin.backup.LoggedRestraints;
import dev.twinlane.api.Strategy;
import dev.twinlane.engine.LocalLane;
import dev.twinlane.engine.Replica;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import dev.twinlane.wire.LaneChange;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CopiedRestraintsTest {
  private static final class Idle implements Strategy {}

  @Test
  void aStrategyKeepsTheHaltOfALaneThatItHasMovedToSinceItsSnapshot() {
    Deployment first =
        LocalLane.deployment("Idle", Map.of(), new int[] {0}, 1024, Deployment.Limits.DEFAULTS);
    LoggedRestraints logged = new LoggedRestraints();
    logged.add(2, 5, new LaneChange.Arrive(first.withLane(2).withNumber(8), 7, null, "kim"));
    logged.add(2, 6, new Entry.Halt(1, first.name(), false, "kim", "compliance"));
    logged.add(
        1,
        5,
        new LaneChange.Arrive(first.withLane(1).withNumber(7), first.strategy(), null, "kim"));

    CopiedRestraints copied = new CopiedRestraints(logged);
    copied.add(Replica.start(first, 1, new Idle()));

    assertThat(copied.haltReasons(first.name())).singleElement().asString().contains("compliance");
  }
}
