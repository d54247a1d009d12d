package dev.twinlane.wire;

import static dev.twinlane.wire.Handling.Origin.WORKER;
import static dev.twinlane.wire.Handling.Replicas.NONE;

import dev.twinlane.io.Tag;

/**
 * What a replica needed in the busiest seconds of a trading day that has closed. Strategies are
 * placed by it, since at night they all cost nothing.
 *
 * @param loadNs how long its code ran for each second of log time
 */
@Tag(125)
@Handling(from = WORKER, replicas = NONE, laneState = true, audited = false)
public record PeakLoad(int strategy, long day, long loadNs) implements Entry {
  /** Returns that of the later day, or else the greater. */
  public PeakLoad orOutdoneBy(PeakLoad other) {
    return other.day > day || (other.day == day && other.loadNs > loadNs) ? other : this;
  }
}
