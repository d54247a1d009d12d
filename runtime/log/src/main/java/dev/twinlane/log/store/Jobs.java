package dev.twinlane.log.store;

import dev.twinlane.io.Background;
import java.io.IOException;

/** Submits background work that has no result. */
public final class Jobs {
  private Jobs() {}

  public static void submit(Background background, Action action, Runnable done) {
    background.submit(
        () -> {
          action.run();
          return true;
        },
        unused -> done.run());
  }

  /** Blocking work. */
  public interface Action {
    void run() throws IOException;
  }
}
