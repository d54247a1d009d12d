package dev.twinlane.node.worker;

import org.agrona.collections.LongArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * One replica's hashes at its latest checkpoints. An agreed checkpoint confirms this replica only
 * if it had that hash there itself. The logged hash may have come from a replica that this one
 * replaced, or from the twin alone.
 */
final class RecentHashes {
  /** Half a minute of checkpoints. A twin that lags by more delays trust until it catches up. */
  private static final int MAX_KEPT = 64;

  private static final int WORDS_EACH = 3;

  /**
   * Each checkpoint and the halves of its hash, since the queue cannot hold every long. As objects,
   * those of a large lane would outlive the nursery and bring on full collections.
   */
  private final LongArrayQueue seen = new LongArrayQueue();

  /** The last that differed. It outlasts its replica. */
  private @Nullable Seen wrong;

  /** How the replica's hash at a checkpoint compares with another. */
  enum Match {
    SAME,
    DIFFERENT,
    /** The replica before it had the very same hash there, so one more rebuild cannot help. */
    DIFFERENT_AGAIN,
    UNKNOWN
  }

  private record Seen(long checkpoint, long hash) {}

  void add(long checkpoint, long hash) {
    if (seen.size() == MAX_KEPT * WORDS_EACH) {
      long unused = removeOldest();
    }
    seen.addLong(checkpoint);
    seen.addLong(hash >>> Integer.SIZE);
    seen.addLong(Integer.toUnsignedLong((int) hash));
  }

  /** Returns its hash. */
  private long removeOldest() {
    seen.pollLong();
    return seen.pollLong() << Integer.SIZE | seen.pollLong();
  }

  /** Compares a hash with the replica's at a checkpoint, and forgets all up to that. */
  Match compare(long checkpoint, long hash) {
    Match match = Match.UNKNOWN;
    while (!seen.isEmpty() && seen.peekLong() <= checkpoint) {
      Seen oldest = new Seen(seen.peekLong(), removeOldest());
      if (oldest.checkpoint == checkpoint && oldest.hash == hash) {
        match = Match.SAME;
      } else if (oldest.checkpoint == checkpoint) {
        match = oldest.equals(wrong) ? Match.DIFFERENT_AGAIN : Match.DIFFERENT;
        wrong = oldest;
      }
    }
    return match;
  }

  void clear() {
    seen.clear();
  }
}
