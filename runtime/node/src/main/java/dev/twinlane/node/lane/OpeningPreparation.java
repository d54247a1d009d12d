package dev.twinlane.node.lane;

import dev.twinlane.log.ReplicatedLog;
import dev.twinlane.node.lane.state.LaneState;
import dev.twinlane.node.lane.state.StrategyRecord;
import java.util.BitSet;

/** Has the log prepare its files for the next open while the market is closed. */
final class OpeningPreparation {
  /** With 64 MB segments, that is 15,000 ticks for each symbol. */
  private static final int SYMBOLS_PER_SEGMENT = 256;

  private static final int MAX_SEGMENTS = 32;
  private static final long COUNT_EVERY_NS = 500_000_000;

  private final ReplicatedLog log;
  private final BitSet symbols = new BitSet();
  private int segments;
  private long countAtNs;

  OpeningPreparation(ReplicatedLog log) {
    this.log = log;
  }

  /** The state must be up to date. */
  void poll(LaneState state, long nowNs) {
    boolean closed = state.session == null || !state.session.open();
    if (segments == 0 || (closed && nowNs >= countAtNs)) {
      countAtNs = nowNs + COUNT_EVERY_NS;
      symbols.clear();
      for (StrategyRecord strategy : state.strategies()) {
        for (int symbol : strategy.current().subscribed()) {
          symbols.set(symbol);
        }
      }
      segments = Math.min(MAX_SEGMENTS, 1 + symbols.cardinality() / SYMBOLS_PER_SEGMENT);
    }
    log.prepare(segments, closed);
  }
}
