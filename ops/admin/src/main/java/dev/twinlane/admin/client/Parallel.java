package dev.twinlane.admin.client;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Makes blocking calls side by side. */
public final class Parallel {
  private static final int MOST_AT_ONCE = 16;

  /** One call. */
  public interface Call<T, R> {
    R make(T item) throws IOException;
  }

  private Parallel() {}

  /** Returns the results in order once all calls have ended, or throws the first item's failure. */
  public static <T, R> List<R> map(Collection<T> items, Call<T, R> call) throws IOException {
    return map(items, MOST_AT_ONCE, call);
  }

  public static <T, R> List<R> map(Collection<T> items, int atOnce, Call<T, R> call)
      throws IOException {
    List<Callable<R>> calls =
        items.stream().<Callable<R>>map(item -> () -> call.make(item)).toList();
    ExecutorService threads = Executors.newFixedThreadPool(atOnce);
    try {
      List<R> results = new ArrayList<>();
      for (Future<R> outcome : threads.invokeAll(calls)) {
        results.add(outcome.get());
      }
      return results;
    } catch (ExecutionException e) {
      if (e.getCause() instanceof RuntimeException refusal) {
        throw refusal;
      }
      throw e.getCause() instanceof IOException failure ? failure : new IOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted, and safe to try again");
    } finally {
      threads.shutdown();
    }
  }
}
