package dev.twinlane.node.lane.state;

import dev.twinlane.wire.Entry;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a lane's log says of operators' halts, beyond each strategy's {@link HaltState}.
 *
 * @param ids those of the latest halts. A node that still holds an older one has it logged again,
 *     which errs on the safe side
 * @param all the halts that a newly deployed strategy comes under
 */
public record Halts(List<Long> ids, HaltState all) {
  static final Halts NONE = new Halts(List.of(), HaltState.NONE);

  public static final int REMEMBERED = 65_536;

  /** Applies a halt or a lifting. */
  Halts with(Entry entry, long position) {
    List<Long> latest = ids;
    if (entry instanceof Entry.Halt halt && !ids.contains(halt.id())) {
      latest =
          Stream.concat(ids.stream().skip(ids.size() / REMEMBERED), Stream.of(halt.id())).toList();
    }
    // No replica stands under these, so the last of them needs no lifting.
    boolean ended =
        entry instanceof Entry.EndHalts end
            && end.covers(Entry.Halt.ALL)
            && all.standsOnlyBy(end.ids());
    return new Halts(latest, ended ? HaltState.NONE : all.with(entry, Entry.Halt.ALL, position));
  }
}
