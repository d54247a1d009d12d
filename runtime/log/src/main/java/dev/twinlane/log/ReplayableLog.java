package dev.twinlane.log;

/** The committed log as far back as it is kept, archive included. */
public interface ReplayableLog {
  /** Returns the lowest position from which no entry is missing. */
  long oldestPosition();

  /** Opens a reader that goes back as far as {@link #oldestPosition}. */
  LogReader replayReader(long position);
}
