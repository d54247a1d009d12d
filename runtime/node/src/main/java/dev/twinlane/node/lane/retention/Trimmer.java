package dev.twinlane.node.lane.retention;

import dev.twinlane.io.Background;
import dev.twinlane.io.Environment;
import dev.twinlane.log.ReplicatedLog;
import dev.twinlane.node.lane.state.LaneState;
import java.util.function.Supplier;

/**
 * Gives the log a fresh summary of a lane now and then, which allows the log to be trimmed.
 * Encoding thousands of strategies takes longer than a lease lasts, so another thread does it.
 */
public final class Trimmer {
  private static final long SHORTEST_GAP_NS = 1_000_000_000;

  /** Keeps the garbage of encoding from growing with the lane. */
  private static final long GAP_PER_STRATEGY_NS = 20_000_000;

  private final Background background;
  private final ReplicatedLog log;
  private final LogRetention retention;
  private long dueNs;
  private boolean encoding;

  public Trimmer(Environment environment, ReplicatedLog log, LogRetention retention) {
    this.retention = retention;
    this.background = environment.bulkBackground("summary");
    this.log = log;
  }

  public void poll(LaneState state, long nowNs) {
    if (encoding
        || nowNs < dueNs
        || state.position == 0
        || state.position > log.applicablePosition()) {
      return;
    }
    dueNs = nowNs + Math.max(SHORTEST_GAP_NS, GAP_PER_STRATEGY_NS * state.strategies().size());
    encoding = true;
    long keepFrom = retention.keepFrom(state);
    Supplier<byte[]> summary = state.summary();
    background.submit(
        summary::get,
        bytes -> {
          encoding = false;
          log.trim(keepFrom, bytes);
        });
  }
}
