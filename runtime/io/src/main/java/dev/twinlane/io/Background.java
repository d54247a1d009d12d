package dev.twinlane.io;

import java.io.IOException;
import java.util.function.Consumer;

/** Runs jobs one at a time, in order, away from the agent. Submitters bound what they queue. */
public interface Background {
  void submit(Job job);

  /** Submits {@code work}, then hands its result to {@code done} on the agent's thread. */
  default <T> void submit(Work<T> work, Consumer<T> done) {
    submit(
        new Job() {
          private Runnable finish = () -> {};

          @Override
          public void run() throws IOException {
            T result = work.call();
            finish = () -> done.accept(result);
          }

          @Override
          public void done() {
            finish.run();
          }
        });
  }

  /** Blocking work with a result. */
  interface Work<T> {
    T call() throws IOException;
  }
}
