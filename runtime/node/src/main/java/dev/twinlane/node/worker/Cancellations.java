package dev.twinlane.node.worker;

import org.agrona.collections.LongArrayQueue;
import org.agrona.collections.LongHashSet;

/**
 * The cancellations that one emitter has proposed and the log node has not yet seen committed.
 *
 * <p>Renewals take the same ordered way to the leader as cancellations, and news of both comes back
 * in log order, ahead of any backlog. So a cancellation is lost only if a renewal that was asked
 * for after it is confirmed first. No timer decides that: a slow log or worker would then make
 * load.
 */
final class Cancellations {
  private final LongHashSet unconfirmed = new LongHashSet();

  /** Pairs of when a cancellation was proposed and its intent's ID, oldest first. */
  private final LongArrayQueue proposals = new LongArrayQueue();

  void onProposed(long id, long nowNs) {
    unconfirmed.add(id);
    proposals.addLong(nowNs);
    proposals.addLong(id);
  }

  void onCommitted(long id) {
    unconfirmed.remove(id);
  }

  /** Forgets and returns one that the renewal asked for at {@code askedNs} has overtaken, or 0. */
  long takeLost(long askedNs) {
    while (!proposals.isEmpty() && proposals.peekLong() < askedNs) {
      proposals.pollLong();
      long id = proposals.pollLong();
      if (unconfirmed.remove(id)) {
        return id;
      }
    }
    return 0;
  }
}
