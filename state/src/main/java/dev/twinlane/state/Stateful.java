package dev.twinlane.state;

/** Something whose whole state is one {@link Memory}, as of a log position. */
public interface Stateful {
  int strategy();

  long position();

  /** Returns the memory, with everything up to {@link #position} written to it. */
  Memory memory();
}
