package dev.twinlane.admin.audit;

import dev.twinlane.host.Failures;
import dev.twinlane.trail.Trail;
import dev.twinlane.trail.TrailMessage;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Has a log node read the next part of its trail while one thread works on the last. */
final class ReadAhead {
  private static final ExecutorService THREADS =
      Executors.newCachedThreadPool(
          work -> {
            Thread thread = new Thread(work, "read-ahead");
            thread.setDaemon(true);
            return thread;
          });

  private record Asked(Trail trail, Trail.Query query, Future<TrailMessage.Part> answer) {}

  private @Nullable Asked ahead;

  TrailMessage.Part part(Trail trail, Trail.Query query) throws IOException {
    Asked asked = ahead;
    ahead = null;
    TrailMessage.Part part =
        asked != null && asked.trail.equals(trail) && asked.query.equals(query)
            ? await(asked.answer)
            : trail.part(query);
    if (trail instanceof RemoteTrail
        && part.step().held()
        && part.step().next() <= part.step().end()) {
      Trail.Query next = query.at(part.step().next());
      ahead = new Asked(trail, next, THREADS.submit(() -> trail.part(next)));
    }
    return part;
  }

  private static TrailMessage.Part await(Future<TrailMessage.Part> answer) throws IOException {
    try {
      return answer.get();
    } catch (ExecutionException e) {
      throw new IOException(Failures.reason(Objects.requireNonNull(e.getCause())), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted");
    }
  }
}
