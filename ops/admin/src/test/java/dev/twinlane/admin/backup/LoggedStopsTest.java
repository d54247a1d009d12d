package dev.twinlane.admin.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.Site;
import dev.twinlane.wire.AuditEntry;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LoggedStopsTest {
  private final LoggedStops stops = new LoggedStops();

  @Test
  void anOlderTrailShowsARunawayByItsNewDenials() {
    stops.add(100, new AuditEntry.Denied(0, Site.NORTH, 0, Map.of("RUNAWAY", 3L), 0));
    stops.add(300, new AuditEntry.Denied(0, Site.NORTH, 0, Map.of("RUNAWAY", 3L, "RATE", 1L), 0));

    assertThat(stops.standsAfter(0, 50)).isTrue();
    assertThat(stops.standsAfter(0, 200)).isFalse();
  }

  @Test
  void aLaggingReplicasWordDoesNotBringBackAStopThatHasEnded() {
    stops.add(210, new AuditEntry.Stopped(0, 200, false));
    stops.add(220, new AuditEntry.Stopped(0, 100, true));

    assertThat(stops.standsAfter(0, 50)).isFalse();
  }
}
