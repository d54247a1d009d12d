package dev.twinlane.admin.client;

import dev.twinlane.host.Failures;
import dev.twinlane.io.BadInputException;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Keeps a refusal true. A {@link BadInputException} says that nothing has changed, so a request
 * that may have changed something ends with an {@link IOException} instead. The threads that a
 * request starts count as part of it.
 */
public final class Effects {
  private static final InheritableThreadLocal<AtomicBoolean> CHANGED =
      new InheritableThreadLocal<>();

  /** A request, or a part of one. */
  public interface Work<T> {
    T run() throws IOException;
  }

  private Effects() {}

  /** Runs one request. */
  public static <T> T watch(Work<T> request) throws IOException {
    AtomicBoolean changed = new AtomicBoolean();
    try {
      return within(changed, request);
    } catch (BadInputException refused) {
      if (!changed.get()) {
        throw refused;
      }
      throw new IOException(
          "only a part may have been done, since " + Failures.reason(refused), refused);
    }
  }

  /** Runs a part whose entries may come to nothing, and which knows by itself whether they have. */
  public static <T> T excuse(Work<T> part) throws IOException {
    return within(new AtomicBoolean(), part);
  }

  /** Notes that the request has changed something, or may have. */
  public static void note() {
    AtomicBoolean changed = CHANGED.get();
    if (changed != null) {
      changed.set(true);
    }
  }

  private static <T> T within(AtomicBoolean changed, Work<T> work) throws IOException {
    AtomicBoolean outer = CHANGED.get();
    CHANGED.set(changed);
    try {
      return work.run();
    } finally {
      CHANGED.set(outer);
    }
  }
}
