package dev.twinlane.admin.client;

import dev.twinlane.node.admin.SignalMessage;
import dev.twinlane.wire.SignalBatch;
import dev.twinlane.wire.SignalEntry;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Publishes signals, and reads what was published. */
public record SignalClient(Operator operator, Duration timeout) {
  /** Returns once the batch is committed. */
  public SignalMessage.Signalled publish(int lane, SignalBatch batch) throws IOException {
    batch.check();
    return operator.askBoth(
        lane, new SignalMessage.Publish(batch), SignalMessage.Signalled.class, timeout);
  }

  /** Returns the last batch of each of a lane's strategies that has had one. */
  public List<SignalEntry.Published> latest(String logEndpoint) throws IOException {
    return operator
        .insist(
            List.of(logEndpoint),
            new SignalMessage.GetSignals(),
            SignalMessage.Signals.class,
            timeout,
            Duration.ZERO)
        .latest();
  }
}
