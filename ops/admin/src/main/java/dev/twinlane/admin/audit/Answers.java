package dev.twinlane.admin.audit;

import dev.twinlane.host.Failures;
import dev.twinlane.trail.Trail;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.Collection;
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
import java.util.concurrent.locks.LockSupport;
import java.util.function.ToLongFunction;

/**
 * What a lane's sites say to one question. Both are asked, since either may have a gap or be cut
 * off and behind, but a silent one is not waited for.
 *
 * @param missing a line for each site that gave no answer
 */
record Answers<T>(Map<Trail, T> given, List<String> missing) {
  private static final long GRACE_MS = 700;
  private static final long PATIENCE_NS = 2_000_000_000L;

  interface Question<T> {
    T ask(Trail trail) throws IOException;
  }

  /**
   * Like {@link #gather}, but asks again for a while if the answers end before {@link #due} or
   * {@code wanted}. A node's files trail its memory by a moment, and a busy node may take the next
   * question.
   */
  static <T> Answers<T> gatherCurrent(
      List<Trail> trails, Question<T> question, ToLongFunction<T> end, long wanted)
      throws IOException {
    long deadlineNs = System.nanoTime() + PATIENCE_NS;
    while (true) {
      Answers<T> answers = gather(trails, question);
      if (answers.end(end) >= Math.max(wanted, answers.due(trails))
          || System.nanoTime() > deadlineNs) {
        return answers;
      }
      LockSupport.parkNanos(PATIENCE_NS / 100);
    }
  }

  long end(ToLongFunction<T> end) {
    return given.values().stream().mapToLong(end).max().orElse(0);
  }

  /**
   * Returns the position that the answers must reach to stand for a site that was further on and
   * gave none, or 0 if there is no such site.
   */
  long due(List<Trail> asked) {
    long farthest = committed(asked);
    return committed(given.keySet()) < farthest ? farthest : 0;
  }

  /** Says why answers that end before {@link #due} cannot be relied on. */
  String behind(int lane) {
    return "only a log node that is behind answered for lane %d (%s)"
        .formatted(lane, String.join("; ", missing));
  }

  private static long committed(Collection<Trail> trails) {
    return trails.stream()
        .mapToLong(trail -> trail instanceof SurveyedTrail node ? node.committed() : 0)
        .max()
        .orElse(0);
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
