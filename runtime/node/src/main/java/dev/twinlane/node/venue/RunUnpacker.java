package dev.twinlane.node.venue;

import dev.twinlane.wire.PackedRun;
import dev.twinlane.wire.Symbols;
import dev.twinlane.wire.Ticks;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/** Turns a {@link PackedRun} into the very run that the source would have filtered. */
final class RunUnpacker {
  private final PackedRun packed = new PackedRun();
  final MutableDirectBuffer run = new ExpandableArrayBuffer(Ticks.at(0, Ticks.MAX_COUNT));

  /** Fills {@link #run}, and returns its length. */
  int unpack(DirectBuffer buffer, int offset, int length, @Nullable Symbols selected) {
    int count = packed.unpack(buffer, offset, length, run);
    int kept = selected == null ? count : selected.filter(run, 0, count, run, 0);
    return Ticks.at(0, kept);
  }
}
