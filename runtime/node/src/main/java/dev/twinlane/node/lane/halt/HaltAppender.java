package dev.twinlane.node.lane.halt;

import dev.twinlane.node.lane.sequence.Appender;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.wire.Entry.Halt;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Logs halts for one term. Many nodes propose each, and a repeat must not undo its lifting. */
public final class HaltAppender {
  private final LaneState state;
  private final Appender appender;
  private final Map<Long, Halt> uncommitted = new LinkedHashMap<>();

  public HaltAppender(LaneState state, Appender appender) {
    this.state = state;
    this.appender = appender;
  }

  public void propose(Halt halt) {
    forgetCommitted();
    if (appender.hasRoom()
        && !state.halts.ids().contains(halt.id())
        && uncommitted.putIfAbsent(halt.id(), halt) == null) {
      appender.add(halt);
    }
  }

  /**
   * Returns the halt of all that stands at the end of the log, committed or not. Ask only between
   * commands, when no lifting is uncommitted.
   */
  public Optional<Halt> haltOfAll() {
    forgetCommitted();
    return Stream.concat(state.halts.all().halt().stream(), uncommitted.values().stream())
        .filter(halt -> halt.strategy().equals(Halt.ALL))
        .reduce((earlier, later) -> later);
  }

  private void forgetCommitted() {
    uncommitted.keySet().removeIf(state.halts.ids()::contains);
  }
}
