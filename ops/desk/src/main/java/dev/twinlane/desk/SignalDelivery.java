package dev.twinlane.desk;

import dev.twinlane.admin.client.SignalClient;
import dev.twinlane.admin.health.Health;
import dev.twinlane.host.Failures;
import dev.twinlane.io.BadInputException;
import dev.twinlane.node.admin.SignalMessage;
import dev.twinlane.wire.LaneChange;
import dev.twinlane.wire.SignalBatch;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Takes a batch of signals to the log of its strategy, and follows that to another lane. */
record SignalDelivery(Desk desk, Duration timeout) {
  private static final long PAUSE_NS = 100_000_000L;

  record Logged(Health.StrategyHealth strategy, SignalMessage.Signalled batch) {}

  Logged publish(SignalRoutes.Batch given, String user) throws IOException {
    long endNs = System.nanoTime() + timeout.toNanos();
    Health.StrategyHealth strategy = desk.whereabouts(given.strategy(), timeout);
    while (true) {
      var batch =
          new SignalBatch(
              strategy.number(), user, given.source(), given.sequence(), given.signals());
      try {
        return new Logged(
            strategy, new SignalClient(desk.operator(), timeout).publish(strategy.lane(), batch));
      } catch (BadInputException refused) {
        if (!Failures.reason(refused).contains(given.strategy() + " " + LaneChange.ON_ITS_WAY)) {
          throw refused;
        } else if (System.nanoTime() - endNs > 0 || Thread.currentThread().isInterrupted()) {
          throw new IOException(refused.getMessage(), refused);
        }
      }
      LockSupport.parkNanos(PAUSE_NS);
      strategy =
          desk.views().fresh().health().strategies().stream()
              .filter(one -> one.name().equals(given.strategy()))
              .findAny()
              .orElse(strategy);
    }
  }
}
