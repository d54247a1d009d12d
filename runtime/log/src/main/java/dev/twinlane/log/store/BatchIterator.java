package dev.twinlane.log.store;

import dev.twinlane.log.Batch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over views that are read one at a time. {@link #hasNext} invalidates the previous one.
 */
abstract class BatchIterator implements Iterator<Batch> {
  private @Nullable Batch ahead;
  private boolean ended;

  /** Returns the next batch, or null at the end. */
  abstract @Nullable Batch read() throws IOException;

  @Override
  public final boolean hasNext() {
    if (ahead == null && !ended) {
      try {
        ahead = read();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      ended = ahead == null;
    }
    return !ended;
  }

  @Override
  public final Batch next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    Batch batch = Objects.requireNonNull(ahead);
    ahead = null;
    return batch;
  }
}
