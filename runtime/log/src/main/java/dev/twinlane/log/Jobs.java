package dev.twinlane.log;

import dev.twinlane.io.Background;
import java.io.IOException;

/** Submits background work that has no result. */
final class Jobs {
  private Jobs() {}

  static void submit(Background background, Action action, Runnable done) {
    background.submit(
        () -> {
          action.run();
          return true;
        },
        unused -> done.run());
  }

  /** Blocking work. */
  interface Action {
    void run() throws IOException;
  }
}
