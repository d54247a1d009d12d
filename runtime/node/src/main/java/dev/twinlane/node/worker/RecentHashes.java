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

  private record Seen(long checkpoint, long hash) {}

  void add(long checkpoint, long hash) {
    if (seen.size() == MAX_KEPT) {
      seen.remove();
    }
    seen.add(new Seen(checkpoint, hash));
  }

  /** Returns whether the replica had this hash at this checkpoint, and forgets all up to it. */
  boolean confirm(long checkpoint, long hash) {
    boolean had = false;
    while (!seen.isEmpty() && seen.element().checkpoint <= checkpoint) {
      Seen oldest = seen.remove();
      had = oldest.checkpoint == checkpoint && oldest.hash == hash;
    }
    return had;
  }

  void clear() {
    seen.clear();
  }
}
