package dev.twinlane.node.lane.state;

import dev.twinlane.wire.Entry;
import java.util.List;

/**
 * What a lane's log says of operators' halts, beyond each strategy's {@link HaltState}.
 *
 * @param ids those of every halt, oldest first, since a node may return with any of them
 * @param all the halts that a newly deployed strategy comes under
 */
public record Halts(List<Long> ids, HaltState all) {
  static final Halts NONE = new Halts(List.of(), HaltState.NONE);

  public Halts {
    // The threads of all lanes share the empty one.
    ids = ids.isEmpty() ? List.of() : GrowingIds.of(ids);
  }

  /** Applies a halt or a lifting. */
  Halts with(Entry entry, long position) {
    List<Long> latest = ids;
    if (entry instanceof Entry.Halt halt) {
      latest = GrowingIds.of(ids).with(halt.id());
    }
    // No replica stands under these, so the last of them needs no lifting.
    boolean ended =
        entry instanceof Entry.EndHalts end
            && end.covers(Entry.Halt.ALL)
            && all.standsOnlyBy(end.ids());
    return new Halts(latest, ended ? HaltState.NONE : all.with(entry, Entry.Halt.ALL, position));
  }
}
