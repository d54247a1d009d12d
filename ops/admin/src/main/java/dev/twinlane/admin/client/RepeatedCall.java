package dev.twinlane.admin.client;

import dev.twinlane.io.BadInputException;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.node.admin.AdminMessage.Answer;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** A request that is safe to repeat, and is sent until one of some endpoints has done it. */
final class RepeatedCall<T extends AdminMessage> {
  private static final long RETRY_MS = 50;

  private final Calls calls;
  private final byte[] request;
  private final Class<T> expected;
  private final Duration attempt;
  private final Map<String, String> obstacles = new TreeMap<>();

  RepeatedCall(Calls calls, AdminMessage request, Class<T> expected, Duration attempt) {
    this.calls = calls;
    this.request = AdminMessage.CODEC.toBytes(request);
    this.expected = expected;
    this.attempt = attempt;
  }

  /** Asks one after the other, and returns the endpoint that did it and its reply. */
  Map.Entry<String, T> inTurn(List<String> endpoints, Duration timeout) throws IOException {
    long startNs = System.nanoTime();
    do {
      for (String endpoint : endpoints) {
        T reply = read(endpoint, start(endpoint));
        if (reply != null) {
          return Map.entry(endpoint, reply);
        }
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(RETRY_MS));
    } while (inTime(startNs, timeout));
    throw notConfirmed();
  }

  /** Likewise, but a silent endpoint holds up no other. */
  Map.Entry<String, T> atOnce(List<String> endpoints, Duration timeout) throws IOException {
    long startNs = System.nanoTime();
    Map<String, Calls.Call> open = new LinkedHashMap<>();
    endpoints.forEach(endpoint -> open.put(endpoint, start(endpoint)));
    long retryAtNs = startNs + TimeUnit.MILLISECONDS.toNanos(RETRY_MS);
    while (!open.isEmpty() || inTime(startNs, timeout)) {
      long nowNs = System.nanoTime();
      if (nowNs >= retryAtNs) {
        retryAtNs = nowNs + TimeUnit.MILLISECONDS.toNanos(RETRY_MS);
        if (inTime(startNs, timeout)) {
          endpoints.forEach(endpoint -> open.computeIfAbsent(endpoint, this::start));
        }
      }
      CompletableFuture.anyOf(
              open.values().stream().map(Calls.Call::ended).toArray(CompletableFuture<?>[]::new))
          .completeOnTimeout(false, retryAtNs - nowNs, TimeUnit.NANOSECONDS)
          .join();
      for (Map.Entry<String, Calls.Call> call : Map.copyOf(open).entrySet()) {
        if (call.getValue().done()) {
          open.remove(call.getKey());
          T reply = read(call.getKey(), call.getValue());
          if (reply != null) {
            return Map.entry(call.getKey(), reply);
          }
        }
      }
    }
    throw notConfirmed();
  }

  private Calls.Call start(String endpoint) {
    return calls.start(endpoint, AdminMessage.SERVICE, request, attempt);
  }

  /** Returns null if it is worth asking again. */
  private @Nullable T read(String endpoint, Calls.Call call) {
    String obstacle;
    try {
      AdminMessage reply = call.await(AdminMessage.CODEC);
      if (reply instanceof Answer answer && !answer.refusal().isEmpty()) {
        if (!answer.retry()) {
          throw new BadInputException(endpoint + " refused: " + answer.refusal());
        }
        obstacle = answer.refusal();
      } else if (expected.isInstance(reply)) {
        return expected.cast(reply);
      } else {
        obstacle = "its answer does not fit the request";
      }
    } catch (IOException e) {
      obstacle = String.valueOf(e.getMessage());
    }
    obstacles.put(endpoint, endpoint + ": " + obstacle);
    return null;
  }

  private static boolean inTime(long startNs, Duration timeout) {
    return System.nanoTime() - startNs < timeout.toNanos()
        && !Thread.currentThread().isInterrupted();
  }

  private IOException notConfirmed() {
    return new IOException(
        "not confirmed, and safe to try again (" + String.join("; ", obstacles.values()) + ")");
  }
}
