package dev.twinlane.engine;

import dev.twinlane.api.LongArray;
import dev.twinlane.state.Memory;
import dev.twinlane.state.Window;

/** A {@link Region} as a strategy's own code uses it. */
final class StateArray extends Window implements LongArray {
  final Region region;

  StateArray(Memory memory, long offset, long length) {
    super(memory, offset, length);
    region = new Region(memory, offset, length);
  }

  @Override
  protected long getSlowly(long index) {
    return region.get(index);
  }

  @Override
  protected void setSlowly(long index, long value) {
    region.set(index, value);
  }
}
