package dev.twinlane.desk.client;

import dev.twinlane.host.Failures;
import dev.twinlane.io.BadInputException;
import dev.twinlane.server.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Tells every desk the latest value, once a second. No desk can delay its owner or another desk.
 */
public final class Bulletin implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  private final String target;
  private final Consumer<String> warnings;
  private final CountDownLatch closing = new CountDownLatch(1);
  private final CountDownLatch closed;
  private volatile Object latest;

  /** {@code warnings} hears each time that a desk begins to fail. */
  public Bulletin(ApiClients api, String target, Object first, Consumer<String> warnings) {
    this.target = target;
    this.warnings = warnings;
    latest = first;
    List<ApiClient> desks = api.desks();
    closed = new CountDownLatch(desks.size());
    desks.forEach(desk -> ApiClients.spawn(() -> serve(desk)));
  }

  public void post(Object value) {
    latest = value;
  }

  private void serve(ApiClient desk) {
    try {
      boolean heard = tell(desk, true);
      for (boolean last = false; !last; heard = tell(desk, heard)) {
        last = closing.await(1, TimeUnit.SECONDS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      closed.countDown();
    }
  }

  private boolean tell(ApiClient desk, boolean warns) {
    try {
      // Reading the answer lets the next report use the same connection.
      String unused = desk.ask(target, Json.compact(latest), PATIENCE).text();
      return true;
    } catch (IOException | BadInputException e) {
      if (warns) {
        warnings.accept(Failures.reason(e));
      }
      return false;
    }
  }

  /** Waits a little for the desks to hear the last value. */
  @Override
  public void close() {
    closing.countDown();
    try {
      boolean unused = closed.await(PATIENCE.toNanos(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
