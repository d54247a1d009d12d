package dev.twinlane.engine;

/** Times a replica's callbacks, on the thread that replays it. It cannot affect the state. */
public interface Stopwatch {
  /** A callback is about to run. */
  void start();

  /** The callback has returned. Returns whether to time the next one too. */
  boolean stop();
}
