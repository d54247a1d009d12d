package dev.twinlane.node.lane.state;

import dev.twinlane.wire.Entry;
import java.util.List;

/**
 * Whether one strategy is halted.
 *
 * @param halt the latest halt, while it stands
 * @param position where that, or else its lifting, stands in the log, or 0
 */
public record HaltState(List<Entry.Halt> halt, long position) {
  static final HaltState NONE = new HaltState(List.of(), 0);

  /** Applies a halt or a lifting to the strategy of that name. */
  HaltState with(Entry entry, String name, long at) {
    if (entry instanceof Entry.Halt order && order.covers(name)) {
      return new HaltState(List.of(order), at);
    }
    boolean lifted = stands() && entry instanceof Entry.Lift lift && lift.frees(name, position);
    return lifted ? new HaltState(List.of(), at) : this;
  }

  public boolean stands() {
    return !halt.isEmpty();
  }

  public String describe() {
    return stands() ? halt.get(0).describe() : "";
  }
}
