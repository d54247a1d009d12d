package dev.twinlane.wire;

import static dev.twinlane.wire.Handling.Origin.WORKER;
import static dev.twinlane.wire.Handling.Replicas.ONE;

import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Tag;

/** Entries about a late strategy that has declared that the latest prices will do. */
public sealed interface RationEntry extends Entry, Entry.Addressed {
  /**
   * From here on the strategy gets at most so many ticks. It changes nothing before its own
   * position, so it does not matter where each replica stands when it is logged.
   *
   * @param epoch that of the worker which decided it. Under any other grant it has no effect
   * @param ticksPerSecond of log time, or {@link #EVERY_TICK}
   */
  @Tag(80)
  @Handling(from = WORKER, replicas = ONE, laneState = false, audited = true)
  record Ration(int strategy, long epoch, long ticksPerSecond) implements RationEntry {
    public static final long EVERY_TICK = 0;
    public static final long MOST_A_SECOND = 100_000_000;

    public Ration {
      if (ticksPerSecond < 0 || ticksPerSecond > MOST_A_SECOND) {
        throw new BadInputException("a ration has up to " + MOST_A_SECOND + " ticks a second");
      }
    }
  }

  /** The standby cannot keep up. It is news for the emitter's worker, and changes no state. */
  @Tag(81)
  @Handling(from = WORKER, replicas = ONE, laneState = false, audited = false)
  record StandbyLate(int strategy) implements RationEntry {}
}
