package dev.twinlane.node.worker;

import java.util.ArrayDeque;

/**
 * One replica's hashes at its latest checkpoints. An agreed checkpoint speaks for a replica only if
 * it had the agreed hash there itself: the log may have heard from an earlier one, or the twin
 * alone.
 */
final class RecentHashes {
  /** Half a minute of checkpoints. A twin that lags by more delays trust until it catches up. */
  private static final int MAX_KEPT = 64;

  private final ArrayDeque<Seen> seen = new ArrayDeque<>(2);

  /** How the replica's hash at a checkpoint compares with another. */
  enum Match {
    SAME,
    DIFFERENT,
    UNKNOWN
  }

  private record Seen(long checkpoint, long hash) {}

  void add(long checkpoint, long hash) {
    if (seen.size() == MAX_KEPT) {
      seen.remove();
    }
    seen.add(new Seen(checkpoint, hash));
  }

  /** Compares a hash with the replica's at a checkpoint, and forgets all up to that. */
  Match compare(long checkpoint, long hash) {
    Match match = Match.UNKNOWN;
    while (!seen.isEmpty() && seen.element().checkpoint <= checkpoint) {
      Seen oldest = seen.remove();
      if (oldest.checkpoint == checkpoint) {
        match = oldest.hash == hash ? Match.SAME : Match.DIFFERENT;
      }
    }
    return match;
  }

  void clear() {
    seen.clear();
  }
}
