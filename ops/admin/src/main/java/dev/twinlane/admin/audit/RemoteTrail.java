package dev.twinlane.admin.audit;

import dev.twinlane.admin.client.Operator;
import dev.twinlane.trail.TrailMessage;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * The trail that one lane of a running log node serves.
 *
 * @param silence why it is not worth waiting for, or null
 */
record RemoteTrail(Operator operator, String endpoint, @Nullable String silence, long committed)
    implements SurveyedTrail {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private static final ExecutorService THREADS =
      Executors.newCachedThreadPool(
          work -> {
            Thread thread = new Thread(work, "read-ahead");
            thread.setDaemon(true);
            return thread;
          });

  @Override
  public Facts about(int strategy, long id) throws IOException {
    return ask(new TrailMessage.About(strategy, id), TrailMessage.Found.class, TIMEOUT).facts();
  }

  @Override
  public TrailMessage.Part part(Query query) throws IOException {
    return ask(new TrailMessage.Read(query), TrailMessage.Part.class, TIMEOUT);
  }

  /** Like {@link #part}, but returns at once. */
  CompletableFuture<TrailMessage.Part> partLater(Query query) {
    CompletableFuture<TrailMessage.Part> answer = new CompletableFuture<>();
    THREADS.execute(
        () -> {
          try {
            answer.complete(part(query));
          } catch (IOException | RuntimeException failure) {
            answer.completeExceptionally(failure);
          }
        });
    return answer;
  }

  <T> T ask(TrailMessage request, Class<T> expected, Duration timeout) throws IOException {
    if (silence != null) {
      throw new IOException(endpoint + ": " + silence);
    }
    String service =
        request instanceof TrailMessage.Follow ? TrailMessage.TAIL_SERVICE : TrailMessage.SERVICE;
    TrailMessage answer = operator.ask(endpoint, service, TrailMessage.CODEC, request, timeout);
    if (answer instanceof TrailMessage.Failed failed) {
      throw new IOException(endpoint + ": " + failed.reason());
    } else if (!expected.isInstance(answer)) {
      throw new IOException(endpoint + ": its answer does not fit the request");
    }
    return expected.cast(answer);
  }

  @Override
  public String toString() {
    return endpoint;
  }
}
