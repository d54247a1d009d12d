package dev.twinlane.node.lane.sequence;

import dev.twinlane.io.Site;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.node.lane.state.StrategyRecord;
import dev.twinlane.wire.Entry;
import java.util.List;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.agrona.collections.Hashing;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Keeps the hashes of a large lane from outgrowing the rest of its log, for one term. Its
 * strategies take turns, so that each checkpoint compares only a share of them.
 *
 * <p>Replicas that replay a backlog have a hash for each of its checkpoints, and these would fill a
 * disk that is low before a snapshot could free it. So while a disk is low, a hash of an earlier
 * checkpoint is logged only if a snapshot may be waiting for it. Later checkpoints are compared as
 * usual, and the lane logs those for as long as a snapshot waits.
 */
public final class HashThinner {
  /** A lane of up to this many strategies has all of them compared at every checkpoint. */
  static final int SHARE = 250;

  private static final int TURNS_KEPT = 64;

  private final LaneState state;

  /** The number of each recent checkpoint, by its position. Both twins get the same. */
  private final TreeMap<Long, Long> turns = new TreeMap<>();

  private long nextTurn;

  /** The lane's position when a data disk became low, or 0 while both have room. */
  private long lowSince;

  /** By strategy and then by site, the last earlier checkpoint that was logged since then. */
  private final Int2ObjectHashMap<long[]> offered = new Int2ObjectHashMap<>();

  public HashThinner(LaneState state) {
    this.state = state;
  }

  /** Says whether either site's data disk is low. */
  public void setDiskLow(boolean low) {
    if (low != (lowSince > 0)) {
      lowSince = low ? state.position : 0;
      offered.clear();
    }
  }

  /** Returns those of a worker's hashes that are to be logged. */
  public Entry.Hashes thin(Entry.Hashes hashes) {
    if (hashes.checkpoint() < lowSince) {
      return keep(hashes, strategy -> mayFreeLog(strategy, hashes));
    }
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
    return keep(hashes, strategy -> isDue(strategy, turn, shares));
  }

  private static Entry.Hashes keep(Entry.Hashes hashes, IntPredicate strategies) {
    List<Entry.Hash> kept =
        hashes.hashes().stream().filter(hash -> strategies.test(hash.strategy())).toList();
    return new Entry.Hashes(hashes.site(), hashes.checkpoint(), kept);
  }

  /** Each replica offers one hash, and the one that is behind later matches its twin's. */
  private boolean mayFreeLog(int number, Entry.Hashes hashes) {
    StrategyRecord strategy = state.find(number);
    if (strategy == null || !strategy.awaitsAgreement()) {
      return false;
    }
    long[] bySite = offered.computeIfAbsent(number, any -> new long[Site.values().length]);
    int own = hashes.site().ordinal();
    boolean may =
        bySite[own] <= strategy.agreement.agreed()
            || bySite[hashes.site().other().ordinal()] == hashes.checkpoint();
    bySite[own] = may ? hashes.checkpoint() : bySite[own];
    return may;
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
