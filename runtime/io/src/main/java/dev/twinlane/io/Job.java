package dev.twinlane.io;

import java.io.IOException;

/** Blocking work. The same job may be submitted again once it is done. */
public interface Job {
  /** Runs on the background thread. Any exception stops the node. */
  void run() throws IOException;

  /** Runs later on the agent's thread, and sees all that {@link #run} wrote. */
  void done();
}
