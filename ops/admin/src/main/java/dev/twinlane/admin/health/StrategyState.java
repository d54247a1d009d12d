package dev.twinlane.admin.health;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/**
 * What a strategy is doing. The status, the listings, the metrics and the dashboard all take it
 * from here. Where several apply, the first holds.
 */
public enum StrategyState {
  RETIRED,
  /** Its lane has no leader in reach, and may have one among the nodes that do not answer. */
  UNKNOWN,
  HALTED,
  PAUSED,
  /** It broke its limits so often that it is latched off. */
  RUNAWAY,
  /** Its replicas differ, or its lane has lost history. */
  SUSPENDED,
  /** Its code has failed, and gets no more events. */
  FAULTED,
  /** Nobody has stopped it, but no site can send its orders. */
  WAITING,
  /** It may send only hedges and orders that shrink a position. */
  REDUCE_ONLY,
  /** It would trade if the market were open. */
  CLOSED,
  TRADING;

  @JsonValue
  public String label() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** Returns whether it trades, or will at the open with nobody's help. */
  public boolean sound() {
    return this == TRADING || this == CLOSED;
  }
}
