package dev.twinlane.admin.audit;

import dev.twinlane.host.Failures;
import dev.twinlane.trail.Trail;
import dev.twinlane.trail.TrailMessage;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Has one log node read the next part of its trail while one thread works on the last. */
final class ReadAhead {
  private record Asked(Trail.Query query, CompletableFuture<TrailMessage.Part> answer) {}

  private final Function<Trail.Query, CompletableFuture<TrailMessage.Part>> node;
  private @Nullable Asked asked;

  ReadAhead(Function<Trail.Query, CompletableFuture<TrailMessage.Part>> node) {
    this.node = node;
  }

  /** Asks, unless that question is on its way already or its answer has yet to be taken. */
  CompletableFuture<TrailMessage.Part> ask(Trail.Query query) {
    if (asked == null || !asked.query.equals(query)) {
      asked = new Asked(query, node.apply(query));
    }
    return asked.answer;
  }

  /** Waits for a part, and asks for the next. */
  TrailMessage.Part take(Trail.Query query) throws IOException {
    CompletableFuture<TrailMessage.Part> answer = ask(query);
    asked = null;
    TrailMessage.Part part = await(answer);
    if (part.step().held() && part.step().next() <= part.step().end()) {
      var unused = ask(query.at(part.step().next()));
    }
    return part;
  }

  private static TrailMessage.Part await(CompletableFuture<TrailMessage.Part> answer)
      throws IOException {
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
