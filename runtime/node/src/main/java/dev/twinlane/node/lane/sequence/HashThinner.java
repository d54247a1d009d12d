package dev.twinlane.node.lane.sequence;

import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.node.lane.state.StrategyRecord;
import dev.twinlane.wire.Entry;
import java.util.List;
import java.util.TreeMap;
import org.agrona.collections.Hashing;

/**
 * Keeps the hashes of a large lane from outgrowing the rest of its log, for one term. Its
 * strategies take turns, so that each checkpoint compares only a share of them.
 */
public final class HashThinner {
  /** A lane of up to this many strategies has all of them compared at every checkpoint. */
  static final int SHARE = 250;

  private static final int TURNS_KEPT = 64;

  private final LaneState state;

  /** The number of each recent checkpoint, by its position. Both twins get the same. */
  private final TreeMap<Long, Long> turns = new TreeMap<>();

  private long nextTurn;

  public HashThinner(LaneState state) {
    this.state = state;
  }

  /** Returns those of a worker's hashes that are to be logged. */
  public Entry.Hashes thin(Entry.Hashes hashes) {
    if (turns.isEmpty() || hashes.checkpoint() > turns.lastKey()) {
      turns.put(hashes.checkpoint(), nextTurn++);
      if (turns.size() > TURNS_KEPT) {
        turns.pollFirstEntry();
      }
    }
    Long turn = turns.get(hashes.checkpoint());
    if (turn == null) {
      return hashes; // It lags far, and nobody remembers which hashes its twin has logged.
    }
    int shares = Math.max(1, (state.strategies().size() + SHARE - 1) / SHARE);
    List<Entry.Hash> kept =
        hashes.hashes().stream().filter(hash -> isDue(hash.strategy(), turn, shares)).toList();
    return new Entry.Hashes(hashes.site(), hashes.checkpoint(), kept);
  }

  /** A strategy that is new, rebuilt or moving is waiting for its twins to agree. */
  private boolean isDue(int number, long turn, int shares) {
    StrategyRecord strategy = state.find(number);
    return strategy == null
        || strategy.agreement.agreed() <= strategy.agreement.rebuild()
        || strategy.hosting().moving()
        || Math.floorMod(Hashing.hash(number) + turn, shares) == 0;
  }
}
