package dev.twinlane.state.snapshot;

import dev.twinlane.state.Memory;

/** Something whose whole state is one {@link Memory}, as of a log position. */
public interface Stateful {
  int strategy();

  long position();

  /** Returns the memory, with everything up to {@link #position} written to it. */
  Memory memory();

  /** Returns whether it holds news outside its memory, which a snapshot from now would lose. */
  default boolean hasUnloggedNews() {
    return false;
  }

  /** Runs a task on the agent's thread as soon as no other thread is writing to the memory. */
  default void whenStill(Runnable task) {
    task.run();
  }
}
