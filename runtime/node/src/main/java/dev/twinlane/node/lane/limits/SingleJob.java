package dev.twinlane.node.lane.limits;

import dev.twinlane.io.Background;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Room for one background job at a time. It outlasts a term, since a job holds on to all that its
 * term has heard, and on starved cores terms can end faster than their jobs.
 */
final class SingleJob {
  private final Supplier<Background> background;
  private boolean taken;

  SingleJob(Supplier<Background> background) {
    this.background = background;
  }

  boolean isFree() {
    return !taken;
  }

  /** It must be free, and is so again when {@code done} is called. */
  <T> void submit(Background.Work<T> work, Consumer<T> done) {
    taken = true;
    background
        .get()
        .submit(
            work,
            result -> {
              taken = false;
              done.accept(result);
            });
  }
}
