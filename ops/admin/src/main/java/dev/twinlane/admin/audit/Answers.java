package dev.twinlane.admin.audit;

import dev.twinlane.host.Failures;
import dev.twinlane.trail.Trail;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * What a lane's sites say to one question. Both are asked, since either may have a gap or be cut
 * off and behind, but a silent one is not waited for.
 *
 * @param missing a line for each site that gave no answer
 */
record Answers<T>(Map<Trail, T> given, List<String> missing) {
  private static final long GRACE_MS = 700;

  interface Question<T> {
    T ask(Trail trail) throws IOException;
  }

  /** Throws unless some site answers. */
  static <T> Answers<T> gather(List<Trail> trails, Question<T> question) throws IOException {
    if (trails.size() == 1) {
      return new Answers<>(Map.of(trails.get(0), question.ask(trails.get(0))), List.of());
    }
    Answers<T> answers = new Answers<>(new LinkedHashMap<>(), new ArrayList<>());
    ExecutorService threads = Executors.newCachedThreadPool();
    try {
      CompletionService<T> finished = new ExecutorCompletionService<>(threads);
      IdentityHashMap<Future<T>, Trail> awaited = new IdentityHashMap<>();
      trails.forEach(trail -> awaited.put(finished.submit(() -> question.ask(trail)), trail));
      while (!awaited.isEmpty()) {
        long waitMs = answers.given.isEmpty() ? Long.MAX_VALUE : GRACE_MS;
        Future<T> next = finished.poll(waitMs, TimeUnit.MILLISECONDS);
        if (next == null) {
          awaited.values().forEach(trail -> answers.missing.add(trail + ": no answer in time"));
          break;
        }
        try {
          answers.given.put(awaited.remove(next), next.get());
        } catch (ExecutionException e) {
          answers.missing.add(Failures.reason(e.getCause() == null ? e : e.getCause()));
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted");
    } finally {
      threads.shutdownNow();
    }
    if (answers.given.isEmpty()) {
      throw new IOException("no log node answers (" + String.join("; ", answers.missing) + ")");
    }
    return answers;
  }
}
