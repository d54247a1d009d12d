package dev.twinlane.wire;

import static dev.twinlane.wire.Handling.Origin.LEADER;
import static dev.twinlane.wire.Handling.Replicas.ALL;

import dev.twinlane.io.Tag;

/**
 * Says that the venue's reports lag behind log time, or how far they have caught up. So a replica
 * at any position knows up to when its books are complete. While no such entry stands, that is
 * within {@link #AFTER_NS} of log time.
 *
 * @param sinceNs the log holds every report made before this time; 0 if they are prompt again
 */
@Tag(120)
@Handling(from = LEADER, replicas = ALL, laneState = false, audited = false)
public record ReportsLate(long sinceNs) implements Entry {
  public static final long AFTER_NS = 50_000_000L;

  public static final ReportsLate OVER = new ReportsLate(0);

  public boolean isOver() {
    return sinceNs == 0;
  }
}
