package dev.twinlane.node.lane;

import dev.twinlane.wire.Entry;
import java.util.List;

/**
 * Whether one strategy is halted.
 *
 * @param halt the latest halt, while it stands
 * @param position where that, or else its lifting, stands in the log, or 0
 */
record Hold(List<Entry.HaltOrder> halt, long position) {
  static final Hold NONE = new Hold(List.of(), 0);

  /** Applies a halt or a lifting to the strategy of that name. */
  Hold with(Entry entry, String name, long at) {
    if (entry instanceof Entry.HaltOrder order && order.covers(name)) {
      return new Hold(List.of(order), at);
    }
    boolean lifted = stands() && entry instanceof Entry.Lift lift && lift.frees(name, position);
    return lifted ? new Hold(List.of(), at) : this;
  }

  boolean stands() {
    return !halt.isEmpty();
  }

  String describe() {
    return stands() ? halt.get(0).describe() : "";
  }
}
