package dev.twinlane.node.lane.state;

import dev.twinlane.wire.Input;
import java.util.Arrays;
import java.util.List;

/** For each {@link Input}, the first item that the log does not account for. */
public final class Cursors {
  private final long[] next = new long[Input.ALL.size()];

  public long next(Input input) {
    return next[input.ordinal()];
  }

  void set(Input input, long sequence) {
    next[input.ordinal()] = sequence;
  }

  void raise(Input input, long sequence) {
    set(input, Math.max(next(input), sequence));
  }

  List<Long> save() {
    return Arrays.stream(next).boxed().toList();
  }

  /** An input that the summary's release lacked stays as it is. */
  void load(List<Long> saved) {
    Arrays.setAll(next, i -> i < saved.size() ? saved.get(i) : next[i]);
  }
}
