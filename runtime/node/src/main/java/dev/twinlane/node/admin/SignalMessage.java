package dev.twinlane.node.admin;

import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Since;
import dev.twinlane.io.Tag;
import dev.twinlane.wire.SignalBatch;
import dev.twinlane.wire.SignalEntry;
import java.util.List;
import java.util.Optional;

/** How signals are published, and how their publisher learns what became of them. */
public sealed interface SignalMessage extends AdminMessage {
  /** Asks a leader to log signals. */
  @Tag(105)
  record Publish(SignalBatch batch) implements SignalMessage {}

  /**
   * The batch is committed, and its last signal has the number {@code through}.
   *
   * @param disputed whether its strategy's replicas have been rebuilt since. One of the former ones
   *     may have heard the batch and sent orders for it, whatever the present ones say
   */
  @Tag(106)
  record Signalled(long through, @Since(8) boolean disputed) implements SignalMessage {
    /** The cluster version that brought {@code disputed}. */
    public static final int DISPUTES_SINCE = 5;
  }

  /** Asks a log node for each strategy's last batch of signals. */
  @Tag(107)
  record GetSignals() implements SignalMessage {}

  @Tag(108)
  record Signals(List<SignalEntry.Published> latest) implements SignalMessage {}

  /** Asks a worker which of a batch's signals their strategy has {@link Missed}. */
  @Tag(109)
  record GetMissed(int strategy, long first, long last) implements SignalMessage {
    public GetMissed {
      if (first < 1 || last < first || last - first >= SignalEntry.MAX_BATCH_SIGNALS) {
        throw new BadInputException("no batch has the signals " + first + " to " + last);
      }
    }
  }

  /** Its replica has passed them all. {@code numbers} is absent if it no longer remembers. */
  @Tag(110)
  record Missed(Optional<List<Long>> numbers) implements SignalMessage {}
}
