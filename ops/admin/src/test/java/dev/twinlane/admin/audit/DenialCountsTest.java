package dev.twinlane.admin.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.io.Site;
import dev.twinlane.wire.AuditEntry;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DenialCountsTest {
  @Test
  void twinsAndRepeatsCountOnce() {
    assertThat(
            account(
                denied(0, 2, 0),
                denied(0, 3, 1),
                denied(0, 2, 1),
                denied(0, 3, 1),
                denied(0, 5, 4)))
        .isEqualTo(Map.of("RATE", 5L, "RESTRICTED", 4L));
  }

  @Test
  void aRestartedTwinIsIgnoredWhileTheOtherCounts() {
    assertThat(
            account(
                denied(0, 2, 0),
                denied(1, 3, 2),
                denied(0, 5, 4),
                denied(1, 5, 5),
                denied(0, 7, 7)))
        .isEqualTo(Map.of("RATE", 7L, "RESTRICTED", 7L));
  }

  @Test
  void whereTalliesOverlapOrLeaveAGapTheNumberIsStillRight() {
    assertThat(account(denied(0, 2, 2), denied(1, 3, 3), denied(1, 4, 3), denied(10, 0, 1)))
        .isEqualTo(Map.of("RATE", 3L, "RESTRICTED", 3L, DenialCounts.UNKNOWN, 5L));
  }

  private static Map<String, Long> account(AuditEntry.Denied... entries) {
    DenialCounts counts = new DenialCounts();
    Stream.of(entries).forEach(counts::scout);
    Map<String, Long> sums = new HashMap<>();
    Stream.of(entries)
        .forEach(
            entry ->
                counts.news(entry).forEach((cause, count) -> sums.merge(cause, count, Long::sum)));
    return sums;
  }

  private static AuditEntry.Denied denied(long before, long forRate, long restricted) {
    return new AuditEntry.Denied(
        0, Site.NORTH, before, Map.of("RATE", forRate, "RESTRICTED", restricted), 0);
  }
}
