package dev.twinlane.log;

import org.jspecify.annotations.Nullable;

/** Reads committed batches in order, from memory or, without blocking, from disk. */
public interface LogReader {
  /** Returns the next batch, or null if it is not committed or not loaded yet. */
  @Nullable Batch next();

  /** Returns whether the next batch lies below {@link ReplicatedLog#firstPosition} for good. */
  boolean trimmed();

  void close();

  /** The committed log as far back as it is kept, archive included. */
  interface Source {
    /** Returns the lowest position from which no entry is missing. */
    long oldestPosition();

    /** Opens a reader that goes back at least as far as {@link #oldestPosition}. */
    LogReader replayReader(long position);
  }
}
