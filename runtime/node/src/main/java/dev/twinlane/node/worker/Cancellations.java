package dev.twinlane.node.worker;

import dev.twinlane.wire.Report;
import java.util.Objects;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongArrayQueue;

/**
 * The cancellations that one emitter has proposed and the log node has not yet seen committed.
 *
 * <p>Renewals take the same ordered way to the leader as cancellations, and news of both comes back
 * in log order, ahead of any backlog. So a cancellation is lost only if a renewal that was asked
 * for after it is confirmed first. No timer decides that: a slow log or worker would then make
 * load.
 */
final class Cancellations {
  /** The reason of each, by its intent's ID. A repeat must give the same. */
  private final Long2ObjectHashMap<Report.Unsent> unconfirmed = new Long2ObjectHashMap<>();

  /** Pairs of when a cancellation was proposed and its intent's ID, oldest first. */
  private final LongArrayQueue proposals = new LongArrayQueue();

  void onProposed(long id, Report.Unsent reason, long nowNs) {
    unconfirmed.put(id, reason);
    proposals.addLong(nowNs);
    proposals.addLong(id);
  }

  void onCommitted(long id) {
    unconfirmed.remove(id);
  }

  /**
   * Returns the next one that the renewal asked for at {@code askedNs} has overtaken, or 0. The
   * caller must {@link #forget} it.
   */
  long nextLost(long askedNs) {
    while (!proposals.isEmpty() && proposals.peekLong() < askedNs) {
      proposals.pollLong();
      long id = proposals.pollLong();
      if (unconfirmed.containsKey(id)) {
        return id;
      }
    }
    return 0;
  }

  /** Forgets a lost one, and returns its reason. */
  Report.Unsent forget(long id) {
    return Objects.requireNonNull(unconfirmed.remove(id));
  }
}
