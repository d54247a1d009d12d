package dev.twinlane.desk;

import dev.twinlane.admin.client.Operator;
import dev.twinlane.desk.monitor.Monitor;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Fetches every endpoint's telemetry for a {@link Monitor}, once a second. It has a thread of its
 * own so that a silent node, which slows the {@link StatusPoller}, leaves no hole in the charts.
 */
final class TelemetryPoller implements AutoCloseable {
  private static final long PERIOD_NS = 1_000_000_000L;
  private static final Duration PATIENCE = Duration.ofMillis(900);

  private final Operator operator;
  private final Monitor monitor;
  private final Thread thread = new Thread(this::pollUntilClosed, "telemetry");
  private volatile boolean polled;

  TelemetryPoller(Operator operator, Monitor monitor) {
    this.operator = operator;
    this.monitor = monitor;
  }

  void start() {
    thread.start();
  }

  /** Returns once there has been a round, which a desk made for one request must do itself. */
  void awaitFirst() {
    if (!polled) {
      synchronized (this) {
        if (!polled) {
          poll();
        }
      }
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private synchronized void poll() {
    long timeMs = System.currentTimeMillis();
    monitor.onReadings(operator.readTelemetry(monitor::ask, PATIENCE), timeMs);
    polled = true;
  }

  private void pollUntilClosed() {
    while (!Thread.currentThread().isInterrupted()) {
      long nextNs = System.nanoTime() + PERIOD_NS;
      poll();
      LockSupport.parkNanos(nextNs - System.nanoTime());
    }
  }
}
