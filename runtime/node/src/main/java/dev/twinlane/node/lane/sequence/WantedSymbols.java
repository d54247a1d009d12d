package dev.twinlane.node.lane.sequence;

import dev.twinlane.node.lane.feed.LaneShare;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.node.lane.state.StrategyRecord;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Input;
import dev.twinlane.wire.Symbols;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Works out whose ticks a lane logs: the symbols that its strategies subscribe to or hold for a
 * group, and at the leader also those of commands that are not yet committed. So both sites come to
 * the same set.
 */
public final class WantedSymbols {
  private record Counted(Deployment deployment, boolean changing) {
    /** A change that fails leaves the symbols that it drops in use. */
    int[] symbols() {
      return changing ? deployment.symbols() : deployment.subscribed();
    }
  }

  private record Uncommitted(long position, int[] symbols) {}

  private final LaneShare share;
  private final Int2ObjectHashMap<Counted> byStrategy = new Int2ObjectHashMap<>();
  private final ArrayDeque<Uncommitted> uncommitted = new ArrayDeque<>();
  private final BitSet wanted = new BitSet();

  /** For each symbol, how many want it. A change then costs no pass over the other strategies. */
  private int[] counts = {};

  private BitSet held = new BitSet();
  private boolean changed;
  private long ticks;

  WantedSymbols(LaneShare share) {
    this.share = share;
  }

  /** Takes a strategy as the committed log has it. */
  @SuppressWarnings("ReferenceEquality")
  public // most news of a strategy leaves its deployment alone
  void update(StrategyRecord strategy) {
    Counted before = byStrategy.get(strategy.number());
    boolean changing = strategy.changes.pending().isPresent();
    if (before == null || before.deployment != strategy.current() || before.changing != changing) {
      Counted now = new Counted(strategy.current(), changing);
      byStrategy.put(strategy.number(), now);
      count(now.symbols(), 1);
      if (before != null) {
        count(before.symbols(), -1);
      }
    }
  }

  /** Takes a deployment that the leader has just logged. {@link #publish} must follow. */
  public void onLogged(long position, Deployment deployment) {
    uncommitted.add(new Uncommitted(position, deployment.subscribed()));
    count(uncommitted.getLast().symbols, 1);
  }

  /** Takes the symbols in which groups have positions. Their holders may have dropped them. */
  public void hold(BitSet now) {
    held.xor(now);
    held.stream().forEach(symbol -> count(new int[] {symbol}, now.get(symbol) ? 1 : -1));
    held = now;
  }

  void onTermEnded() {
    forgetThrough(Long.MAX_VALUE);
    publish();
  }

  /** A lane that is still catching up has no use for the feed. */
  public void poll(LaneState state, boolean caughtUp, long nowNs) {
    forgetThrough(state.position);
    publish();
    if (caughtUp) {
      share.onCommitted(
          state.cursors.next(Input.FEED), state.ticks - ticks, uncommitted.isEmpty(), nowNs);
      for (int feed = 1; feed <= share.namedFeeds(); feed++) {
        share.of(feed).onCommitted(state.feeds.next(feed), 0, uncommitted.isEmpty(), nowNs);
      }
    }
    ticks = state.ticks;
  }

  public void publish() {
    if (changed) {
      changed = false;
      share.want(Symbols.of(wanted));
    }
  }

  private void forgetThrough(long position) {
    while (!uncommitted.isEmpty() && uncommitted.getFirst().position <= position) {
      count(uncommitted.removeFirst().symbols, -1);
    }
  }

  private void count(int[] symbols, int step) {
    for (int symbol : symbols) {
      if (symbol >= counts.length) {
        counts = Arrays.copyOf(counts, 2 * symbol + 1);
      }
      counts[symbol] += step;
      changed |= wanted.get(symbol) != (counts[symbol] > 0);
      wanted.set(symbol, counts[symbol] > 0);
    }
  }
}
